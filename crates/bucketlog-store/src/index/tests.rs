//! The tree against a map, with tables of every shape.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::block::BlockCursor;
use super::{Key, Tree};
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
    tree.write_run(0, &[], |writer| Ok(rows.iter().try_for_each(|(key, value)| writer.add_row(*key, value))?)).unwrap();
    expected.extend(rows);
    expected.retain(|_, value| !value.is_empty());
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
        let runs = tree.get_runs();
        let start = random.random_range(0..runs.len());
        tree.merge_runs(&runs[start..runs.len().min(start + random.random_range(1..3))], 0).unwrap();
        if step % 5 == 4 {
            check_reads(&tree, &expected, &mut random);
            tree = reopen_tree(&platform);
        }
    }
    tree.merge_runs(&tree.get_runs(), 0).unwrap();
    assert_eq!(tree.get_runs()[0].tables[0].info.row_count, expected.len() as u64);
}

#[test]
fn run_continues_in_a_second_table_and_a_merge_frees_its_inputs() {
    let (platform, mut random) = (SimulatedPlatform::new(0, &["disk"]), StdRng::seed_from_u64(0));
    let (tree, mut expected) = (create_tree(&platform), Rows::new());
    for (row_count, value_length) in [(300, 256 << 10), (100, 10)] {
        let rows = (0..row_count).map(|index| (draw_key(&mut random), vec![index as u8; value_length])).collect();
        add_run(&tree, &mut expected, rows);
    }
    tree.merge_runs(&tree.get_runs(), 1).unwrap();
    assert_eq!(tree.get_runs()[0].tables.len(), 2);
    assert_eq!(platform.open_directory("/disk/tables".as_ref()).unwrap().list_names().unwrap().len(), 2);
    check_reads(&reopen_tree(&platform), &expected, &mut random);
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
