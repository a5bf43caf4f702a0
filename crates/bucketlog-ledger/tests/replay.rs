//! Replays commands that earlier releases applied, and requires the results that they had.
//!
//! `data/rules-1.zst` (commit 678d78e), `data/rules-2.zst` (d96856e), `data/rules-3.zst` (d99df104) and
//! `data/rules-4.zst` (d1672916) hold the commands of those releases' state machine tests: registrations, purchases,
//! billing, exits, migrations, repairs, challenges, disputes and each kind of verdict. They must never be regenerated.

use std::collections::{HashMap, HashSet};
use std::mem::discriminant;
use std::ops::ControlFlow;

use borsh::BorshDeserialize;
use bucketlog_ledger::state::{BootClocks, Command, Ledger, MemoryStore, RulesVersion, Store};
use bucketlog_proof::mmr::verify_inclusion;
use bucketlog_proof::{Digest, MigrationRecord, Record, decode};

/// The first keys of the tables of accounts and of the supply, and of the table after them.
const BALANCE_KEYS: KeyRange = [&[201], &[203]];
const ALL_KEYS: KeyRange = [&[0], &[255, 255]];

type KeyRange = [&'static [u8]; 2];

#[derive(BorshDeserialize)]
struct Log<Clocks> {
    name: String,
    /// `None` is a change of leader.
    steps: Vec<Option<Step<Clocks>>>,
    root: Digest,
    /// It covers the balances up to version 3, and every row from version 4 on.
    rows_hash: [u8; 32],
}

#[derive(BorshDeserialize)]
struct Step<Clocks> {
    timestamp_ms: u64,
    command: Command,
    is_accepted: bool,
    record_count: u32,
    boot_clocks: Clocks,
}

/// Commands before version 4 have no readings of the boot clocks.
#[derive(Clone, BorshDeserialize)]
struct NoClocks;

impl From<NoClocks> for BootClocks {
    fn from(_: NoClocks) -> Self {
        Self::default()
    }
}

fn hash_rows(store: &MemoryStore, [start_key, end_key]: KeyRange) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    let mut add_row = |key: &[u8], value: &[u8]| {
        hasher.update(key).update(value);
        Ok(ControlFlow::Continue(()))
    };
    store.scan(start_key, end_key, &mut add_row).unwrap();
    hasher.finalize().into()
}

#[test]
fn released_logs_give_their_released_histories_and_continue_under_the_latest_rules() {
    assert_eq!(replay_logs::<NoClocks>(include_bytes!("data/rules-1.zst"), BALANCE_KEYS), (11, 10));
}

#[test]
fn logs_of_version_2_give_their_released_histories_and_continue_under_the_latest_rules() {
    assert_eq!(replay_logs::<NoClocks>(include_bytes!("data/rules-2.zst"), BALANCE_KEYS), (14, 10));
}

#[test]
fn logs_of_version_3_give_their_released_histories_and_continue_under_the_latest_rules() {
    assert_eq!(replay_logs::<NoClocks>(include_bytes!("data/rules-3.zst"), BALANCE_KEYS), (14, 10));
}

#[test]
fn logs_of_version_4_give_their_released_states_and_continue_under_the_latest_rules() {
    assert_eq!(replay_logs::<BootClocks>(include_bytes!("data/rules-4.zst"), ALL_KEYS), (18, 11));
}

