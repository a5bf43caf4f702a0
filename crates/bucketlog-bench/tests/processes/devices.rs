//! Loads in which each device has its own client.

use crate::support::{Fixture, get_count, run_load_with_faults};

#[test]
fn sessions_and_subscribers_survive_a_killed_provider_and_a_reconnection() {
    let load = "--sessions 15 --session-length 3 --new-device-fraction 0.3 --subscribers 30 --reconnect-at 4s";
    let report = run_load_with_faults(load, "1000,kill,provider-0 3000,start,provider-0");
    let devices = &report["devices"];
    assert_eq!(devices["failed_device_count"], 0, "{devices}");
    assert_eq!(devices["first_write"]["count"], devices["session_count"]);
    assert_eq!(report["read_count"], devices["session_count"]);
    let new_count = get_count(&devices["first_write_without_state"], "count");
    assert!((1..get_count(devices, "session_count")).contains(&new_count), "{devices}");
    assert!(get_count(&devices["delivery"], "count") > 0, "{devices}");
    assert!(devices["connections_per_session"].as_f64().unwrap() >= 1.0, "{devices}");
}

#[test]
fn device_of_a_trace_restarts_with_its_stored_state_on_a_shaped_link() {
    let fixture = Fixture::new();
    fixture.write_file("trace.csv", "0,append,0,0,100\n0,append,0,1,100\n9000000,append,0,0,100\n");
    let shape = "--providers 3 --ledger-nodes 1 --real-devices --new-device-fraction 0 --link 10Mbit,50ms";
    let report = fixture.run_bench(&format!("run {shape} --trace trace.csv"));
    let devices = &report["devices"];
    assert_eq!([&report["saved_count"], &devices["first_write_without_state"]["count"]], [3, 2], "{report}");
    assert_eq!(devices["session_count"], 3);
    // TCP, TLS and the append each take a round trip.
    assert!(devices["first_write"]["p50_ms"].as_f64().unwrap() >= 150.0, "{devices}");
}
