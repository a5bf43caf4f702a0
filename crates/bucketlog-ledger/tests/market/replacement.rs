//! The commit point of imports and switches.

use bucketlog_ledger::state::{Command, ManagementCommand};
use bucketlog_proof::PublicKey;
use bucketlog_proof::market::ReplacementStep::*;
use bucketlog_proof::market::*;

use crate::harness::*;

impl Harness {
    fn with_three_buckets() -> Self {
        let mut harness = Self::with_offers();
        assert_eq!(harness.create_buckets(PAYER, 0..3, [0, 1, 2]), [None, None, None]);
        harness
    }

    fn try_step(&mut self, sender: PublicKey, bucket_index: u32, generation: u64, step: ReplacementStep) -> bool {
        let replacement = Replacement { bucket: get_bucket_id(bucket_index), bucket_index, generation, step };
        self.apply_command(&self.build_command(sender, MarketAction::Replace(replacement))).is_ok()
    }

    fn get_replacement_state(&self, bucket_index: u32) -> ReplacementState {
        self.view().get_replacement_state(&get_bucket_id(bucket_index)).unwrap()
    }

    fn list_successors(&self) -> [Option<u32>; 3] {
        [0, 1, 2].map(|bucket_index| self.get_agreement(bucket_index).successor_index)
    }
}

#[test]
fn only_the_latest_of_concurrent_replacements_commits() {
    let mut harness = Harness::with_three_buckets();
    assert!(!harness.try_step(PAYER, 0, 0, BeginImport { target_index: 1 }));
    assert!(harness.try_step(OWNER, 0, 0, BeginImport { target_index: 1 }));
    assert!(harness.try_step(OWNER, 0, 1, BeginImport { target_index: 2 }));
    assert!(!harness.try_step(OWNER, 0, 1, Commit { target_index: 1 }));
    assert!(harness.try_step(OWNER, 0, 2, Commit { target_index: 2 }));
    assert!(!harness.try_step(OWNER, 0, 3, Commit { target_index: 1 }));
    assert_eq!(harness.list_successors(), [Some(2), None, None]);
    assert_eq!([1, 2].map(|index| harness.get_replacement_state(index).is_unfinished_import), [true, false]);

    let generation = harness.get_replacement_state(2).generation;
    assert!(harness.try_step(OWNER, 2, generation, Commit { target_index: 0 }));
    assert_eq!(harness.list_successors(), [None, None, Some(0)]);
}

#[test]
fn abort_removes_the_fence_and_invalidates_the_commit() {
    let mut harness = Harness::with_three_buckets();
    assert!(harness.try_step(OWNER, 0, 0, Fence { is_enforced: true }));
    assert_eq!(harness.list_successors(), [Some(0), None, None]);
    assert!(harness.try_step(OWNER, 0, 1, Commit { target_index: 0 }));
    assert!(!harness.try_step(OWNER, 0, 1, Commit { target_index: 1 }));
    assert!(harness.try_step(OWNER, 0, 2, Finish));
    assert_eq!((harness.list_successors(), harness.get_replacement_state(0).fence_expiry_ms), ([None; 3], None));
}

#[test]
fn deletion_that_was_decided_before_a_commit_to_the_bucket_is_rejected() {
    let mut harness = Harness::with_three_buckets();
    assert!(harness.try_step(OWNER, 0, 0, BeginImport { target_index: 1 }));
    let generation = harness.get_replacement_state(1).generation;
    assert!(harness.try_step(OWNER, 0, 1, Commit { target_index: 1 }));
    assert!(!harness.try_step(OWNER, 1, generation, Delete));
    assert!(!harness.try_step(PAYER, 0, 2, Delete));
    assert!(harness.try_step(OWNER, 0, 2, Delete));
    assert_eq!([0, 1].map(|index| harness.get_agreement(index).is_closed), [true, false]);
}

#[test]
fn deleted_bucket_gets_a_successor_and_is_never_one() {
    let mut harness = Harness::with_three_buckets();
    for bucket in [0, 1].map(get_bucket_id) {
        harness.apply_command(&Command::Management(ManagementCommand::DeleteBucket { sender: OWNER, bucket })).unwrap();
    }
    assert_eq!(
        [1, 3, 2].map(|target_index| harness.try_step(OWNER, 0, 0, Commit { target_index })),
        [false, false, true]
    );
    assert_eq!(harness.list_successors(), [Some(2), None, None]);
}

