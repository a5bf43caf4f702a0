//! Public failures of other systems, replayed against this one. Each comment names the report.

use crate::support::{Fixture, get_count, list_role_rows, run_load_with_faults, run_with_faults};

fn cut_all_power(argument: &str) -> u64 {
    let mut schedule = String::new();
    for time_ms in [1000, 3500] {
        for (action, time_ms, argument) in [("power_loss", time_ms, argument), ("start", time_ms + 100, "")] {
            schedule.extend(["provider", "ledger"].map(|role| list_role_rows(time_ms, action, role, argument)));
        }
    }
    // In a closed loop, writes are saved right up to each power loss.
    get_count(&run_load_with_faults("--concurrency 32 --blob-size 64..1024", &schedule), "discarded_bytes")
}

/// nats-server 7564: acknowledged writes were not synced.
#[test]
fn power_loss_on_all_nodes_loses_no_saved_write() {
    assert!(cut_all_power("") > 0);
}

#[test]
fn torn_writes_on_all_nodes_lose_no_saved_write() {
    assert!(cut_all_power("torn") > 0);
}

/// nats-server 7567: one power failure and some pauses split the history.
#[test]
fn follower_that_lost_power_does_not_fork_with_the_lagging_primary() {
    run_with_faults(
        "500,pause,provider-2 2000,power_loss,provider-1 2000,pause,provider-0
         2100,start,provider-1 2100,resume,provider-2 4500,resume,provider-0",
    );
}

/// nats-server 7549: bit errors on a minority lost records.
#[test]
fn provider_with_flipped_bits_repairs_itself_from_peers() {
    run_with_faults("2500,flip_bits,provider-1,4");
}

/// nats-server 7556: a corrupt snapshot got a stream deleted.
#[test]
fn damage_to_every_file_of_a_provider_deletes_no_bucket() {
    run_with_faults("2500,flip_bits,provider-1,200");
}

#[test]
fn damage_to_every_file_of_a_ledger_node_deletes_no_bucket() {
    run_with_faults("500,kill,provider-0 2500,flip_bits,ledger-leader,200");
}

/// Venafi's transparency log forked after a restore from backup. etesync server 48: a rollback had no remedy.
#[test]
fn provider_with_an_old_disk_catches_up_before_it_signs() {
    run_with_faults("1000,snapshot_disk,provider-0 3000,restore_disk,provider-0");
}

#[test]
fn ledger_node_with_an_old_disk_catches_up_before_it_votes() {
    run_with_faults("500,kill,provider-0 1000,snapshot_disk,ledger-leader 3000,restore_disk,ledger-leader");
}

/// joplin 661: an empty target wiped local notes.
#[test]
fn empty_provider_is_not_taken_for_empty_buckets() {
    run_with_faults("2000,wipe_disk,provider-2");
}

#[test]
fn empty_ledger_node_is_not_taken_for_an_empty_ledger() {
    run_with_faults("500,kill,provider-0 2000,wipe_disk,ledger-leader");
}

/// The Yeti 2022 log signed one flipped bit and could not recover.
#[test]
fn followers_refuse_a_blob_with_a_flipped_bit() {
    run_with_faults("500,corrupt,provider-0");
}

/// The Mammoth 2024h1 log broke receipts on a full disk.
#[test]
fn one_full_disk_stops_no_write() {
    run_with_faults("1000,fill_disk,provider-0");
}

#[test]
fn providers_with_full_disks_recover_without_a_restart_when_space_returns() {
    let schedule = list_role_rows(1000, "fill_disk", "provider", "") + &list_role_rows(4000, "heal", "provider", "");
    assert_eq!(run_with_faults(&schedule)["lapsed_receipt_count"], 0);
}

/// The Aviator log's backlog passed its merge deadline.
#[test]
fn overload_lapses_no_receipt() {
    // The nodes share one CPU, which saves far fewer writes per second than are offered.
    let own_cpus = nix::sched::sched_getaffinity(nix::unistd::Pid::from_raw(0)).unwrap();
    let cpu = (0..).find(|cpu| own_cpus.is_set(*cpu).unwrap()).unwrap();
    let shape = format!("--providers 3 --ledger-nodes 3 --buckets 2000 --server-cpus {cpu}");
    let report =
        Fixture::new().run_bench(&format!("run {shape} --rate 15000 --duration 3s --blob-size 64..256 --overload"));
    assert_eq!(report["lapsed_receipt_count"], 0);
    assert!(get_count(&report, "receipt_count") > 0);
}

/// joplin 5738: a wrong clock made thousands of conflicts.
#[test]
fn clocks_that_are_an_hour_off_change_no_order() {
    let report = run_with_faults(
        "500,clock_offset,provider-0,3600000 500,clock_offset,provider-1,-3600000
         1000,clock_offset,ledger-leader,3600000 3000,clock_offset,ledger-leader,0",
    );
    assert_eq!(report["false_evidence_count"], 0);
}
