//! The remaining fault actions and the scenarios.

use std::collections::BTreeMap;

use crate::support::{
    Fixture, get_count, list_role_rows, run_delayed_writes_with_faults, run_load_with_faults,
    run_logged_load_with_faults, run_with_faults,
};

#[test]
fn writes_are_saved_with_a_primary_down_through_a_ledger_election() {
    let report = run_with_faults("500,kill,provider-0 2000,kill,ledger-leader");
    assert!(report["ledger_decided_fraction"].as_f64().unwrap() > 0.0, "{report}");
    assert!(get_count(&report["affected"], "saved_count") > 0, "{report}");
}

#[test]
fn writes_are_saved_with_the_whole_ledger_down() {
    let report = run_delayed_writes_with_faults(2000, &list_role_rows(0, "kill", "ledger", ""));
    assert_eq!(report["saved_count"], 1500, "{report}");
}

#[test]
fn writes_are_saved_after_a_takeover_with_the_whole_ledger_down() {
    let outage = list_role_rows(0, "kill", "ledger", "");
    run_delayed_writes_with_faults(2000, &format!("{outage} 3500,pause,provider-0 4500,resume,provider-0"));
}

/// A round that got two proposals before the failure waits for the ledger. The other buckets must not.
#[test]
fn writes_are_saved_if_the_whole_ledger_fails_under_load_and_returns() {
    const RESTART_MS: u64 = 20_000;
    /// After this time without a feed message, a primary reserves each round before it proposes.
    const OUTAGE_DETECTION_MS: u64 = 450;
    let schedule =
        [(500, "kill"), (RESTART_MS, "start")].map(|(time_ms, action)| list_role_rows(time_ms, action, "ledger", ""));
    let fixture = Fixture::new();
    let (report, log) = run_logged_load_with_faults(&fixture, "--rate 300 --history history", &schedule.concat());
    // The load ends 15 s before the ledger starts.
    assert!(report["saved_p50_ms"].as_f64().unwrap() < 15_000.0, "most writes waited for the ledger: {report}");

    // The kill can be later than scheduled. This line follows the signals to all three nodes.
    let kill_text = log.lines().find_map(|line| line.strip_suffix(" s  ledger-0: Kill")).expect("no kill is logged");
    let kill_seconds: f64 = kill_text.split_whitespace().last().unwrap().parse().unwrap();
    let detection_us = (kill_seconds * 1e6) as u64 + OUTAGE_DETECTION_MS * 1000;
    // The history is in order of start time.
    let (mut first_waiting_start_us, mut late_write_count) = (BTreeMap::new(), 0);
    for line in std::fs::read_to_string(fixture.get_path("history")).unwrap().lines() {
        let write: serde_json::Value = serde_json::from_str(line).unwrap();
        let [bucket, start_us, end_us] = ["bucket", "start_us", "end_us"].map(|key| get_count(&write, key));
        if write["op"] == "append" && end_us >= RESTART_MS * 1000 {
            first_waiting_start_us.entry(bucket).or_insert(start_us);
        }
        late_write_count += usize::from(write["op"] == "append" && start_us > detection_us);
    }
    eprintln!("detection_us {detection_us}, first_waiting_start_us by bucket {first_waiting_start_us:?}");
    assert!(late_write_count > 0, "no write started after detection_us");
    assert!(
        first_waiting_start_us.values().all(|start_us| *start_us <= detection_us),
        "a bucket's first write that waited for the ledger started after detection_us"
    );
}

#[test]
fn writes_are_saved_through_two_way_and_one_way_partitions() {
    run_with_faults(
        "500,isolate,provider-0 1500,heal,provider-0 2000,isolate,provider-1,inbound 3000,heal,provider-1
         3500,isolate,provider-2,outbound 3500,isolate,ledger-leader,outbound",
    );
}

