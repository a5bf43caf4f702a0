//! Deletion and the paid limits.

use bucketlog_proof::market::Limits;
use bucketlog_proof::{SignedEntry, Statement, SupportKind};
use bucketlog_sim::client::{Operation, Outcome, WriteOptions};
use bucketlog_sim::disk::Image;
use bucketlog_sim::packet::Packet;
use bucketlog_sim::{FIRST_DELETION_SEED, run_seed};

use crate::script::{A, B, EXCHANGE_US, SECOND_US, Script, X};

const LIMITS: Limits = Limits { quota_bytes: 100, write_limit_bytes: 1000, paid_until_ms: u64::MAX };

impl Script {
    fn set_all_limits(&mut self, limits: Limits) {
        let bucket = self.bucket;
        [X, A, B].into_iter().for_each(|provider| self.set_limits(provider, bucket, limits));
        self.run_for(SECOND_US);
    }

    fn start_entry_at(&mut self, provider: usize, entry: SignedEntry) -> usize {
        self.start_write(entry, WriteOptions { first_provider: Some(provider), ..Default::default() })
    }

    fn create_blob(&mut self, length: usize) -> SignedEntry {
        let bucket = self.bucket;
        self.create_sized_entry(bucket, length)
    }

    fn append_blob(&mut self, length: usize) -> Outcome {
        let entry = self.create_blob(length);
        let request_index = self.start_entry_at(A, entry);
        self.wait_for_outcome(request_index)
    }

    fn delete_blob(&mut self, sequence: u64) {
        let bucket = self.bucket;
        let entry = self.create_delete_entry(bucket, sequence..sequence + 1);
        let request_index = self.start_entry_at(A, entry);
        assert!(matches!(self.wait_for_outcome(request_index), Outcome::Saved { .. }));
    }

    fn get_live_bytes(&self) -> u64 {
        self.get_history().checkpoints.values().last().map_or(0, |checkpoint| checkpoint.live_byte_count)
    }
}

#[test]
fn first_seeds_with_deletions_pass() {
    let mut round_count = 0;
    for seed in FIRST_DELETION_SEED..FIRST_DELETION_SEED + 150 {
        println!("seed {seed}");
        let summary = run_seed(seed, false);
        // An adversary can block the recovery of a disk that was lost before the first round.
        assert!(summary.round_count > 0 || summary.byzantine_run_count + summary.disk_loss_run_count == 2);
        round_count += summary.round_count;
    }
    assert!(round_count > 3000, "{round_count} rounds");
}

/// Schedule 11.
#[test]
fn one_of_two_leaders_gets_the_last_of_the_quota() {
    let mut script = Script::start_honest();
    script.set_all_limits(LIMITS);
    script.drop_packets(|envelope| matches!(envelope.packet, Packet::Peer(_)));
    let request_indexes = [A, B].map(|provider| {
        let entry = script.create_blob(60);
        script.start_entry_at(provider, entry)
    });
    script.run_for(EXCHANGE_US);
    for index in request_indexes {
        let Operation::Write(write) = &script.clients.requests[index].operation else { unreachable!() };
        assert_eq!(write.receipts.len(), 1, "both leaders acknowledge");
    }
    script.heal_network();
    let outcomes = request_indexes.map(|index| script.wait_for_outcome(index));
    assert!(outcomes.contains(&Outcome::Saved { sequence: 0 }) && outcomes.contains(&Outcome::OverLimit));
    script.check_quiescence();
    assert_eq!(script.get_live_bytes(), 60);
}

#[test]
fn deletion_frees_quota_once_but_not_the_write_limit() {
    let mut script = Script::start_honest();
    script.set_all_limits(Limits { write_limit_bytes: 300, ..LIMITS });
    assert_eq!(script.append_blob(100), Outcome::Saved { sequence: 0 });
    assert_eq!(script.append_blob(1), Outcome::OverLimit);
    script.delete_blob(0);
    assert_eq!(script.append_blob(100), Outcome::Saved { sequence: 2 });
    script.delete_blob(0);
    assert_eq!(script.append_blob(1), Outcome::OverLimit);
    script.delete_blob(2);
    assert_eq!((script.get_live_bytes(), script.append_blob(100)), (0, Outcome::OverLimit));
}

#[test]
fn unpaid_bucket_accepts_only_deletions_until_it_is_renewed() {
    let mut script = Script::start_honest();
    assert_eq!(script.append_blob(10), Outcome::Saved { sequence: 0 });
    let paid_until_ms = script.env.get_unix_ms(0);
    script.set_all_limits(Limits { paid_until_ms, ..LIMITS });
    [X, A, B].into_iter().for_each(|provider| script.restart_provider(provider));
    assert_eq!(script.append_blob(10), Outcome::OverLimit);
    script.delete_blob(0);
    script.set_all_limits(LIMITS);
    assert_eq!(script.append_blob(10), Outcome::Saved { sequence: 2 });
}

#[test]
fn honest_primaries_do_not_vote_for_a_round_above_the_quota() {
    let mut script = Script::start_with_adversary();
    script.set_all_limits(LIMITS);
    for (lengths, is_valid) in [([60, 41], false), ([60, 40], true)] {
        let entries = lengths.map(|length| script.create_blob(length)).to_vec();
        let candidate = script.get_forger().create_candidate_for_round(1, entries);
        script.get_forger().send_offer(A, &candidate, SupportKind::Vote);
        script.run_for(EXCHANGE_US);
        assert_eq!(script.has_signed(A, Statement::Vote(candidate.proposal.to_value())), is_valid);
    }
}

#[test]
fn recovering_primary_rejects_a_withheld_blob_that_no_entry_deletes() {
    let mut script = Script::start_honest();
    (0..3).for_each(|_| _ = script.append_blob(10));
    script.delete_blob(0);
    script.run_for(SECOND_US);
    // X presents entry 1 as released by the entry that deletes entry 0.
    let bucket = script.bucket;
    let mut disk = script.providers[X].disk.0.borrow_mut();
    let stored = &mut disk.current.buckets.get_mut(&bucket).unwrap().entries[1];
    (stored.entry.blob, stored.deleted_by) = (Default::default(), Some(3));
    drop(disk);
    let sender = bucketlog_sim::packet::Node::Provider(A);
    script.drop_packets(move |envelope| {
        matches!(envelope.packet, Packet::FetchReply { .. }) && envelope.sender == sender
    });
    script.lose_disk(B, Image::default());
    assert!(!script.run_recovery(B));
    script.heal_network();
    script.run_for(20 * SECOND_US);
    let disk = script.providers[B].disk.0.borrow();
    let lengths: Vec<_> = disk.current.buckets[&bucket].entries.iter().map(|stored| stored.entry.blob.len()).collect();
    assert_eq!(lengths[..3], [0, 10, 10]);
}
