//! Tracks the primaries that may hold an append's entry, because a refusal by the others is not final until none does.
//!
//! Such a primary may get the entry late, or may have queued it by outdated rights. It saves it after a grant or a purchase.

use std::time::Duration;

use bucketlog_proof::ProviderId;
use bucketlog_protocol::api::Refusal;

use crate::Failure;

#[derive(Debug, Default)]
pub(crate) struct UnansweredAppends {
    /// Each has a count above 0.
    primaries: Vec<Unanswered>,
}

#[derive(Debug)]
struct Unanswered {
    provider: ProviderId,
    /// The copies of the entry that it may hold or receive.
    copy_count: u32,
    /// True if one of them was on a connection that the client has closed. It may arrive after any later answer.
    is_abandoned: bool,
    since: Duration,
}

impl UnansweredAppends {
    /// Records that the entry was sent to `provider`, or that `provider` has signed a receipt for it.
    pub fn add_copy(&mut self, provider: ProviderId, now: Duration) {
        match self.find_primary(&provider) {
            Some(primary) => primary.copy_count += 1,
            None => self.primaries.push(Unanswered { provider, copy_count: 1, is_abandoned: false, since: now }),
        }
    }

    /// Records that one request did not reach the queue of `provider`.
    pub fn remove_copy(&mut self, provider: &ProviderId) {
        self.find_primary(provider).filter(|primary| !primary.is_abandoned).into_iter().for_each(|primary| {
            primary.copy_count -= 1;
        });
        self.primaries.retain(|primary| primary.copy_count > 0);
    }

    pub fn record_abandoned_connection(&mut self, provider: &ProviderId) {
        self.find_primary(provider).into_iter().for_each(|primary| primary.is_abandoned = true);
    }

    pub fn record_failure(&mut self, provider: &ProviderId, failure: &Failure) {
        match failure {
            // A primary never gives these for an entry that it has queued.
            Failure::Refused(refusal) if failure.is_final_refusal() || *refusal == Refusal::Moved => {
                self.primaries.retain(|primary| primary.provider != *provider || primary.is_abandoned);
            }
            Failure::Refused(Refusal::Queued { .. }) => {}
            Failure::Refused(_) | Failure::Overloaded(_) => self.remove_copy(provider),
            _ => {}
        }
    }

    /// Returns the primary that has been able to hold the entry for the longest time, and the start of that time.
    pub fn get_oldest(&self) -> Option<(ProviderId, Duration)> {
        self.primaries.first().map(|primary| (primary.provider, primary.since))
    }

    fn find_primary(&mut self, provider: &ProviderId) -> Option<&mut Unanswered> {
        self.primaries.iter_mut().find(|primary| primary.provider == *provider)
    }
}
