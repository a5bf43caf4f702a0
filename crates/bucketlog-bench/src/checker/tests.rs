//! Each test corrupts a correct history in one way and expects the matching violation.

use super::ViolationKind::*;
use super::epochs::{Epoch, select_epochs};
use super::log::list_prefix_roots;
use super::statements::{SignedStatement, StatementKind, check_statements};
use super::*;
use crate::history::{Hash, Operation, OperationKind, Outcome};

const BUCKET: Hash = [7; 32];
const READ_FRESH: usize = 3;
const READ_RANDOM: usize = 4;

struct History {
    operations: Vec<Operation>,
    replicas: Vec<ReplicaLog>,
    statements: Vec<SignedStatement>,
    has_quorum: bool,
}

fn build_log(entry_count: u8) -> Vec<LogEntry> {
    let build_entry = |index| LogEntry {
        kind: 0,
        is_deleted: false,
        write_id: [index; 16],
        writer: [9; 32],
        blob_length: 10,
        blob_hash: [index; 32],
        run: None,
    };
    (0..entry_count).map(build_entry).collect()
}

impl History {
    /// Three consecutive appends by device 0, a fresh read by device 1, and a read of entry 1 by device 0.
    fn new() -> Self {
        let log = build_log(3);
        let roots = list_prefix_roots(&BUCKET, &log);
        let build_operation = |kind, device, start_us: u64, sequence: usize, size: usize| Operation {
            outcome: Outcome::Ok,
            end_us: start_us + 5,
            receipt_latency_us: (kind == OperationKind::Append).then_some(1),
            blob_hash: log[sequence].blob_hash,
            sequence: sequence as u64,
            size: size as u64,
            root: roots[size].unwrap(),
            ..Operation::new(kind, 0, device, start_us)
        };
        let mut operations: Vec<_> = (0..3)
            .map(|index| build_operation(OperationKind::Append, 0, 10 * index as u64, index, index + 1))
            .collect();
        operations.push(build_operation(OperationKind::ReadFresh, 1, 30, 2, 3));
        operations.push(build_operation(OperationKind::ReadRandom, 0, 40, 1, 3));
        let build_statement = |kind, provider_index| SignedStatement {
            bucket: [7; 8],
            kind,
            epoch: 0,
            round: 1,
            provider_index,
            incarnation: 1,
            size: 1,
            digest: *roots[1].unwrap().first_chunk().unwrap(),
        };
        Self {
            operations,
            statements: vec![build_statement(StatementKind::Vote, 0), build_statement(StatementKind::Checkpoint, 1)],
            replicas: (0..3).map(|provider_index| ReplicaLog { provider_index, entries: Ok(log.clone()) }).collect(),
            has_quorum: true,
        }
    }

    fn get_log(&mut self, index: usize) -> &mut Vec<LogEntry> {
        self.replicas[index].entries.as_mut().unwrap()
    }

    fn set_checkpoint(&mut self, operation_index: usize, sequence: u8, size: usize) {
        let operation = &mut self.operations[operation_index];
        (operation.sequence, operation.blob_hash) = (sequence.into(), [sequence; 32]);
        (operation.size, operation.root) = (size as u64, list_prefix_roots(&BUCKET, &build_log(9))[size].unwrap());
    }
}

fn list_violations(corrupt: impl FnOnce(&mut History)) -> Vec<ViolationKind> {
    let mut history = History::new();
    corrupt(&mut history);
    let mut violations = Violations::default();
    check_operations(&history.operations, count_collapses(&history.replicas), &mut violations);
    check_receipts(
        &history.operations,
        |write| find_sequence(&history.replicas, write),
        |_, _| history.has_quorum,
        &mut violations,
    );
    check_statements(&history.statements, &mut violations);
    if !history.replicas.is_empty() {
        check_replicas(&BUCKET, &history.replicas, &history.operations, &history.statements, &[], &mut violations);
    }
    violations.counts.into_keys().collect()
}

