//! Rebuilds a decided proposal that no peer supplies from the entries of a competing one.
//!
//! A proposer that equivocates can have a proposal decided that only one honest primary stores. If that primary loses its
//! disk, only the ledger's digest remains. A proposal with that digest is the decided one, so finding it risks no fork.

use bucketlog_proof::entry::build_entry_tree;
use bucketlog_proof::{Canonical, Digest, Proposal, Statement, SupportKind};

use super::Bucket;
use super::validation::BlobEvidence;
use crate::Storage;
use crate::candidate::{Candidate, EntryList};
use crate::context::{Context, HandlerError};
use crate::verification::EntryCheck;

/// The number of leading entries of which every subset is tried in every order.
const MAX_PERMUTED_ENTRY_COUNT: usize = 4;
/// The largest difference between the times of the decided and the competing proposal.
const MAX_TIME_OFFSET_MS: u64 = 10_000;
/// The most proposals that one retry of a round hashes for each candidate, which takes under 1 ms.
const DIGESTS_PER_RETRY: u64 = 2048;

impl Bucket {
    /// Runs the next part of the search, if the round is decided for a proposal that this primary lacks.
    pub(super) fn rebuild_decided_proposal(&mut self, context: &mut Context<impl Storage>) -> Result<(), HandlerError> {
        let Some((value, round)) = self.decision.zip(self.phase.round_mut()) else { return Ok(()) };
        if round.find_candidate(&value).is_some() || round.retry_count <= round.rebuild_count + 1 {
            return Ok(());
        }
        let part_index = round.rebuild_count.into();
        round.rebuild_count += 1;
        let Some((proposal, list, proposer_index)) = round.candidates.iter().find_map(|held| {
            let (proposal, indexes) = find_variant(&held.proposal, &held.list.ids, &value.proposal, part_index)?;
            let entries = indexes.iter().map(|index| held.list.entries[*index].clone()).collect();
            Some((proposal, EntryList::new(entries), held.proposer_index))
        }) else {
            return Ok(());
        };
        let checks: Vec<_> = list.ids.iter().copied().map(EntryCheck::without_proof).collect();
        self.verify_proposal(context, &proposal, &list, &checks, BlobEvidence::Signature)?;
        if !self.has_room_for_proposal(context, &list.entries) {
            self.phase.join_round(context).rebuild_count -= 1;
            return Ok(());
        }
        let live_byte_count = self.count_live_bytes_after(context, &list)?;
        let staged = context.storage.stage_entries(&value.bucket, &list.entries)?;
        // Only the proposal of its ballot counts as sent by this primary.
        let sender_index = if proposer_index == self.own_index { self.list_peer_indexes()[0] } else { proposer_index };
        let mut candidate =
            Candidate::new((proposal, value), proposer_index, sender_index, list, staged, &self.end, live_byte_count);
        // An offer to the peers needs a statement. This one can decide nothing, because the ledger has decided its value.
        candidate.own_kind = Some(SupportKind::Yield);
        self.phase.join_round(context).candidates.push(candidate);
        self.write_ballot(context)?;
        self.sign_when_durable(context, Statement::Yield(value));
        Ok(())
    }
}

/// Searches part `part_index` of the proposals that differ from `held` only in their time and in the selection and order of
/// its entries `ids`, the nearest times first. Returns the one with `digest`, and the indexes of its entries.
fn find_variant(held: &Proposal, ids: &[Digest], digest: &Digest, part_index: u64) -> Option<(Proposal, Vec<usize>)> {
    let mut orders = list_entry_orders(ids.len());
    let (order_count, start) = (orders.len() as u64, part_index * DIGESTS_PER_RETRY);
    let end = (start + DIGESTS_PER_RETRY).min((2 * MAX_TIME_OFFSET_MS + 1) * order_count);
    if start >= end {
        return None;
    }
    let compute_root = |order: &Vec<usize>| build_entry_tree(order.iter().map(|index| ids[*index])).root();
    let roots: Vec<Digest> = orders.iter().map(compute_root).collect();
    (start..end).find_map(|position| {
        let (time_index, order_index) = (position / order_count, (position % order_count) as usize);
        let offset_ms = time_index.div_ceil(2);
        let time_ms = if time_index % 2 == 1 {
            held.time_ms.checked_add(offset_ms)
        } else {
            held.time_ms.checked_sub(offset_ms)
        }?;
        let entry_count = orders[order_index].len() as u32;
        let variant = Proposal { entry_count, entries_root: roots[order_index], time_ms, ..*held };
        (variant.digest() == *digest).then(|| (variant, std::mem::take(&mut orders[order_index])))
    })
}

/// Lists each order of each subset of the leading entries, and both directions of a longer list.
fn list_entry_orders(entry_count: usize) -> Vec<Vec<usize>> {
    let permuted_count = entry_count.min(MAX_PERMUTED_ENTRY_COUNT);
    let (mut orders, mut prefix_index) = (vec![Vec::new()], 0);
    while let Some(prefix) = orders.get(prefix_index).cloned() {
        let unused = (0..permuted_count).filter(|index| !prefix.contains(index));
        orders.extend(unused.map(|index| [&prefix[..], &[index]].concat()));
        prefix_index += 1;
    }
    if entry_count > permuted_count {
        orders.extend([(0..entry_count).collect(), (0..entry_count).rev().collect()]);
    }
    orders
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{BucketId, PublicKey};

    use super::*;

    fn build_proposal(ids: impl IntoIterator<Item = Digest>, time_ms: u64) -> Proposal {
        let tree = build_entry_tree(ids.into_iter().collect::<Vec<_>>().into_iter());
        let (bucket, proposer, parent) = (BucketId([1; 32]), PublicKey([2; 32]), Digest([3; 32]));
        Proposal {
            bucket,
            epoch: 0,
            round: 1,
            proposer,
            parent,
            entry_count: tree.size(),
            entries_root: tree.root(),
            time_ms,
        }
    }

    #[test]
    fn search_finds_the_variants_within_its_limits_and_no_others() {
        let ids: Vec<Digest> = (0..6).map(|byte| Digest([byte; 32])).collect();
        for (held_count, held_ms, order, time_ms, is_found) in [
            (1, 50_000, vec![0], 50_000 + MAX_TIME_OFFSET_MS, true),
            (1, 50_000, vec![0], 50_000 - MAX_TIME_OFFSET_MS, true),
            (1, 50_000, vec![0], 50_001 + MAX_TIME_OFFSET_MS, false),
            (1, 50_000, vec![1], 50_000, false),
            (1, 0, vec![0], 7, true),
            (1, u64::MAX, vec![0], u64::MAX - 7, true),
            (0, 50_000, vec![], 50_003, true),
            (4, 50_000, vec![2, 0, 3, 1], 49_900, true),
            (6, 50_000, vec![3, 1], 50_000, true),
            (6, 50_000, vec![0, 1, 2, 3, 4, 5], 50_040, true),
            (6, 50_000, vec![5, 4, 3, 2, 1, 0], 50_001, true),
            (6, 50_000, vec![4, 5, 3, 2, 1, 0], 50_000, false),
        ] {
            let held = build_proposal(ids[..held_count].iter().copied(), held_ms);
            let decided = build_proposal(order.iter().map(|index| ids[*index]), time_ms);
            let found = (0..40).find_map(|part| find_variant(&held, &ids[..held_count], &decided.digest(), part));
            assert_eq!(found, is_found.then_some((decided, order)));
        }
    }
}