#[test]
fn provider_recovers_from_an_old_disk_behind_a_slow_link() {
    run_with_faults("500,delay,provider-0,20 1000,snapshot_disk,provider-0 3000,restore_disk,provider-0");
}

#[test]
fn delay_on_every_primary_delays_writes() {
    let report = run_with_faults(&list_role_rows(0, "delay", "provider", "50"));
    assert!(report["saved_p50_ms"].as_f64().unwrap() >= 100.0, "{report}");
}

#[test]
fn no_write_is_saved_while_two_primaries_are_isolated() {
    let fixture = Fixture::new();
    fixture.write_file("faults.csv", "0,isolate,provider-0\n0,isolate,provider-1\n");
    fixture.write_file("trace.csv", "2000000,append,0,0,10\n");
    let arguments = "run --providers 3 --ledger-nodes 1 --trace trace.csv --faults faults.csv --timeout 5s";
    let output = fixture.build_command(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!([get_count(&report, "saved_count"), get_count(&report, "unsaved_count")], [0, 1]);
}

/// The power loss discards whatever the providers wrote while their syncs failed.
#[test]
fn failed_sync_is_never_followed_by_an_acknowledgement() {
    let steps = [(1500, "fail_sync"), (2500, "power_loss"), (2600, "heal"), (2700, "start")];
    run_with_faults(&steps.map(|(time_ms, action)| list_role_rows(time_ms, action, "provider", "")).concat());
}

#[test]
fn deletions_survive_power_losses_and_a_wiped_disk() {
    let load = "--rate 200 --read-fraction 0.2 --blob-size 30000 --max-live-blobs 3";
    let schedule = "2000,power_loss,provider-0,torn 2300,start,provider-0 4000,wipe_disk,provider-0";
    run_load_with_faults(load, schedule);
}

#[test]
fn collapsed_logs_survive_a_power_loss_and_a_wiped_disk() {
    let fixture = Fixture::new();
    let rows = "7000,power_loss,provider-0,torn\n7300,start,provider-0\n9000,wipe_disk,provider-0";
    fixture.write_file("faults.csv", &format!("time_ms,action,target,argument\n{rows}"));
    let shape = "--providers 3 --ledger-nodes 1 --buckets 4 --provider-setting dispute_retention='5s'";
    let load = "--rate 200 --duration 12s --read-fraction 0.2 --max-live-blobs 3";
    let report = fixture.run_bench(&format!("run {shape} {load} --faults faults.csv"));
    assert_eq!([&report["unsaved_count"], &report["failed_read_count"]], [0, 0], "{report}");
    assert!(
        get_count(&report, "collapse_entry_count") > 0 && get_count(&report, "refused_replay_count") > 0,
        "{report}"
    );
}

#[test]
fn random_faults_cause_no_violation() {
    let load = "--rate 200 --read-fraction 0.2 --buckets 100 --window 2s --duration 20s";
    let report = Fixture::new().run_bench(&format!("run --providers 4 {load} --random-faults --seed 1"));
    assert_eq!(report["unsaved_count"], 0);
}

#[test]
fn scenario_handoff_passes() {
    let report = Fixture::new().run_bench("scenario handoff --scale 0.05");
    assert_eq!(report["saved_count"], 750 * 10);
    assert_eq!(report["handoff"]["faulty_boundary_count"], 5);
}

fn run_faulty_primary(behavior: &str) -> serde_json::Value {
    let report = Fixture::new().run_bench(&format!("scenario faulty-primary --scale 0.005 --behavior {behavior}"));
    assert_eq!(report["affected"]["saved_count"], 250 * 6);
    assert_eq!(report["false_evidence_count"], 0);
    assert_eq!(report["verified_evidence_file_count"], report["evidence_count"]);
    report
}

#[test]
fn scenario_faulty_primary_passes_with_equivocation() {
    let report = run_faulty_primary("equivocate");
    assert!(get_count(&report, "equivocated_bucket_count") > 0);
    assert_eq!([&report["evidence_count"], &report["slashed_provider_count"]], [1, 1]);
}

#[test]
fn scenario_faulty_primary_passes_with_a_slow_provider() {
    let report = run_faulty_primary("slow");
    assert_eq!([&report["equivocated_bucket_count"], &report["evidence_count"]], [0, 0]);
}

#[test]
fn scenario_faulty_primary_passes_with_a_withholding_provider() {
    let report = run_faulty_primary("withhold");
    assert_eq!([&report["equivocated_bucket_count"], &report["slashed_provider_count"]], [0, 0]);
    assert!(get_count(&report["abandoned_writes"], "lapsed_count") > 0, "{report}");
}

#[test]
fn schedule_13_primary_that_never_cosigns_and_stores_nothing_is_slashed_and_replaced() {
    let report =
        Fixture::new().run_bench("scenario faulty-primary --scale 0.002 --behavior skip-cosigning --fraction 1");
    assert_eq!(report["detection"]["slashed_credits"], "500");
}

#[test]
fn audits_across_a_restart_and_a_disk_loss_produce_no_evidence() {
    let fixture = Fixture::new();
    let list_rows = |index: u64| format!("{0},append,{1},0,3000\n{0},audit,{1},0,\n", index * 200_000, index % 4);
    fixture.write_file("trace.csv", &(0..30).map(list_rows).collect::<String>());
    fixture.write_file("faults.csv", "1000,kill,provider-0\n1500,start,provider-0\n4000,wipe_disk,provider-0\n");
    let report =
        fixture.run_bench("run --providers 3 --ledger-nodes 1 --trace trace.csv --faults faults.csv --history history");
    let history = std::fs::read_to_string(fixture.get_path("history")).unwrap();
    let is_passed_audit = |line: &&str| line.contains(r#""op":"audit""#) && line.contains(r#""result":"ok""#);
    assert_eq!(
        (history.lines().filter(is_passed_audit).count(), get_count(&report, "evidence_count")),
        (30, 0),
        "{history}"
    );
}

/// Runs one write at 1 s under a `schedule` beyond the fault model, and requires that the checker reports its loss.
fn expect_lost_write(schedule: &str) {
    let fixture = Fixture::new();
    fixture.write_file("faults.csv", &schedule.replace(' ', "\n"));
    fixture.write_file("trace.csv", "1000000,append,0,0,10\n");
    let arguments = "run --providers 3 --ledger-nodes 1 --trace trace.csv --faults faults.csv --timeout 5s";
    let output = fixture.build_command(arguments).output().unwrap();
    assert_eq!(output.status.code(), Some(3), "{}", String::from_utf8_lossy(&output.stderr));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["violations"]["counts"]["lost_write"], 3, "{report}");
}

#[test]
fn loss_of_all_three_disks_is_reported_as_a_violation() {
    expect_lost_write(&list_role_rows(4000, "wipe_disk", "provider", ""));
}

#[test]
fn skipped_sync_is_reported_as_a_violation() {
    expect_lost_write(
        &(list_role_rows(0, "skip_sync", "provider", "") + &list_role_rows(4000, "power_loss", "provider", "")),
    );
}

#[test]
fn writes_are_saved_after_every_primary_is_evicted() {
    let fixture = Fixture::new();
    let equivocations = (0..3).map(|index| {
        format!("{},equivocate,provider-{index}\n{},behave,provider-{index}\n", 4000 * index, 4000 * index + 3000)
    });
    let schedule = format!("{}14000,pause,provider-0\n17000,resume,provider-0\n", equivocations.collect::<String>());
    fixture.write_file("faults.csv", &schedule);
    let report = fixture
        .run_bench("run --providers 3 --ledger-nodes 1 --buckets 40 --rate 300 --duration 18s --faults faults.csv");
    assert_eq!([get_count(&report, "slashed_provider_count"), get_count(&report, "unsaved_count")], [3, 0], "{report}");
}
