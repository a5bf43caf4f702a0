//! Options, files, output and cleanup.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::{Duration, Instant};

use bucketlog::cluster::{Cluster, ClusterOptions, Launcher};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

use crate::support::{EXECUTABLE, Fixture, get_count, parse_report};

const SMALL_CLUSTER: &str = "run --providers 4 --ledger-nodes 1";

fn read_history(fixture: &Fixture) -> Vec<Value> {
    let text = fs::read_to_string(fixture.get_path("history.jsonl")).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn generated_load_reports_every_key_and_removes_its_cluster() {
    let fixture = Fixture::new();
    let load = "--rate 300 --duration 2s --warm-up 1s --zipf 0.99 --read-fraction 0.3 --blob-size 0..20000";
    let report = fixture.run_bench(&format!("run --buckets 50 {load} --uncached-fraction 0.2 --history history.jsonl"));
    let latency_keys = ["saved_count", "saved_p50_ms", "saved_p99_ms", "saved_max_ms", "receipt_p99_ms", "read_p99_ms"];
    let other_keys = ["provider_rss_bytes", "uncached_verification_count", "read_back_bucket_count"];
    for key in latency_keys.iter().chain(&other_keys) {
        assert!(report[key].as_f64().unwrap() > 0.0, "{key} in {report}");
    }
    for key in ["saved_per_second", "server_cpu_us_per_write", "payload_bytes_per_second", "ledger_bytes_per_second"] {
        assert!(report[key].is_number(), "{key} in {report}");
    }
    assert!(report["ledger_decided_fraction"].is_number());
    assert!(latency_keys.iter().all(|key| report["affected"][key].as_f64() == Some(0.0)), "{report}");
    assert_eq!([&report["unsaved_count"], &report["evidence_count"], &report["false_evidence_count"]], [0, 0, 0]);

    let history = read_history(&fixture);
    let is_measured_write = |line: &&Value| line["op"] == "append" && get_count(line, "start_us") >= 1_000_000;
    assert_eq!(report["saved_count"], history.iter().filter(is_measured_write).count());
    assert_eq!(fixture.count_cluster_directories(), 0);
}

#[test]
fn trace_is_replayed_on_the_given_placement() {
    let fixture = Fixture::new();
    let trace = "\u{feff}Time_us, op, bucket, device, size\r\n\r\n300000,append,7000,1,262144\r\n\
                 200000,APPEND,5,0,0\r\n400000,read_latest,9,0,\r\n500000,read_random,5,3,\r\n600000,read_fresh,5,0,\r\n";
    fixture.write_file("trace.csv", trace);
    fixture.write_file("placement.csv", "bucket,providers\n5,0;1;2\n7000,1;2;3\n9,0;1;2\n");
    fixture.write_file("faults.csv", "time_ms,action,target,argument\n0,clock_offset,provider-3,1\n");
    let files = "--trace trace.csv --placement placement.csv --faults faults.csv --history history.jsonl";
    let report = fixture.run_bench(&format!("{SMALL_CLUSTER} {files}"));
    assert_eq!([&report["bucket_count"], &report["saved_count"], &report["read_count"]], [3, 2, 3]);
    assert_eq!(report["affected"]["saved_count"], 1);

    let history = read_history(&fixture);
    assert_eq!(history.iter().map(|line| get_count(line, "bucket")).collect::<Vec<_>>(), [5, 7000, 9, 5, 5]);
    assert_eq!([&history[0]["result"], &history[2]["result"]], ["ok", "empty"]);
    assert_eq!(history[0]["blob_hash"], blake3::hash(b"").to_string());
    assert_eq!(
        ["device", "start_us", "sequence", "epoch", "size"].map(|key| get_count(&history[1], key)),
        [1, 300_000, 0, 0, 1]
    );
    assert!(get_count(&history[1], "end_us") > 300_000 && history[1]["root"].as_str().unwrap().len() == 64);
}

#[test]
fn invalid_input_exits_with_a_usage_error_before_any_node_starts() {
    let fixture = Fixture::new();
    fixture.write_file("trace.csv", "time_us,op,bucket,device,size\n1,append,1,0,5\n\n2,erase,1,0,\n");
    fixture.write_file("placement.csv", "bucket,providers\n1,0;1;6\n");
    for (arguments, expected) in [
        ("run --trace trace.csv", "line 4: unknown op"),
        ("run --placement placement.csv", "line 2: provider 6 does not exist"),
        ("run --faults missing.csv", "cannot read \"missing.csv\""),
        ("run --blob-size 9..1", "expected MIN <= MAX"),
        ("run --rate 5 --concurrency 5", "cannot be used with"),
        ("scenario relocation", "invalid value"),
    ] {
        let output = fixture.build_command(arguments).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && message.contains(expected), "{arguments}: {message}");
    }
    assert!(!fixture.get_path("clusters").exists());
}

