//! The tree against a map, with tables of every shape.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bucketlog_proof::BucketId;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::block::BlockCursor;
use super::manifest::Run;
use super::run_writer::RunWriter;
use super::tiers::Merge;
use super::{BucketKey, Key, KeyHasher, MergeLimits, MergeScope, Tree};
use crate::platform::{Platform, SimulatedPlatform};

type Rows = BTreeMap<Key, Vec<u8>>;

fn create_tree(platform: &SimulatedPlatform) -> Tree {
    let directory = platform.open_directory("/disk".as_ref()).unwrap();
    Tree::new(Box::new(move || Ok(Arc::clone(&directory))), 1 << 20)
}

fn reopen_tree(platform: &SimulatedPlatform) -> Tree {
    platform.cut_power();
    Tree::open(platform.open_directory("/disk".as_ref()).unwrap(), 0).unwrap()
}

/// Keys share prefixes of every length, and many end with zeros.
fn draw_key(random: &mut StdRng) -> Key {
    let mut key = Key::default();
    (0..3).for_each(|_| key.0[random.random_range(0..20)] = [1, 2, 0xff][random.random_range(0..3)]);
    key
}

fn add_run(tree: &Tree, expected: &mut Rows, rows: Rows) {
    let add_rows = |writer: &mut RunWriter<'_>| rows.iter().try_for_each(|(key, value)| writer.add_row(*key, value));
    tree.add_run(|writer| Ok(add_rows(writer).map(|()| Run::default())?)).unwrap();
    expected.extend(rows);
    expected.retain(|_, value| !value.is_empty());
}

/// Merges the runs at `inputs` into tables of `table_bytes`, and calls `handle_step` after each step.
fn merge_runs(tree: &mut Tree, inputs: Range<usize>, table_bytes: u64, mut handle_step: impl FnMut(&mut Tree)) {
    let mut merge = Merge { inputs, new_tier: Some(1), is_purge: false, scope: MergeScope::LaterTiers };
    while merge.new_tier.is_some() || tree.get_runs().iter().any(|run| run.input_count > 0) {
        let runs = tree.start_merge(&tree.manifest_lock.lock(), &merge);
        tree.continue_merge(&runs, table_bytes, None).unwrap();
        drop(runs);
        merge.new_tier = None;
        handle_step(tree);
    }
}

fn check_reads(tree: &Tree, expected: &Rows, random: &mut StdRng) {
    for key in expected.keys().copied().chain((0..1000).map(|_| draw_key(random))) {
        assert_eq!(tree.get_value(&key).unwrap().as_deref(), expected.get(&key).map(Vec::as_slice));
    }
    let random_ranges = (0..10)
        .map(|_| [draw_key(random), draw_key(random)])
        .map(|[first, second]| first.min(second)..=first.max(second));
    for range in random_ranges.chain([Key::default()..=Key::MAX]) {
        let rows = tree.list_rows(&range).map(Result::unwrap).map(|(key, value)| (key, value.to_vec()));
        assert!(rows.eq(expected.range(range.clone()).map(|(key, value)| (*key, value.clone()))), "{range:?}");
    }
}

#[test]
fn reads_match_a_map_after_merges_of_any_adjacent_runs() {
    let (platform, mut random) = (SimulatedPlatform::new(0, &["disk"]), StdRng::seed_from_u64(0));
    let (mut tree, mut expected) = (create_tree(&platform), Rows::new());
    for step in 0..30 {
        let row_count = [1, 100, 10_000][random.random_range(0..3)];
        let draw_row = |_| (draw_key(&mut random), vec![step; [0, 0, 1, 127, 128][random.random_range(0..5)]]);
        add_run(&tree, &mut expected, (0..row_count).map(draw_row).collect());
        let run_count = tree.get_runs().len();
        let start = random.random_range(0..run_count);
        let inputs = start..run_count.min(start + random.random_range(1..3));
        merge_runs(&mut tree, inputs, [64 << 10, 1 << 30][random.random_range(0..2)], |tree| {
            if random.random_ratio(1, 8) {
                *tree = reopen_tree(&platform);
                check_reads(tree, &expected, &mut random);
            }
        });
        if step % 5 == 4 {
            check_reads(&tree, &expected, &mut random);
            tree = reopen_tree(&platform);
        }
    }
    let run_count = tree.get_runs().len();
    merge_runs(&mut tree, 0..run_count, 1 << 30, |_| ());
    assert_eq!(tree.get_runs()[0].tables[0].info.row_count, expected.len() as u64);
}

#[test]
fn run_continues_in_a_second_table_and_a_merge_frees_its_inputs() {
    let (platform, mut random) = (SimulatedPlatform::new(0, &["disk"]), StdRng::seed_from_u64(0));
    let (mut tree, mut expected) = (create_tree(&platform), Rows::new());
    for (row_count, value_length) in [(700, 256 << 10), (100, 10)] {
        let rows = (0..row_count).map(|index| (draw_key(&mut random), vec![index as u8; value_length])).collect();
        add_run(&tree, &mut expected, rows);
    }
    assert_eq!(tree.get_runs()[1].tables.len(), 2);
    merge_runs(&mut tree, 0..2, 100 << 20, |_| ());
    assert_eq!(tree.get_runs()[0].tables.len(), 2);
    assert_eq!(platform.open_directory("/disk/tables".as_ref()).unwrap().list_names().unwrap().len(), 2);
    check_reads(&reopen_tree(&platform), &expected, &mut random);
}

