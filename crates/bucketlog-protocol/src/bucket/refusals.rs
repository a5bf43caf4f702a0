//! Keeps a client from taking a refusal as final while its entry can still be saved, or while its writer is authorized.
//!
//! An entry that has been queued may have copies, which a grant or a purchase would admit. [`Refusal::Queued`] names their
//! holders. A feed that looks current may lack the ledger's latest records, so a refusal that such a record would end waits
//! for an [`Output::ConfirmFeed`].

use bucketlog_proof::{Digest, Entry, EntryKind, ProviderId};

use super::Bucket;
use super::validation::LogStatus;
use crate::api::Refusal;
use crate::context::Context;
use crate::queue::QueuedEntry;
use crate::{Output, RequestToken, Storage, StorageError, UnconfirmedRefusal};

/// Answers the requests that wait for a bucket's queued entries.
#[derive(Clone, Copy)]
pub(super) struct WaiterRefuser {
    primaries: [ProviderId; 3],
    own_index: usize,
    is_connected: [bool; 3],
    is_stalled: bool,
}

impl WaiterRefuser {
    /// With `is_stalled`, the refusals say that no other primary would be faster.
    pub fn with_stall(self, is_stalled: bool) -> Self {
        Self { is_stalled, ..self }
    }

    /// Ends the requests for an entry that this primary keeps, in its queue or on disk. The caller removes their tokens.
    pub fn refuse_kept_entry(&self, context: &mut Context<impl Storage>, queued: &QueuedEntry) {
        for token in &queued.tokens {
            context.refuse_append(*token, self.name_holders(queued.is_forwarded, true));
        }
    }

    /// Ends the requests for an entry that this primary drops because of `refusal`. If a peer has it too, only the client's
    /// retry gets `refusal`.
    pub fn refuse_dropped_entry(&self, context: &mut Context<impl Storage>, queued: &QueuedEntry, refusal: &Refusal) {
        let has_copies = queued.is_forwarded.contains(&true) && !matches!(refusal, Refusal::Expired { .. });
        for token in &queued.tokens {
            let refusal = if has_copies { self.name_holders(queued.is_forwarded, false) } else { refusal.clone() };
            context.refuse_append(*token, refusal);
        }
    }

    /// Names every connected peer, because this primary or the recipient may still forward the entry.
    pub fn name_holders(&self, is_forwarded: [bool; 3], is_kept: bool) -> Refusal {
        let is_holder = |index: &usize| match *index == self.own_index {
            true => is_kept,
            false => is_forwarded[*index] || self.is_connected[*index],
        };
        let holders = (0..3).filter(is_holder).map(|index| self.primaries[index]).collect();
        Refusal::Queued { holders, is_stalled: self.is_stalled }
    }
}

impl Bucket {
    pub(super) fn get_waiter_refuser(&self, context: &Context<impl Storage>) -> WaiterRefuser {
        let is_connected = std::array::from_fn(|index| self.get_peer(context, index).is_connected);
        WaiterRefuser {
            primaries: self.info.record.primaries.0,
            own_index: self.own_index,
            is_connected,
            is_stalled: false,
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
        if self.holds_entry(&id)
            && !matches!(refusal, Refusal::Invalid(_) | Refusal::Expired { .. } | Refusal::Withdrawn)
        {
            return context.refuse_append(token, self.get_waiter_refuser(context).name_holders([false; 3], true));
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
            && !self.holds_entry(&id)
            && self.find_in_log(context, &entry.header, &id)? == LogStatus::Absent;
        context.refuse_append(token, if is_final { refusal } else { Refusal::CatchingUp });
        Ok(())
    }

    fn holds_entry(&self, id: &Digest) -> bool {
        self.is_queued(id) || self.retention.is_deferred(id)
    }
}