#[test]
fn correct_history_passes() {
    assert_eq!(list_violations(|_| ()), []);
}

#[test]
fn prefix_roots_equal_those_of_the_product() {
    use bucketlog_proof::{BucketId, Digest, EntryHeader, EntryKind, LogPosition, PublicKey, WriteId};
    let log = build_log(70);
    let mut position = LogPosition::default();
    let mut expected = vec![position.frontier.root().0];
    for entry in &log {
        let header = EntryHeader {
            bucket: BucketId(BUCKET),
            kind: EntryKind::Blob,
            write_id: WriteId(entry.write_id),
            writer: PublicKey(entry.writer),
            blob_length: entry.blob_length,
            blob_hash: Digest(entry.blob_hash),
        };
        position.append_entry(header.bucket, header.id(), header.blob_length, |_, _| ());
        expected.push(position.frontier.root().0);
    }
    assert_eq!(list_prefix_roots(&BUCKET, &log), Vec::from_iter(expected.into_iter().map(Some)));
}

#[test]
fn blob_is_gone_exactly_if_a_client_deleted_it() {
    // The third append deletes entry 1, which the last operation reads.
    let list_for = |is_requested: bool, is_gone: bool, is_read_as_deleted: bool| {
        list_violations(|history| {
            history.operations[2].deleted_sequence = is_requested.then_some(1);
            history.operations[4].deleted_sequence = is_read_as_deleted.then_some(1);
            (0..3).for_each(|index| {
                history.get_log(index)[1].is_deleted = if index == 1 { is_gone } else { is_requested }
            });
        })
    };
    assert_eq!(list_for(true, true, true), []);
    assert_eq!(list_for(false, true, false), [LostWrite]);
    assert_eq!(list_for(false, false, true), [LostWrite]);
    assert_eq!(list_for(true, false, true), [WrongAnswer]);
    assert_eq!(list_for(true, true, false), [StaleRead]);
}

#[test]
fn skipped_sequence_number_is_a_gap() {
    let skip_sequence = |history: &mut History| {
        history.replicas.clear();
        history.operations.truncate(3);
        history.set_checkpoint(2, 3, 4);
    };
    assert_eq!(list_violations(skip_sequence), [Gap]);
    let add_unknown_write = |history: &mut History| {
        skip_sequence(history);
        let operation = Operation::new(OperationKind::Append, 0, 0, 0);
        history.operations.push(Operation { outcome: Outcome::Unavailable, ..operation });
    };
    assert_eq!(list_violations(add_unknown_write), []);
}

#[test]
fn two_writes_at_one_sequence_number_are_duplicates() {
    assert_eq!(list_violations(|history| history.operations.push(history.operations[2])), [Duplicate]);
}

#[test]
fn write_that_is_in_the_log_twice_is_a_duplicate() {
    assert_eq!(list_violations(|history| history.get_log(0).push(build_log(1).remove(0))), [Duplicate]);
}

#[test]
fn entry_that_nobody_wrote_is_a_wrong_answer() {
    assert_eq!(list_violations(|history| *history.get_log(0) = build_log(4)), [WrongAnswer]);
}

#[test]
fn one_short_or_silent_replica_is_a_lost_write() {
    assert_eq!(list_violations(|history| history.get_log(1).truncate(2)), [LostWrite]);
    assert_eq!(list_violations(|history| history.replicas[2].entries = Err("timeout".into())), [UnreadableReplica]);
    let refuse_all = |history: &mut History| {
        history.replicas.iter_mut().for_each(|replica| replica.entries = Err("timeout".into()));
    };
    assert_eq!(list_violations(refuse_all), [LostWrite]);
    let refuse_empty_bucket = |history: &mut History| {
        refuse_all(history);
        history.operations.clear();
    };
    assert_eq!(list_violations(refuse_empty_bucket), [UnreadableReplica]);
}

#[test]
fn replaced_entry_is_a_lost_write() {
    let violations = list_violations(|history| (0..3).for_each(|index| history.get_log(index).swap(0, 1)));
    assert!(violations.contains(&LostWrite), "{violations:?}");
}

