//! Estimates of the CPU time that requests cause, by which each address is limited. See journal/admission.md.

use std::time::Duration;

use bucketlog_protocol::Storage;
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::device::{OverloadCause, SampleRequest};
use bucketlog_rpc::ConnectionBudget;

use super::RequestError;
use crate::session::Session;

/// A request that the connection answers by itself, or a refusal.
pub(super) const CONTROL_COST: Duration = Duration::from_micros(5);
/// A read or a push, apart from its bytes.
pub(super) const READ_COST: Duration = Duration::from_micros(100);
/// A request that involves all three primaries or the ledger, apart from its bytes.
pub(super) const REPLICATED_COST: Duration = Duration::from_micros(300);
/// An invalid signature makes the provider verify each other signature of its batch separately.
const INVALID_REQUEST_COST: Duration = Duration::from_millis(1);
/// The retry delay after a full queue, which is about the time that the queue takes to drain.
pub(super) const QUEUE_RETRY_DELAY: Duration = Duration::from_millis(500);

pub(super) fn get_append_cost(blob_length: usize) -> Duration {
    REPLICATED_COST + Duration::from_nanos(8 * blob_length as u64)
}

pub(super) fn get_response_cost(byte_count: usize) -> Duration {
    Duration::from_nanos(3 * byte_count as u64)
}

pub(super) fn get_sample_cost(request: &SampleRequest) -> Duration {
    READ_COST * (1 + u32::from(request.challenge.request.sample_count))
}

/// Charges the caller for a refusal that its own request caused, and names the cause of [`Refusal::Overloaded`],
/// which is `full_queue` unless an append lacks disk capacity.
pub(super) fn record_refusal(
    session: &Session,
    budget: &ConnectionBudget,
    refusal: Refusal,
    full_queue: OverloadCause,
) -> RequestError {
    match refusal {
        Refusal::Overloaded => {
            let is_disk_full = full_queue == OverloadCause::AppendQueue && !session.store.has_capacity();
            let cause = if is_disk_full { OverloadCause::Disk } else { full_queue };
            return budget.admission().record_refusal(cause, QUEUE_RETRY_DELAY).into();
        }
        Refusal::Invalid(_) | Refusal::Unauthorized | Refusal::Fenced | Refusal::UnknownBucket => {
            budget.charge_work(INVALID_REQUEST_COST);
        }
        _ => {}
    }
    refusal.into()
}
