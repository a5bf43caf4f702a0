//! Migrations under load and faults. They overlap in time, so that each fault finds one at every step.

use serde_json::Value;

use crate::support::{Fixture, build_consent_setting, get_count};

const BUCKET_COUNT: u64 = 150;

/// The steps of an old primary and of a new one.
const STEPS: [(u8, &str); 11] = [
    (0, "ready"),
    (3, "fetch"),
    (0, "seal_proposal"),
    (3, "ready"),
    (0, "seal_cosignature"),
    (3, "seal_checkpoint"),
    (0, "seal_checkpoint"),
    (3, "first_cosignature"),
    (0, "activation"),
    (3, "activation"),
    (0, "release"),
];

/// Moves each bucket from providers 0, 1 and 2 to `destination`, one every 20 ms from 500 ms on, under `schedule`.
fn run_migrations(destination: &str, schedule: &str) -> Value {
    run_spaced_migrations(20_000, destination, schedule)
}

fn run_spaced_migrations(interval_us: u64, destination: &str, schedule: &str) -> Value {
    let fixture = Fixture::new();
    let mut trace = String::new();
    for bucket in 0..BUCKET_COUNT {
        let request_us = 500_000 + interval_us * bucket;
        trace += &format!("{request_us},migrate,{bucket},9,0,{destination}\n");
        for (index, offset_ms) in [-400, 5, 15, 30, 60, 120, 1_000].into_iter().enumerate() {
            let (time_us, device) = (request_us.saturating_add_signed(1000 * offset_ms), index % 3);
            trace += &format!("{time_us},append,{bucket},{device},500,\n");
            trace += &format!("{},{},{bucket},3,,\n", time_us + 4_000, ["read_fresh", "read_latest"][index % 2]);
        }
    }
    fixture.write_file("trace.csv", &trace);
    fixture
        .write_file("placement.csv", &(0..BUCKET_COUNT).map(|bucket| format!("{bucket},0;1;2\n")).collect::<String>());
    fixture.write_file("faults.csv", &schedule.split_whitespace().collect::<Vec<_>>().join("\n"));
    let files = "--trace trace.csv --placement placement.csv --faults faults.csv";
    let report = fixture.run_bench(&format!("run --ledger-nodes 3 {files} {}", build_consent_setting(schedule)));
    assert_eq!([&report["unsaved_count"], &report["failed_read_count"]], [0, 0], "{report}");
    assert_eq!(report["read_back_bucket_count"], BUCKET_COUNT);
    report["migration"].clone()
}

#[track_caller]
fn assert_all_complete(destination: &str, schedule: &str) {
    let report = run_migrations(destination, schedule);
    assert_eq!(report["completed_count"], BUCKET_COUNT, "{report}");
}

/// Stops a provider exactly at each of `STEPS` in turn, and applies `actions`, each that many milliseconds later.
fn run_at_each_step(actions: &[(u64, &str)]) {
    let mut schedule = String::new();
    for ((provider, step), time_ms) in STEPS.into_iter().zip((600..).step_by(1_100)) {
        schedule += &format!("{time_ms},pause_at,provider-{provider},{step} ");
        for (delay_ms, action) in actions {
            schedule += &format!("{},{action},provider-{provider} ", time_ms + delay_ms);
        }
    }
    let report = run_spaced_migrations(120_000, "3;4;5", &schedule);
    assert_eq!(report["completed_count"], BUCKET_COUNT, "{report}");
}

#[test]
fn migrations_complete_when_a_provider_is_killed_at_each_step() {
    run_at_each_step(&[(0, "power_loss"), (600, "start")]);
}

#[test]
fn migrations_complete_when_a_provider_is_paused_at_each_step() {
    run_at_each_step(&[(900, "resume")]);
}

#[test]
fn migrations_complete_when_a_provider_is_partitioned_at_each_step() {
    run_at_each_step(&[(0, "isolate"), (0, "resume"), (900, "heal")]);
}

#[test]
fn source_that_serves_wrong_bytes_does_not_stop_a_migration() {
    assert_all_complete("3;4;5", "0,corrupt_copies,provider-0");
}

#[test]
fn scenario_migration_passes() {
    let report = Fixture::new().run_bench("scenario migration --scale 0.004");
    assert_eq!([&report["migration"]["completed_count"], &report["unsaved_count"]], [1, 0]);
    assert!(get_count(&report["migration"], "moved_entry_count") > 20_000, "{report}");
}

#[test]
fn migrations_complete_when_a_source_a_destination_and_the_ledger_leader_are_killed() {
    assert_all_complete(
        "3;4;5",
        "1000,kill,provider-0 1800,start,provider-0 1500,kill,provider-3 2500,start,provider-3 3000,kill,ledger-leader",
    );
}

#[test]
fn migrations_complete_when_each_party_is_paused() {
    assert_all_complete(
        "2;3;4",
        "800,pause,provider-2 1500,resume,provider-2 1800,pause,provider-0 1800,pause,provider-3
         2600,resume,provider-0 2600,resume,provider-3 3000,pause,ledger-leader 4000,resume,ledger-leader",
    );
}

#[test]
fn migrations_complete_when_each_party_is_partitioned() {
    assert_all_complete(
        "3;4;5",
        "800,isolate,provider-1,outbound 1800,heal,provider-1 1400,isolate,provider-4,inbound 2400,heal,provider-4
         2800,isolate,ledger-leader 3800,heal,ledger-leader",
    );
}

#[test]
fn old_primary_that_withholds_its_votes_cannot_hold_a_bucket() {
    assert_all_complete("3;4;5", "0,withhold,provider-0");
}

#[test]
fn source_that_corrupts_blobs_does_not_stop_a_migration() {
    assert_all_complete("3;4;5", "0,corrupt,provider-0");
}

#[test]
fn full_destination_aborts_the_migration_while_writes_continue() {
    let report = run_migrations("3;4;5", "0,fill_disk,provider-3");
    assert_eq!(report["aborted_count"], BUCKET_COUNT, "{report}");
}

#[test]
fn destinations_that_vanish_at_the_cutover_leave_one_active_set() {
    let report = run_migrations(
        "3;4;5",
        "1500,pause,provider-3 1500,pause,provider-4 7000,resume,provider-3 7000,resume,provider-4",
    );
    assert_eq!(report["unfinished_count"], 0, "{report}");
}

#[test]
fn migrations_under_random_faults_cause_no_violation() {
    let load = "--rate 200 --read-fraction 0.2 --buckets 50 --window 2s --duration 15s --migrations 150";
    let report =
        Fixture::new().run_bench(&format!("run --providers 5 --ledger-nodes 3 {load} --random-faults --seed 2"));
    assert_eq!([&report["unsaved_count"], &report["failed_read_count"]], [0, 0], "{report}");
    assert!(get_count(&report["migration"], "completed_count") > 0, "{report}");
}

#[test]
fn scenario_manager_passes() {
    let manager =
        Fixture::new().run_bench("scenario manager --scale 0.001 --providers 8 --ledger-nodes 3")["manager"].take();
    assert_eq!([&manager["moved_count"], &manager["renewal"]["renewed_count"]], [30, 3_008]);
}

#[test]
fn default_rebalancing_leaves_an_evasive_provider() {
    let report = Fixture::new()
        .run_bench("scenario faulty-primary --behavior evasive --scale 0.004 --fraction 0.2 --ledger-nodes 3");
    assert_eq!(report["avoided_providers"], serde_json::json!(["provider-0"]));
    assert!(get_count(&report["manager"]["evasion"], "evidence_file_count") > 0, "{report}");
}
