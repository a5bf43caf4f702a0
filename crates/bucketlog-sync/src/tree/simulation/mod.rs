//! A seeded simulation of three devices that share one directory. See `crates/bucketlog-sim/README.md`.
//!
//! It runs the real commands, from the scan to the encrypted log, on real directories. It replaces the network, the
//! clock and the mount table, and injects a fault before any message or any change of the disk. The properties:
//!
//! - No edit is lost.
//! - Nothing deleted returns unless someone edited it.
//! - A device that edits nothing uploads nothing.
//! - If only one device edits, no pass changes its directory.
//! - Each text ends at a path where a user put it, and a change that follows all others sets the path's text and mode.
//! - All directories become equal once the faults stop.

mod device;
mod history;
mod machine;
mod network;
mod oracle;
mod power;
mod process;
mod scripts;
mod user;
mod world;

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::panic::{AssertUnwindSafe, catch_unwind};

use parking_lot::Mutex;

pub(crate) use self::machine::{check_rename, get_machine, record_flush, run_disk_step};
use self::world::World;

/// The events of one seed.
#[derive(Default)]
struct Trace(Vec<(&'static str, String)>);

impl Trace {
    fn record_event(&mut self, name: &'static str, device: usize, details: impl Debug) {
        self.0.push((name, format!("device {device}: {name} {details:?}")));
    }
}

fn run_seed(seed: u64, has_all_faults: bool) -> (Result<(), String>, Trace) {
    let mut world = World::new(seed, has_all_faults);
    let result = catch_unwind(AssertUnwindSafe(|| world.run_seed())).unwrap_or_else(|_| Err("panic".to_owned()));
    (result, std::mem::take(&mut world.users.borrow_mut().trace))
}

fn get_setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap_or_else(|_| panic!("{name} is not a number")))
}

#[test]
fn three_devices_keep_every_edit_and_converge() {
    let first_seed = get_setting("SYNC_FIRST_SEED", 0);
    let seeds = Mutex::new(first_seed..first_seed + get_setting("SYNC_SEED_COUNT", 300));
    let (event_counts, failures) = (Mutex::new(BTreeMap::<&str, u64>::new()), Mutex::new(BTreeMap::new()));
    let take_seed = || seeds.lock().next();
    let run_seeds = || {
        while let Some(seed) = take_seed() {
            let (result, trace) = run_seed(seed, true);
            trace.0.iter().for_each(|(name, _)| *event_counts.lock().entry(name).or_default() += 1);
            if let Err(violation) = result {
                println!("seed {seed}: {violation}");
                failures.lock().insert(seed, trace);
            }
        }
    };
    std::thread::scope(|scope| (0..get_setting("SYNC_THREAD_COUNT", 2)).for_each(|_| drop(scope.spawn(run_seeds))));
    println!("events: {:?}", event_counts.into_inner());
    let failures = failures.into_inner();
    if let Some((seed, trace)) = failures.iter().min_by_key(|(_, trace)| trace.0.len()) {
        trace.0.iter().for_each(|(_, line)| println!("{line}"));
        panic!("{} seeds failed; the trace above is the shortest, of seed {seed}", failures.len());
    }
}

#[test]
fn seeds_that_once_failed_pass() {
    for seed in [45991, 79817, 85829, 99604, 99678] {
        assert_eq!(run_seed(seed, false).0, Ok(()), "seed {seed}");
    }
    for seed in [7817, 16802, 22136, 30365, 37700, 69109, 70895, 89208] {
        assert_eq!(run_seed(seed, true).0, Ok(()), "seed {seed}");
    }
}

#[test]
fn seed_determines_the_events() {
    let list_events = |seed| run_seed(seed, true).1.0.into_iter().map(|(name, _)| name).collect::<Vec<_>>();
    (0..10).for_each(|seed| assert_eq!(list_events(seed), list_events(seed), "seed {seed}"));
}
