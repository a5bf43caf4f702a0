//! The ledger's fence, with which an import replaces a bucket that has no majority to save a fence in its log.
//!
//! Open rounds still finish, so receipts are honored and the bucket stays readable and movable. But their writers get no
//! confirmation, because the bucket's successor lacks their entries. Any primary can confirm a write, so each must know
//! of the fence when such a round ends. One that knows of it therefore lets only the ledger decide, and the ledger
//! reports that decision in the feeds alone, after the fence.

use bucketlog_proof::{Entry, EntryKind};

use super::Bucket;
use crate::api::{AppendReply, Refusal};

impl Bucket {
    /// Returns true if the ledger has fenced the bucket and its log has not.
    pub(super) fn is_fenced_by_ledger(&self) -> bool {
        self.is_replaced() && !self.is_fenced_by_policy()
    }

    /// Returns true if a client may not submit the entry because of either fence, of an import into the bucket, or of
    /// a revocation that only the ledger has yet.
    pub(super) fn is_blocked_by_fence(&self, Entry { header, .. }: &Entry) -> bool {
        let owner = &self.info.record.owner;
        let is_blocked = match header.kind {
            EntryKind::Collapse => false,
            // Another attempt may have committed the bucket, in which the entry would take effect as a new write.
            _ if header.write_id.get_imported_sequence().is_some_and(|sequence| sequence < self.checkpoint.size) => {
                true
            }
            _ if !self.info.has_owner_access(&header.writer)
                && (self.info.policy.has_inverted_keys(owner)
                    || self.info.is_owner_writer(&header.writer)
                    || self.info.is_outdated_member_key(&header.writer)) =>
            {
                true
            }
            EntryKind::Blob | EntryKind::Delete => self.is_fenced_by_policy() || self.is_fenced_by_ledger(),
            EntryKind::Policy => false,
        };
        // A final refusal would be false for an entry that the open round may still append.
        let candidates = self.phase.round().into_iter().flat_map(|round| &round.candidates);
        is_blocked
            && !candidates
                .flat_map(|candidate| candidate.list.entries.iter())
                .any(|signed| signed.entry.header == *header)
    }

    /// Replaces `reply`, which confirms an entry of `kind`, by a refusal that leaves its outcome open, while the ledger's
    /// fence lasts. Only a switch, which fences its target's log before the commit, still gets a confirmation.
    pub(super) fn withhold_if_fenced(&self, kind: EntryKind, reply: AppendReply) -> AppendReply {
        let is_exempt = kind == EntryKind::Policy && self.is_fenced_by_policy();
        // The owner may still append a delete entry after the log's fence, and the successor then keeps the blobs.
        let is_fenced = self.is_replaced() || (kind == EntryKind::Delete && self.is_fenced_by_policy());
        if is_fenced && !is_exempt { AppendReply::Refused(Refusal::NoQuorum) } else { reply }
    }

    fn is_replaced(&self) -> bool {
        self.info.limits.is_some_and(|limits| limits.is_replaced())
    }

    fn is_fenced_by_policy(&self) -> bool {
        self.info.policy.get_successor_index(&self.id()).is_some()
    }
}