#[test]
fn differing_replicas_are_a_fork() {
    assert_eq!(list_violations(|history| history.get_log(0)[1].write_id = [0xff; 16]), [Fork]);
}

#[test]
fn two_roots_of_one_size_are_a_fork() {
    let corrupt = |history: &mut History| {
        history.replicas.clear();
        history.operations[READ_FRESH].root[0] ^= 1;
    };
    assert_eq!(list_violations(corrupt), [Fork]);
}

#[test]
fn root_outside_the_final_log_is_a_fork() {
    assert_eq!(list_violations(|history| history.operations[1].root[31] ^= 1), [Fork]);
}

#[test]
fn append_below_an_earlier_checkpoint_is_a_fork() {
    let corrupt = |history: &mut History| (history.operations[0].start_us, history.operations[0].end_us) = (50, 55);
    assert_eq!(list_violations(corrupt), [Fork]);
}

#[test]
fn fresh_read_must_reflect_other_devices() {
    assert_eq!(list_violations(|history| history.set_checkpoint(READ_FRESH, 1, 2)), [StaleRead]);
}

#[test]
fn read_must_reflect_only_its_own_device() {
    assert_eq!(list_violations(|history| history.set_checkpoint(READ_RANDOM, 1, 2)), [StaleRead]);
    let read_on_new_device = |history: &mut History| {
        history.set_checkpoint(READ_RANDOM, 1, 2);
        history.operations[READ_RANDOM].device = 2;
    };
    assert_eq!(list_violations(read_on_new_device), []);
}

#[test]
fn wrong_blob_or_failed_verification_is_a_wrong_answer() {
    assert_eq!(list_violations(|history| history.operations[READ_RANDOM].blob_hash[0] ^= 1), [WrongAnswer]);
    assert_eq!(list_violations(|history| history.operations[READ_RANDOM].outcome = Outcome::Failed), [WrongAnswer]);
}

#[test]
fn late_or_unsaved_write_lapses_its_receipt_only_with_a_quorum() {
    assert_eq!(list_violations(|history| history.operations[2].end_us = 31_000_000), [LapsedReceipt]);
    let time_out = |history: &mut History| {
        history.operations[2].outcome = Outcome::Unavailable;
        history.operations.truncate(READ_FRESH);
    };
    assert_eq!(list_violations(time_out), [LapsedReceipt]);
    let lose_quorum = |history: &mut History| (history.operations[2].end_us, history.has_quorum) = (31_000_000, false);
    assert_eq!(list_violations(lose_quorum), []);
}

#[test]
fn second_first_vote_is_equivocation_only_within_one_incarnation() {
    let vote_again = |incarnation| {
        list_violations(|history| {
            history.statements.push(SignedStatement { digest: [1; 8], incarnation, ..history.statements[0] });
        })
    };
    assert_eq!(vote_again(1), [Equivocation]);
    assert_eq!(vote_again(2), []);
}

#[test]
fn conflicting_cosignature_is_equivocation_in_any_incarnation() {
    let sign_again = |round, size, has_replicas: bool| {
        list_violations(|history| {
            let statement = SignedStatement { round, size, digest: [1; 8], incarnation: 2, ..history.statements[1] };
            history.statements.push(statement);
            history.replicas.retain(|_| has_replicas);
        })
    };
    assert_eq!(sign_again(1, 2, false), [Equivocation]);
    assert_eq!(sign_again(2, 1, false), [Equivocation]);
    assert_eq!(sign_again(2, 2, true), [Equivocation]);
}