#[test]
fn merges_of_all_tiers_interleave_and_fit_into_a_twentieth_of_the_index() {
    let (platform, mut random) = (SimulatedPlatform::new(0, &["disk"]), StdRng::seed_from_u64(0));
    let (mut tree, mut expected, mut keys) = (create_tree(&platform), Rows::new(), Vec::new());
    let (mut has_interleaved, mut has_purged) = (false, false);
    for flush_index in 0..700 {
        let mut rows = Rows::new();
        for _ in 0..100 {
            match flush_index < 450 {
                true => rows.insert(*keys.push_mut(Key(random.random())), vec![flush_index as u8; 400]),
                false => rows.insert(keys.swap_remove(random.random_range(0..keys.len())), Vec::new()),
            };
        }
        add_run(&tree, &mut expected, rows);
        // The first tier's runs are flushed whole, and have 700 KB together.
        let limits = MergeLimits { free_bytes: (tree.get_disk_bytes() / 20).max(900_000), min_table_bytes: 32 << 10 };
        platform.set_free_bytes("disk", limits.free_bytes + 100_000);
        for scope in [[MergeScope::FirstTier; 4], [MergeScope::LaterTiers; 4]].concat() {
            tree.run_merge_step(scope, limits, None).unwrap();
        }
        platform.set_free_bytes("disk", 1 << 30);
        let backlog = tree.get_backlog(limits);
        assert!(!backlog.is_first_tier_overfull && !backlog.is_later_tier_overfull);
        let input_counts = Vec::from_iter(tree.get_runs().iter().map(|run| run.input_count).filter(|count| *count > 0));
        has_interleaved |= input_counts.len() > 1;
        has_purged |= tree.get_runs().last().is_some_and(|run| run.input_count > 0) && flush_index >= 450;
        if flush_index % 100 == 41 {
            tree = reopen_tree(&platform);
            check_reads(&tree, &expected, &mut random);
        }
    }
    assert!(has_interleaved && has_purged);
    check_reads(&tree, &expected, &mut random);
}

#[test]
fn short_scans_of_a_log_match_a_map_during_a_merge() {
    let (platform, mut random) = (SimulatedPlatform::new(0, &["disk"]), StdRng::seed_from_u64(0));
    let (mut tree, mut expected) = (create_tree(&platform), Rows::new());
    let logs = [0, 1, 2].map(|byte| KeyHasher([1; 32]).hash_bucket(&BucketId([byte; 32])));
    for run_index in 0..10 {
        let draw_row = |_| {
            let build_key = [Key::for_entry, Key::for_extent][random.random_range(0..2)];
            let key = build_key(logs[random.random_range(0..3)], 20_000 * run_index + random.random_range(0..25_000));
            (key, vec![run_index as u8; [0, 200, 200][random.random_range(0..3)]])
        };
        add_run(&tree, &mut expected, (0..[20, 5000][run_index as usize % 2]).map(draw_row).collect());
    }
    tree = reopen_tree(&platform);
    let mut scan_rows = |tree: &Tree, build_key: fn(BucketKey, u64) -> Key| {
        let previous_count = platform.get_counts("disk").read_count;
        for _ in 0..500 {
            let (log, start) = (logs[random.random_range(0..3)], random.random_range(0..210_000));
            let range = build_key(log, start)..=build_key(log, start + random.random_range(0..100));
            let rows = tree.list_rows(&range).map(Result::unwrap).map(|(key, value)| (key, value.to_vec()));
            assert!(rows.eq(expected.range(range.clone()).map(|(key, value)| (*key, value.clone()))), "{range:?}");
        }
        (platform.get_counts("disk").read_count - previous_count) / 500
    };
    scan_rows(&tree, Key::for_extent);
    let read_count = scan_rows(&tree, Key::for_entry);
    assert!(read_count < 20, "a scan takes {read_count} reads");
    merge_runs(&mut tree, 0..10, 500 << 10, |tree| {
        _ = [Key::for_entry, Key::for_extent].map(|key| scan_rows(tree, key))
    });
}

#[test]
fn random_block_yields_only_values_within_it() {
    let mut random = StdRng::seed_from_u64(0);
    for _ in 0..20_000 {
        let max_byte = [3, 24, 0xff][random.random_range(0..3)];
        let bytes = Vec::from_iter((0..random.random_range(0..60)).map(|_| random.random_range(0..=max_byte)));
        let (mut remaining_length, mut cursor) = (bytes.len(), BlockCursor::new(bytes.into()));
        while cursor.advance().is_some() {
            remaining_length = remaining_length.checked_sub(3 + cursor.value().len()).unwrap();
        }
    }
}
