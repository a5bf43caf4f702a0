//! Runs the executable in a temporary directory.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Output};

use parking_lot::{Condvar, Mutex};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_bucketlog-bench");
const CPUS_PER_TEST: usize = 4;

static RUNNING_COUNT: Mutex<usize> = Mutex::new(0);
static TEST_ENDED: Condvar = Condvar::new();

/// A test's directory. Creating one waits while the other tests' clusters occupy the machine.
pub struct Fixture {
    directory: TempDir,
}

impl Fixture {
    pub fn new() -> Self {
        let max_count = (std::thread::available_parallelism().unwrap().get() / CPUS_PER_TEST).max(2);
        let mut running_count = RUNNING_COUNT.lock();
        TEST_ENDED.wait_while(&mut running_count, |count| *count >= max_count);
        *running_count += 1;
        Self { directory: tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap() }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, text: &str) {
        fs::write(self.get_path(name), text).unwrap();
    }

    /// `arguments` are separated by spaces, and their paths are relative to the test's directory.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.current_dir(self.directory.path()).env_remove("BUCKETLOG_NETWORK");
        command.args(arguments.split_whitespace()).args(["--json", "--dir", "clusters"]);
        command.args(["--generator-threads", "2", "--provider-setting", "threads=1"]);
        command
    }

    /// Returns the report of a run that must succeed.
    pub fn run_bench(&self, arguments: &str) -> Value {
        parse_report(&self.build_command(arguments).output().unwrap())
    }

    pub fn count_cluster_directories(&self) -> usize {
        fs::read_dir(self.get_path("clusters")).map_or(0, Iterator::count)
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        *RUNNING_COUNT.lock() -= 1;
        TEST_ENDED.notify_one();
    }
}

pub fn parse_report(output: &Output) -> Value {
    // The harness shows this if any later assertion fails. It holds the errors that the report only counts.
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{}", output.status);
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["violation_count"], 0);
    assert!(get_count(&report, "saved_count") > 0, "{report}");
    report
}

pub fn get_count(report: &Value, key: &str) -> u64 {
    report[key].as_u64().unwrap_or_else(|| panic!("{key} is not a count in {report}"))
}

/// Runs writes and reads on 3 providers and 3 ledger nodes for 5 s, with the fault rows of `schedule`, which are
/// separated by whitespace. Requires that every operation completes and every bucket is read back.
pub fn run_with_faults(schedule: &str) -> Value {
    run_load_with_faults("--rate 300 --read-fraction 0.2", schedule)
}

/// Waives disk consent only if `schedule` makes a provider lose data. An intact disk must never need it.
pub fn build_consent_setting(schedule: &str) -> String {
    let actions = ["wipe_disk", "restore_disk", "flip_bits", "skip_sync"];
    let has_disk_loss = actions.iter().any(|action| schedule.contains(&format!("{action},provider")));
    format!("--provider-setting accept_any_disk={has_disk_loss}")
}

pub fn run_load_with_faults(load: &str, schedule: &str) -> Value {
    run_logged_load_with_faults(&Fixture::new(), load, schedule).0
}

/// Like `run_load_with_faults`, but also returns the standard error, which has the time of each fault.
pub fn run_logged_load_with_faults(fixture: &Fixture, load: &str, schedule: &str) -> (Value, String) {
    run_checked_load(fixture, &format!("--buckets 40 --duration 5s {load}"), schedule)
}

/// Like `run_load_with_faults("--rate 300", schedule)`, but the load starts at `start_ms` of `schedule`.
pub fn run_delayed_writes_with_faults(start_ms: u64, schedule: &str) -> Value {
    let (fixture, mut random) = (Fixture::new(), StdRng::seed_from_u64(0));
    let mut times_us = Vec::from_iter((0..1500).map(|_| start_ms * 1000 + random.random_range(0..5_000_000)));
    times_us.sort_unstable();
    let format_row = |time_us| {
        let (bucket, device) = (random.random_range(0..40), random.random_range(0..2));
        format!("{time_us},append,{bucket},{device},{}\n", random.random_range(6.0..12.0f64).exp2() as u32)
    };
    fixture.write_file("trace.csv", &String::from_iter(times_us.into_iter().map(format_row)));
    run_checked_load(&fixture, "--trace trace.csv", schedule).0
}

fn run_checked_load(fixture: &Fixture, load: &str, schedule: &str) -> (Value, String) {
    let rows: Vec<&str> = schedule.split_whitespace().collect();
    fixture.write_file("faults.csv", &format!("time_ms,action,target,argument\n{}", rows.join("\n")));
    let shape = "--providers 3 --ledger-nodes 3 --window 2s";
    let setting = build_consent_setting(schedule);
    let output = fixture.build_command(&format!("run {shape} {load} {setting} --faults faults.csv")).output().unwrap();
    let report = parse_report(&output);
    assert_eq!([&report["unsaved_count"], &report["failed_read_count"]], [0, 0], "{report}");
    assert_eq!(report["read_back_bucket_count"], report["checked_bucket_count"]);
    assert!(get_count(&report, "checked_statement_count") > 0, "{report}");
    (report, String::from_utf8_lossy(&output.stderr).into_owned())
}

/// Returns a row that applies `action` at `time_ms` for each of the 3 nodes of `role`.
pub fn list_role_rows(time_ms: u64, action: &str, role: &str, argument: &str) -> String {
    (0..3).map(|index| format!("{time_ms},{action},{role}-{index},{argument} ")).collect()
}