#[test]
fn frequent_kind_does_not_displace_the_examples_of_a_rare_one() {
    let (mut violations, mut rare) = (Violations::default(), Violations::default());
    (0..1000).for_each(|index| violations.add(LapsedReceipt, index.to_string()));
    rare.add(LostWrite, "entry 3".into());
    violations.merge(rare, "bucket 7: ");
    let report = serde_json::to_value(&violations).unwrap();
    assert_eq!(report["examples"]["lost_write"], serde_json::json!(["bucket 7: entry 3"]));
    assert_eq!(report["examples"]["lapsed_receipt"].as_array().unwrap().len(), 20);
    assert_eq!(violations.descriptions[&LapsedReceipt].len(), 1000);
}

#[test]
fn subscription_must_deliver_each_entry_once_and_in_order() {
    let list_delivery_violations = |sequences: &[usize]| {
        list_violations(|history| {
            for sequence in sequences {
                let write = history.operations[*sequence];
                let (kind, receipt_latency_us) = (OperationKind::Receive, None);
                history.operations.push(Operation {
                    kind,
                    device: 9,
                    start_us: 50,
                    end_us: 50,
                    receipt_latency_us,
                    ..write
                });
            }
        })
    };
    assert_eq!(list_delivery_violations(&[0, 1, 2]), []);
    assert_eq!(list_delivery_violations(&[0, 1]), [StaleRead]);
    for sequences in [&[1, 2][..], &[0, 2], &[0, 1, 1], &[0, 2, 1]] {
        assert_eq!(list_delivery_violations(sequences), [WrongAnswer], "{sequences:?}");
    }
}

#[test]
fn fresh_head_must_include_the_writes_of_other_devices() {
    let read_head = |history: &mut History| history.operations[READ_FRESH].kind = OperationKind::ReadHead;
    assert_eq!(list_violations(read_head), []);
    let read_stale_head = |history: &mut History| {
        read_head(history);
        history.set_checkpoint(READ_FRESH, 0, 2);
    };
    assert_eq!(list_violations(read_stale_head), [StaleRead]);
}

#[test]
fn subscription_that_only_times_out_is_stale() {
    let timeout = Operation { outcome: Outcome::Unavailable, ..Operation::new(OperationKind::Receive, 0, 9, 50) };
    assert_eq!(list_violations(|history| history.operations.push(timeout)), [StaleRead]);
}

#[test]
fn timeout_is_listed_only_with_a_quorum() {
    let mut history = History::new();
    assert!(list_timeouts_with_quorum(&history.operations, |_, _| true).is_empty());
    history.operations[READ_FRESH].outcome = Outcome::Unavailable;
    let counts =
        [true, false].map(|has_quorum| list_timeouts_with_quorum(&history.operations, |_, _| has_quorum).len());
    assert_eq!(counts, [1, 0]);
}

#[test]
fn receipt_of_a_timed_out_write_needs_a_checkpoint_that_was_verified_by_its_deadline() {
    let list_with_reads_at = |end_us| {
        list_violations(|history| {
            history.operations[2].outcome = Outcome::Unavailable;
            [READ_FRESH, READ_RANDOM].into_iter().for_each(|index| history.operations[index].end_us = end_us);
        })
    };
    assert_eq!(list_with_reads_at(30_000_021), []);
    assert_eq!(list_with_reads_at(30_000_022), [LapsedReceipt]);
}

