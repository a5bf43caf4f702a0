//! Keeps a client from taking a refusal as final while its entry can still be saved, or while its writer is authorized.
//!
//! An entry that has been queued may have copies, which a grant or a purchase would admit. [`Refusal::Queued`] names their
//! holders. A feed that looks current may lack the ledger's latest records, so a refusal that such a record would end waits
//! for an [`Output::ConfirmFeed`].

use bucketlog_proof::{BucketId, Digest, Entry, EntryKind, ProviderId};

use super::Bucket;
use super::validation::LogStatus;
use crate::api::{QueuedCause, Refusal};
use crate::context::Context;
use crate::queue::QueuedEntry;
use crate::send_window::TransmissionStatus;
use crate::{Message, Output, RequestToken, Storage, StorageError, UnconfirmedRefusal};

/// Answers the requests that wait for a bucket's queued entries.
pub(super) struct WaiterRefuser {
    primaries: [ProviderId; 3],
    own_index: usize,
    is_connected: [bool; 3],
    latest_forwards: Option<[[TransmissionStatus; 2]; 3]>,
}

impl WaiterRefuser {
    /// Ends the requests for an entry that this primary keeps, in its queue or on disk. The caller removes their tokens.
    pub fn refuse_kept_entry(&self, context: &mut Context<impl Storage>, queued: &QueuedEntry, cause: QueuedCause) {
        for token in &queued.tokens {
            context.refuse_append(*token, self.name_holders(queued.is_forwarded, cause));
        }
    }

    /// Ends the requests for entry `id`, which this primary drops because of `refusal`. If it has forwarded the entry, it
    /// counts as a holder until the recipients' confirmations.
    pub fn refuse_dropped_entry(
        &self,
        context: &mut Context<impl Storage>,
        (id, queued): (&Digest, &QueuedEntry),
        refusal: &Refusal,
    ) {
        let has_copies = queued.is_forwarded.contains(&true) && !matches!(refusal, Refusal::Expired { .. });
        if !has_copies {
            return queued.tokens.iter().for_each(|token| context.refuse_append(*token, refusal.clone()));
        }
        for index in (0..3).filter(|index| queued.is_forwarded[*index]) {
            let key = (queued.entry.entry.header.bucket, self.primaries[index]);
            let forwards = self.latest_forwards.as_ref().map(|latest| latest[index].clone()).unwrap_or_default();
            context.dropped_forwards.add_entry(key, *id, &forwards, context.now.monotonic_us);
            request_confirmation(context, key);
        }
        self.refuse_kept_entry(context, queued, QueuedCause::from_refusal(refusal));
    }

    /// Names every connected peer, because this primary or the recipient may still forward the entry.
    pub fn name_holders(&self, is_forwarded: [bool; 3], cause: QueuedCause) -> Refusal {
        let is_holder = |index: &usize| *index == self.own_index || is_forwarded[*index] || self.is_connected[*index];
        let holders = (0..3).filter(is_holder).map(|index| self.primaries[index]).collect();
        Refusal::Queued { holders, cause }
    }
}

fn request_confirmation(context: &mut Context<impl Storage>, key @ (bucket, peer): (BucketId, ProviderId)) {
    let time_us = context.now_us();
    if context.dropped_forwards.start_request(&key, time_us) {
        context.send_message(peer, Message::ConfirmForwards { bucket, time_us });
    }
}

impl Bucket {
    pub(super) fn get_waiter_refuser(&self, context: &Context<impl Storage>) -> WaiterRefuser {
        WaiterRefuser {
            primaries: self.info.record.primaries.0,
            own_index: self.own_index,
            is_connected: std::array::from_fn(|index| self.get_peer(context, index).is_connected),
            latest_forwards: self.leadership.latest_forwards.as_deref().cloned(),
        }
    }

    /// Answers a client's request for `entry`, which the admission has refused.
    pub(super) fn refuse_request(
        &self,
        context: &mut Context<impl Storage>,
        token: RequestToken,
        (id, mut entry): (Digest, Entry),
        refusal: Refusal,
    ) {
        let is_permanent = matches!(refusal, Refusal::Invalid(_) | Refusal::Expired { .. } | Refusal::Withdrawn);
        if !is_permanent && self.holds_entry(context, &id) {
            let (is_forwarded, cause) =
                (self.find_unconfirmed_forwards(context, &id), QueuedCause::from_refusal(&refusal));
            for index in (0..3).filter(|index| is_forwarded[*index]) {
                request_confirmation(context, (self.id(), self.get_primary(index)));
            }
            return context.refuse_append(token, self.get_waiter_refuser(context).name_holders(is_forwarded, cause));
        }
        let depends_on_feed = match refusal {
            Refusal::Unauthorized => self.may_ledger_authorize(&entry.header) && !self.is_authorized(&entry),
            Refusal::Fenced => self.has_current_ledger_state(context),
            _ => false,
        };
        if !depends_on_feed {
            return context.refuse_append(token, refusal);
        }
        if entry.header.kind != EntryKind::Policy {
            entry.blob = Default::default();
        }
        context.outputs.push(Output::ConfirmFeed(Box::new(UnconfirmedRefusal { token, entry, refusal })));
    }

    /// Sends the refusal if it still holds now that the feed has every record that preceded its request.
    pub fn handle_feed_confirmed(
        &mut self,
        context: &mut Context<impl Storage>,
        UnconfirmedRefusal { token, entry, refusal }: UnconfirmedRefusal,
    ) -> Result<(), StorageError> {
        let id = entry.header.id();
        let is_refused = match refusal {
            Refusal::Fenced => self.is_fenced_by_ledger(),
            _ => !self.is_authorized(&entry),
        };
        let is_final = is_refused
            && self.is_active()
            && !self.holds_entry(context, &id)
            && self.find_in_log(context, &entry.header, &id)? == LogStatus::Absent;
        context.refuse_append(token, if is_final { refusal } else { Refusal::CatchingUp });
        Ok(())
    }

    /// Returns true if entry `id` is in this primary's queue, on its disk, or may be on one of its links.
    fn holds_entry(&self, context: &Context<impl Storage>, id: &Digest) -> bool {
        self.is_queued(id)
            || self.retention.is_deferred(id)
            || self.find_unconfirmed_forwards(context, id).contains(&true)
    }

    fn find_unconfirmed_forwards(&self, context: &Context<impl Storage>, id: &Digest) -> [bool; 3] {
        self.info
            .record
            .primaries
            .0
            .map(|peer| context.dropped_forwards.has_entry(&(self.id(), peer), id, context.now_us()))
    }
}
