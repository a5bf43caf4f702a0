//! Runs ranges of simulation seeds in parallel, traces one, or checks the model.

use std::num::NonZeroUsize;
use std::panic;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use bucketlog_sim::model::{EpochModel, RoundModel};
use bucketlog_sim::{
    Summary, run_collapse_seed, run_device_seed, run_migration_seed, run_seed, run_slow_link_seed, run_straggler_seed,
    with_real_stores,
};
use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Checks Bucketlog's protocol under simulated faults.
#[derive(Parser)]
enum Command {
    /// Runs a range of seeds, and prints each one that fails.
    Run {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1000)]
        seed_count: u64,
        /// The default is the number of cores.
        #[arg(long)]
        threads: Option<NonZeroUsize>,
        /// Stops after this many failures.
        #[arg(long, default_value_t = 10)]
        max_failures: u64,
        #[command(flatten)]
        scenario: Scenario,
    },
    /// Runs one seed, and prints every packet, fault and ledger record.
    Trace {
        seed: u64,
        #[command(flatten)]
        scenario: Scenario,
    },
    /// Explores every state of the model of the voting rules.
    Model {
        #[command(flatten)]
        model: RoundModel,
        /// The default is the number of cores.
        #[arg(long)]
        threads: Option<NonZeroUsize>,
    },
    /// Explores every state of the model of migration.
    #[group(skip)]
    EpochModel {
        #[command(flatten)]
        model: EpochModel,
        /// The default is the number of cores.
        #[arg(long)]
        threads: Option<NonZeroUsize>,
    },
}

fn main() -> ExitCode {
    let is_passed = match Command::parse() {
        Command::Run { first_seed, seed_count, threads, max_failures, scenario } => {
            let seeds = first_seed..first_seed.saturating_add(seed_count);
            run_seeds(scenario, seeds, get_thread_count(threads), max_failures)
        }
        Command::Trace { seed, scenario } => {
            // The shard and the client core log why they reject a message.
            tracing_subscriber::fmt().with_env_filter("debug").with_ansi(false).without_time().init();
            println!("{:?}", scenario.run_seed(seed, true));
            true
        }
        Command::Model { model, threads } => check_model(model, || model.check_states(get_thread_count(threads))),
        Command::EpochModel { model, threads } => check_model(model, || model.check_states(get_thread_count(threads))),
    };
    if is_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

#[derive(Clone, Copy, clap::Args)]
struct Scenario {
    /// Adds migrations and repairs.
    #[arg(long)]
    migrations: bool,
    /// Adds deletions and collapse entries.
    #[arg(long)]
    collapses: bool,
    /// Adds large blobs, limited bandwidth and partitions from the ledger alone.
    #[arg(long, conflicts_with = "collapses")]
    slow_links: bool,
    /// Delays one provider's packets, and adds buckets and bursts of requests.
    #[arg(long, conflicts_with_all = ["collapses", "slow_links", "devices"])]
    straggler: bool,
    /// Enroll and revoke devices of the owner, which write too
    #[arg(long)]
    devices: bool,
    /// Also runs the real store on simulated disks, and compares every read.
    #[arg(long)]
    real_stores: bool,
}

impl Scenario {
    fn run_seed(self, seed: u64, is_tracing: bool) -> Summary {
        match self {
            Self { real_stores: true, .. } => {
                with_real_stores(seed, || Self { real_stores: false, ..self }.run_seed(seed, is_tracing))
            }
            Self { straggler: true, migrations, .. } => run_straggler_seed(seed, migrations, is_tracing),
            Self { devices: true, migrations, .. } => run_device_seed(seed, migrations, is_tracing),
            Self { slow_links: true, migrations, .. } => run_slow_link_seed(seed, migrations, is_tracing),
            Self { collapses: true, migrations, .. } => run_collapse_seed(seed, migrations, is_tracing),
            Self { migrations: true, .. } => run_migration_seed(seed, is_tracing),
            Self { .. } => run_seed(seed, is_tracing),
        }
    }
}

fn get_thread_count(threads: Option<NonZeroUsize>) -> usize {
    threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get)
}

/// Returns true if all properties hold.
fn check_model(model: impl std::fmt::Debug, check_states: impl FnOnce() -> Result<usize, String>) -> bool {
    let start = Instant::now();
    let result = check_states();
    match &result {
        Ok(state_count) => println!("{model:?} passed: {state_count} states in {:.1?}", start.elapsed()),
        Err(violation) => println!("{model:?} failed: {violation}"),
    }
    result.is_ok()
}

/// Returns true if all seeds pass.
fn run_seeds(scenario: Scenario, seeds: std::ops::Range<u64>, thread_count: usize, max_failures: u64) -> bool {
    // Each failure is printed with its seed instead.
    panic::set_hook(Box::new(|_| ()));
    let start = Instant::now();
    let (seeds, total) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let (pass_count, failure_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let take_seed = || seeds.lock().ok()?.next().filter(|_| failure_count.load(Ordering::Relaxed) < max_failures);
    let run_worker = || {
        while let Some(seed) = take_seed() {
            match panic::catch_unwind(|| scenario.run_seed(seed, false)) {
                Ok(summary) => {
                    *total.lock().expect("no holder of the lock panics") += summary;
                    pass_count.fetch_add(1, Ordering::Relaxed);
                }
                Err(payload) => {
                    let message = payload.downcast_ref::<String>().map(String::as_str);
                    let message = message.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default();
                    println!("seed {seed} failed: {message}");
                    failure_count.fetch_add(1, Ordering::Relaxed);
                }
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_worker))));
    let (pass_count, failure_count) = (pass_count.into_inner(), failure_count.into_inner());
    println!("{pass_count} seeds passed and {failure_count} failed in {:.1?}", start.elapsed());
    println!("{:#?}", total.into_inner().expect("no holder of the lock panics"));
    failure_count == 0
}

#[test]
fn command_line_definition_is_consistent() {
    <Command as clap::CommandFactory>::command().debug_assert();
}