impl History {
    /// Makes the third append delete entry 1. Then appends `hidden` and a collapse entry with `number`, and collapses all
    /// from `start` up to that entry on two of the replicas.
    fn collapse_log(&mut self, start: u64, hidden: &[LogEntry], number: u128) {
        use bucketlog_proof::{
            BucketId, CollapsedRun, Digest, EntryHeader, LogPosition, PublicKey, RunBounds, WriteId, decode,
        };
        (self.operations[2].deleted_sequence, self.operations[READ_RANDOM].deleted_sequence) = (Some(1), Some(1));
        self.operations[READ_RANDOM].blob_hash = [0; 32];
        let collapse = LogEntry { kind: 3, write_id: number.to_be_bytes(), ..build_log(9).remove(8) };
        let mut log = [&build_log(3), hidden, &[collapse]].concat();
        log[1].is_deleted = true;
        let (mut position, mut nodes, bucket) = (LogPosition::default(), BTreeMap::new(), BucketId(BUCKET));
        for &LogEntry { kind, write_id, writer, blob_length, blob_hash, .. } in &log {
            let (write_id, writer, blob_hash) = (WriteId(write_id), PublicKey(writer), Digest(blob_hash));
            let header =
                EntryHeader { bucket, kind: decode(&[kind]).unwrap(), write_id, writer, blob_length, blob_hash };
            position.append_entry(bucket, header.id(), blob_length, |node, hash| _ = nodes.insert(node, hash));
        }
        let (end, whole_log) = (log.len() as u64 - 1, log.clone());
        let run = CollapsedRun::load(RunBounds { sequences: start..end, bytes: 0..0 }, |node| {
            nodes.get(&node).copied().ok_or(node)
        });
        let subtrees = run.unwrap().subtrees.iter().map(|hash| hash.0).collect();
        let run = Some(Run { sequences: start..end, end_offset: 10 * end, subtrees }.into());
        log[start as usize..end as usize].fill(LogEntry { is_deleted: true, run, ..build_log(1).remove(0) });
        (0..3).for_each(|index| *self.get_log(index) = log.clone());
        if hidden.is_empty() {
            *self.get_log(0) = whole_log;
        }
    }
}

#[test]
fn run_may_hide_only_deleted_blobs_their_delete_entries_and_collapse_entries() {
    let earlier_collapse = [LogEntry { kind: 3, ..build_log(8).remove(7) }];
    assert_eq!(list_violations(|history| history.collapse_log(1, &[], 1)), []);
    assert_eq!(list_violations(|history| history.collapse_log(1, &earlier_collapse, 2)), []);
    // A live blob, and a delete entry without its blob.
    assert_eq!(list_violations(|history| history.collapse_log(0, &[], 1)), [LostWrite]);
    assert!(list_violations(|history| history.collapse_log(2, &[], 1)).contains(&LostWrite));
    // A replay inside the run, and a collapse entry that cannot have existed.
    assert_eq!(list_violations(|history| history.collapse_log(1, &build_log(2)[1..], 1)), [Gap]);
    assert_eq!(list_violations(|history| history.collapse_log(1, &[], 2)), [Gap]);
}

#[test]
fn collapsed_log_is_checked_for_replays_forks_and_early_reads() {
    let list_after_collapse = |corrupt: fn(&mut History)| {
        list_violations(|history| {
            history.collapse_log(1, &[], 1);
            corrupt(history);
        })
    };
    assert_eq!(list_after_collapse(|history| history.get_log(2).push(build_log(2).remove(1))), [Duplicate]);
    let alter_subtree = |history: &mut History| {
        std::sync::Arc::make_mut(history.get_log(1)[1].run.as_mut().unwrap()).subtrees[0][0] ^= 1;
    };
    assert_eq!(list_after_collapse(alter_subtree), [Fork]);
    assert_eq!(list_after_collapse(|history| history.operations[1].root[0] ^= 1), [Fork]);
    let read_early = |history: &mut History| {
        (history.operations[READ_RANDOM].start_us, history.operations[READ_RANDOM].end_us) = (16, 17);
    };
    assert!(list_after_collapse(read_early).contains(&LostWrite));
}

#[test]
fn only_the_epochs_of_a_period_can_excuse_its_timeouts() {
    let epochs = [0, 1, 2].map(|number| Epoch { number, provider_indexes: [0, 1, 2], first: None, seal: None });
    let operations = [(10, 1), (50, 1), (90, 2)].map(|(start_us, epoch)| Operation {
        outcome: Outcome::Ok,
        end_us: start_us + 1,
        epoch,
        ..Operation::new(OperationKind::Append, 0, 0, start_us)
    });
    let select = |period| Vec::from_iter(select_epochs(&epochs, &operations, period).map(|epoch| epoch.number));
    assert_eq!([select(0..5), select(20..30), select(60..70)], [vec![0, 1], vec![1], vec![1, 2]]);
}