/// Returns the number of kinds of commands, and of records, in `fixture`.
fn replay_logs<Clocks: BorshDeserialize + Clone + Into<BootClocks>>(
    fixture: &[u8],
    hashed_keys: KeyRange,
) -> (usize, usize) {
    let (mut command_kinds, mut record_kinds) = (HashSet::new(), HashSet::new());
    let mut pruned_count = 0;
    let logs: Vec<Log<Clocks>> = decode(&zstd::decode_all(fixture).unwrap()).unwrap();
    for Log { name, steps, root, rows_hash } in logs {
        let mut ledger = Ledger::open_replicated(MemoryStore::default()).unwrap();
        for (index, step) in steps.iter().enumerate() {
            let Some(step) = step else {
                ledger.mark_outage();
                continue;
            };
            let boot_clocks = step.boot_clocks.clone().into();
            let applied = ledger.apply_with_boot_clocks(&step.command, step.timestamp_ms, &boot_clocks).unwrap();
            let (actual, expected) =
                ((applied.result.is_ok(), applied.records.len() as u32), (step.is_accepted, step.record_count));
            assert_eq!(actual, expected, "{name}, step {index}: {:?} gave {applied:?}", step.command);
            command_kinds.insert(discriminant(&step.command));
            record_kinds.extend(applied.records.iter().map(|appended| discriminant(&appended.record.record)));
        }
        assert_eq!(ledger.view().summary.get_head().root, root, "{name}");
        assert_eq!(hash_rows(ledger.view().store, hashed_keys), rows_hash, "{name}");

        let time_ms = ledger.view().summary.clock.time_ms;
        ledger.apply(&Command::AdoptRules(RulesVersion::LATEST), time_ms).unwrap().result.unwrap();
        let mut ledger = Ledger::open_replicated(ledger.view().store.clone()).unwrap();
        assert_eq!(ledger.view().summary.rules, RulesVersion::LATEST);
        // Deadlines that were set under version 1 pass under the latest one.
        let mut pruned = ledger.clone();
        ledger.apply(&Command::Tick, time_ms).unwrap();
        pruned.apply(&Command::SetRetention { retention_ms: 2000 }, time_ms).unwrap();
        for time_ms in (1..=600).map(|second| time_ms + 1000 * second) {
            assert_eq!(ledger.apply(&Command::Tick, time_ms).unwrap(), pruned.apply(&Command::Tick, time_ms).unwrap());
        }
        pruned_count += check_pruning(&ledger, &Ledger::open_replicated(pruned.view().store.clone()).unwrap());
        assert_eq!(ledger.view().count_credits().unwrap(), ledger.view().get_supply().unwrap().issued, "{name}");
    }
    assert!(pruned_count > 1000, "{pruned_count}");
    (command_kinds.len(), record_kinds.len())
}

/// Checks what `pruned` has kept of the history of `complete`, and returns the number of pruned records.
fn check_pruning(complete: &Ledger<MemoryStore>, pruned: &Ledger<MemoryStore>) -> usize {
    let (complete, pruned) = (complete.view(), pruned.view());
    let (head, mut pruned_indexes) = (complete.summary.get_head(), HashSet::new());
    assert_eq!(pruned.summary.get_head(), head);
    for item in complete.list_records(0..head.size).unwrap() {
        if let Some((kept, path)) = pruned.prove_record(item.index).unwrap() {
            verify_inclusion(kept.record.hash_leaf(kept.time_ms), item.index, head.size, &path, &head.root).unwrap();
        } else {
            assert!(!matches!(
                item.record,
                Record::Bucket(_) | Record::Migration(MigrationRecord::Activated { .. }) | Record::Verdict(_)
            ));
            pruned_indexes.insert(item.index);
        }
    }
    for provider in complete.list_providers().unwrap() {
        let [feed, pruned_feed] =
            [&complete, &pruned].map(|view| view.read_feed(&provider.provider, 0, usize::MAX).unwrap().records);
        let is_of_active_epoch = |bucket, index| {
            let (record, record_index) = complete.find_active_epoch(&bucket).unwrap().unwrap();
            index >= record_index
                && record.primaries.0.contains(&provider.provider)
                && !complete.get_agreement(&bucket).unwrap().unwrap().is_closed
        };
        let kept_indexes: HashSet<u64> = pruned_feed.iter().map(|item| item.index).collect();
        let mut required = HashMap::new();
        for item in &feed {
            let (kind, bucket) = match &item.record {
                Record::Provider(record) => {
                    required.insert(("provider", record.provider.0), item.index);
                    continue;
                }
                Record::Agreement(record) => ("agreement", record.bucket),
                Record::Decision(value) => ("decision", value.bucket),
                Record::Bucket(record) | Record::Migration(MigrationRecord::Activated { target: record, .. }) => {
                    ("epoch", record.bucket)
                }
                _ => {
                    assert_ne!(kept_indexes.contains(&item.index), pruned_indexes.contains(&item.index));
                    continue;
                }
            };
            required.extend(is_of_active_epoch(bucket, item.index).then_some(((kind, bucket.0), item.index)));
        }
        assert!(required.values().all(|index| kept_indexes.contains(index)));
        assert!(feed.iter().filter(|item| kept_indexes.contains(&item.index)).eq(&pruned_feed));
    }
    pruned_indexes.len()
}
