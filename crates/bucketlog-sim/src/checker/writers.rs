//! Checks what an honest primary has accepted as its writers' entries.

use bucketlog_proof::{Entry, EntryKind, ProviderId, RoundValue, SignedEntry};

use super::Checker;
use crate::disk::Image;

/// A signature that starts with these bytes is invalid. The checker needs no curve arithmetic to see that.
const CORRUPTION_MARK: &[u8] = b"corrupted";

pub fn corrupt_signature(mut signed: SignedEntry) -> SignedEntry {
    signed.signature.signature.0[..CORRUPTION_MARK.len()].copy_from_slice(CORRUPTION_MARK);
    signed
}

fn has_corrupted_signature(signed: &SignedEntry) -> bool {
    signed.signature.signature.0.starts_with(CORRUPTION_MARK)
}

impl Checker {
    pub(crate) fn is_issued(&self, entry: &Entry) -> bool {
        self.issued_entries.get(&entry.header) == Some(entry)
    }

    /// Checks that `supporter` holds the entries of `value` in a form that the other honest primary and a salvage accept.
    pub(super) fn check_supported_entries(&mut self, supporter: &ProviderId, value: &RoundValue, durable: &Image) {
        let pending = durable.buckets.get(&value.bucket).and_then(|stored| stored.state.pending.as_ref());
        let mut candidates = pending.into_iter().flat_map(|pending| pending.list_candidates());
        let Some((proposal, staged, proposer_vote)) = candidates.find(|(proposal, ..)| proposal.to_value() == *value)
        else {
            return;
        };
        let entries = &durable.staged[&staged.position];
        self.unsigned_support_count += u64::from(entries.iter().any(has_corrupted_signature));
        for signed in entries.iter() {
            let entry = &signed.entry;
            assert!(self.is_issued(entry), "invalid entry: forged {entry:?}");
            let needs_signature =
                entry.header.kind != EntryKind::Blob || proposal.proposer == *supporter || proposer_vote.is_none();
            assert!(
                !(needs_signature && has_corrupted_signature(signed)),
                "invalid entry: {:?} is supported without a valid signature",
                entry.header
            );
        }
    }
}