#[test]
fn replaced_bucket_is_renewed_in_bulk_only_if_the_current_one_is_deleted() {
    let mut harness = Harness::with_three_buckets();
    let is_renewed = |harness: &Harness| {
        let buckets = crate::consent::list_accepted_buckets(harness, PAYER);
        [0, 1, 2].map(|index| buckets.contains(&get_bucket_id(index)))
    };
    assert!(harness.try_step(OWNER, 0, 0, Fence { is_enforced: true }));
    assert_eq!(is_renewed(&harness), [true; 3]);
    for index in 0..2 {
        let generation = harness.get_replacement_state(index).generation;
        assert!(harness.try_step(OWNER, index, generation, Commit { target_index: index + 1 }));
    }
    assert_eq!(is_renewed(&harness), [false, false, true]);
    harness.delete_bucket(OWNER, 1).unwrap();
    assert_eq!(is_renewed(&harness), [false, false, true]);
    harness.delete_bucket(OWNER, 2).unwrap();
    assert_eq!(is_renewed(&harness), [true, false, false]);
}

#[test]
fn first_import_does_not_commit_its_deleted_bucket() {
    let mut harness = Harness::with_three_buckets();
    assert!(harness.try_step(OWNER, 0, 0, BeginImport { target_index: 0 }));
    assert!(harness.try_step(OWNER, 0, 1, Delete));
    assert!(!harness.try_step(OWNER, 0, 1, Commit { target_index: 0 }));
}

impl Harness {
    /// Bucket 1 precedes bucket 0, so the owner has no recorded lineage, like one of an earlier release.
    fn with_unrecorded_lineage() -> Self {
        let mut harness = Self::with_offers();
        [1..3, 0..1].into_iter().for_each(|indexes| _ = harness.create_buckets(PAYER, indexes, [0, 1, 2]));
        harness
    }

    fn try_record(&mut self, sender: PublicKey, bucket_index: u32, replaced: &[u32], is_ambiguous: bool) -> bool {
        let (bucket, replaced_indexes) = (get_bucket_id(bucket_index), replaced.to_vec());
        let record = LineageRecord { bucket, bucket_index, generation: 0, replaced_indexes, is_ambiguous };
        self.apply_command(&self.build_command(sender, MarketAction::RecordLineage(record))).is_ok()
    }
}

#[test]
fn lineage_of_a_new_owner_needs_no_record() {
    let mut harness = Harness::with_offers();
    for indexes in [0..1, 1..2] {
        harness.create_buckets(PAYER, indexes, [0, 1, 2]);
        assert!(harness.view().has_recorded_lineage(&OWNER).unwrap());
    }
    assert!(!harness.try_record(OWNER, 1, &[0], false));
}

#[test]
fn lineage_is_recorded_once_and_atomically() {
    let mut harness = Harness::with_unrecorded_lineage();
    assert!(!harness.try_record(PAYER, 2, &[0, 1], false));
    for replaced_indexes in [&[0, 3][..], &[0, 2], &[0; LineageRecord::MAX_REPLACED_COUNT + 1]] {
        assert!(!harness.try_record(OWNER, 2, replaced_indexes, false));
    }
    assert_eq!((harness.list_successors(), harness.view().has_recorded_lineage(&OWNER).unwrap()), ([None; 3], false));
    assert!(harness.try_record(OWNER, 2, &[0], false));
    assert!(!harness.try_record(OWNER, 2, &[1], false));
    assert_eq!(harness.list_successors(), [Some(2), None, None]);
    assert!(harness.view().has_recorded_lineage(&OWNER).unwrap());
}

#[test]
fn lineage_record_fences_an_ambiguous_choice_and_changes_no_existing_successor() {
    let mut harness = Harness::with_unrecorded_lineage();
    assert!(harness.try_step(OWNER, 1, 0, BeginSwitch { target_index: 2 }));
    assert!(!harness.try_record(OWNER, 0, &[1, 2], true));
    assert!(!harness.try_record(OWNER, 1, &[0], true));
    assert!(harness.try_record(OWNER, 0, &[1], true));
    assert_eq!(harness.list_successors(), [Some(0), Some(0), Some(1)]);
    assert!(harness.get_replacement_state(0).has_outdated_grants);
}

#[test]
fn owner_pays_no_fee_for_the_steps_of_an_import_of_many_buckets() {
    let mut harness = Harness::with_offers();
    (0..3).for_each(|index| harness.publish_offer(index, create_offer(1, 100)).unwrap());
    harness.create_buckets(PAYER, 0..100, [0, 1, 2]);
    for bucket_index in (0..100).flat_map(|index| [index; 4]) {
        let (bucket, step) = (get_bucket_id(bucket_index), ReplacementStep::Finish);
        let replacement = Replacement { bucket, bucket_index, generation: 0, step };
        harness.execute_action(OWNER, MarketAction::Replace(replacement)).unwrap();
    }
    assert_eq!(harness.get_balance(OWNER), INITIAL_BALANCE);
}
