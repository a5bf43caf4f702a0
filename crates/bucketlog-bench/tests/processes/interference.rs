//! The loads that use a provider's protocols directly.

use crate::support::Fixture;

#[test]
fn devices_see_no_failure_beside_invalid_appends_or_paused_subscribers() {
    let fixture = Fixture::new();
    let load = "run --providers 3 --ledger-nodes 1 --buckets 50 --sessions 10 --session-length 2 --duration 2s";
    for interference in ["paused-subscribers --interference-connections 200", "invalid --interference-transport grpc"] {
        let report = fixture.run_bench(&format!("{load} --interference {interference}"));
        assert!(report["saved_count"].as_u64() > Some(0), "{report}");
        assert_eq!(report["devices"]["failed_device_count"], 0, "{report}");
        assert_eq!(report["interference"]["served_count"], 0, "{report}");
        assert_eq!(report["interference"]["refused_count"] != 0, interference.starts_with("invalid"), "{report}");
    }
}

#[test]
fn transport_comparison_completes_every_kind_of_request() {
    let fixture = Fixture::new();
    for transport in ["frames", "grpc"] {
        let arguments = format!("transport --ledger-nodes 1 --connections 30 --transport {transport}");
        let output = fixture.build_command(&arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(report["transport"], transport);
        assert!(report["append_cpu_us"].as_u64() > Some(0), "{report}");
    }
}
