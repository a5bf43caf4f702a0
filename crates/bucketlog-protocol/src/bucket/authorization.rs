//! Decides whether a writer may append an entry, and whether a refusal is final.
//!
//! The owner's devices and the paid limits come from the ledger, and a primary may lack its latest records. So only the
//! log, or an active primary's current feed, justifies the final refusal of a key, or a dropped entry.

use bucketlog_proof::{Entry, EntryHeader, Horizon};

use super::Bucket;
use crate::Storage;
use crate::api::{QueuedCause, Refusal};
use crate::context::Context;
use crate::storage::BucketInfo;

impl Bucket {
    /// Returns true if the current policy, horizon and devices let the writer of `entry` append it.
    pub(super) fn is_authorized(&self, entry @ Entry { header, .. }: &Entry) -> bool {
        if let Some(horizon) = Horizon::from_header(header) {
            return self.info.record.primaries.0.contains(&header.writer) && self.info.horizon.precedes(&horizon);
        }
        let BucketInfo { record, policy, policy_version, devices, .. } = &self.info;
        (self.info.may_append(header) && policy.accepts_authors(*policy_version, &record.owner, entry)
            || policy.is_delegate_change(*policy_version, entry)
            || devices.as_ref().is_some_and(|devices| devices.is_delegate_claim(policy, *policy_version, entry)))
            && !self.is_outdated(header)
    }

    /// Returns true if a later record of the ledger could authorize the entry, by making its writer a device or a member's
    /// group key.
    pub(super) fn may_ledger_authorize(&self, header: &EntryHeader) -> bool {
        self.info.may_be_unknown_device(&header.writer)
            && self.info.policy.may_append(&header.writer, header)
            && !self.is_outdated(header)
    }

    /// Returns true if the bucket's devices and limits are the ledger's current ones.
    ///
    /// The ledger sends them only to active primaries. They follow an activation, at the latest in the same step.
    pub(super) fn has_current_ledger_state(&self, context: &Context<impl Storage>) -> bool {
        self.is_active() && context.has_current_feed() && self.activation_us != Some(context.now_us())
    }

    /// Returns true if an entry that fails [`Self::is_authorized`] may only lack a record that the ledger has.
    pub(super) fn is_authorization_unknown(&self, context: &Context<impl Storage>, header: &EntryHeader) -> bool {
        !self.has_current_ledger_state(context) && self.may_ledger_authorize(header)
    }

    /// Returns the answer to an entry that fails [`Self::is_authorized`].
    pub(super) fn get_authorization_refusal(&self, context: &Context<impl Storage>, header: &EntryHeader) -> Refusal {
        if self.info.horizon.covers(header) {
            Refusal::Expired { horizon_us: self.info.horizon.write_time_us }
        } else if self.is_authorization_unknown(context, header) {
            Refusal::CatchingUp
        } else {
            Refusal::Unauthorized
        }
    }

    /// Removes the entries from the queue that no round may contain. One that has a receipt is not given up while its
    /// authorization is unknown: an active primary keeps it on disk, and any other provider transfers it.
    pub(super) fn refuse_unauthorized_entries(&mut self, context: &mut Context<impl Storage>) {
        let (mut queue, refuser) = (std::mem::take(&mut self.queue), self.get_waiter_refuser(context));
        queue.retain(|id, queued| {
            let entry = &queued.entry.entry;
            if self.is_authorized(entry) {
                return true;
            }
            if queued.is_promised && self.is_authorization_unknown(context, &entry.header) {
                if !self.is_active() {
                    return true;
                }
                self.retention.defer_entry(*id);
                refuser.refuse_kept_entry(context, queued, QueuedCause::Referral);
            } else {
                let refusal = self.get_authorization_refusal(context, &entry.header);
                refuser.refuse_dropped_entry(context, (id, queued), &refusal);
            }
            false
        });
        self.queue = queue;
    }

    fn is_outdated(&self, header: &EntryHeader) -> bool {
        header.is_outdated_policy(self.info.policy_version) || self.info.horizon.covers(header)
    }
}