#[test]
fn disk_limit_ends_the_load() {
    let report = Fixture::new().run_bench(&format!(
        "{SMALL_CLUSTER} --buckets 20 --concurrency 8 --blob-size 262144 --duration 1h --max-disk 400MB"
    ));
    assert_eq!(report["is_disk_limit_reached"], true);
}

#[test]
fn no_node_outlives_a_signal() {
    for (signal, expected_directory_count) in [(Signal::SIGINT, 0), (Signal::SIGTERM, 0), (Signal::SIGKILL, 1)] {
        let fixture = Fixture::new();
        let mut command = fixture.build_command(&format!("{SMALL_CLUSTER} --buckets 5 --rate 10 --duration 1h"));
        let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("saved/s")));
        let directory = fs::read_dir(fixture.get_path("clusters")).unwrap().next().unwrap().unwrap().path();
        let cluster = Cluster::open(&directory).unwrap();
        let get_pid = |node: &bucketlog::cluster::Node| cluster.get_pid(&node.name).unwrap().unwrap() as i32;
        let nodes: Vec<_> =
            cluster.nodes().iter().map(|node| procfs::process::Process::new(get_pid(node)).unwrap()).collect();

        kill(Pid::from_raw(child.id() as i32), signal).unwrap();
        assert!(!child.wait().unwrap().success());
        let deadline = Instant::now() + Duration::from_secs(60);
        while nodes.iter().any(procfs::process::Process::is_alive) {
            assert!(Instant::now() < deadline, "a node still runs after {signal}");
            std::thread::sleep(Duration::from_millis(20));
        }
        assert_eq!(fixture.count_cluster_directories(), expected_directory_count, "{signal}");
    }
}

#[tokio::test]
async fn two_generators_share_one_network() {
    let fixture = Fixture::new();
    let options = ClusterOptions { provider_count: 3, ledger_node_count: 1, ..ClusterOptions::default() };
    let mut cluster = Cluster::open_or_create(&fixture.get_path("shared"), &options).unwrap();
    cluster.set_launcher(Launcher { executable: Some(EXECUTABLE.into()), dies_with_parent: true, customize: None });
    cluster.start_all().await.unwrap();
    let rows: String = (0..20).map(|bucket| format!("{bucket}000,append,{bucket},0,100\n")).collect();
    fixture.write_file("trace.csv", &rows);
    let children = [(0, 12), (12, 8)].map(|(first, count)| {
        let arguments =
            format!("run --network shared/network.json --trace trace.csv --first-bucket {first} --buckets {count}");
        fixture.build_command(&arguments).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    });
    let outputs = children.map(|child| child.wait_with_output().unwrap());
    cluster.kill_all().await.unwrap();
    assert_eq!(outputs.map(|output| get_count(&parse_report(&output), "saved_count")), [12, 8]);
}

#[test]
fn read_benchmark_reports_every_phase_and_removes_its_cluster() {
    let fixture = Fixture::new();
    let output = fixture.build_command("reads --scale 0.01 --ledger-nodes 1").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let phases: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(phases.len(), 14);
    assert!(phases[0]["small_write_p99_ms"].as_f64() > Some(0.0));
    assert!(phases[1..].iter().all(|phase| phase["entries_per_second"].as_f64() > Some(0.0)), "{phases:?}");
    assert_eq!(fixture.count_cluster_directories(), 0);
}
