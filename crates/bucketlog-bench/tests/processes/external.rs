//! Runs on an existing network whose faults `--external-faults` lists.

use std::io::{BufRead, BufReader, Lines};
use std::process::{Child, ChildStderr, Stdio};

use bucketlog::cluster::{Cluster, ClusterOptions, Launcher};
use serde_json::{Value, json};

use crate::support::{EXECUTABLE, Fixture};

/// A generator that has saved its write, and waits for the file `faults_name`.
struct WaitingRun {
    child: Child,
    _stderr: Lines<BufReader<ChildStderr>>,
    faults_name: &'static str,
}

impl WaitingRun {
    fn start(fixture: &Fixture, faults_name: &'static str) -> Self {
        let files = format!("--trace trace.csv --external-faults {faults_name} --findings {faults_name}.jsonl");
        let mut command = fixture.build_command(&format!("run --network shared/network.json --timeout 5s {files}"));
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut stderr = BufReader::new(child.stderr.take().unwrap()).lines();
        assert!(stderr.any(|line| line.unwrap().contains("waiting for --external-faults")));
        Self { child, _stderr: stderr, faults_name }
    }

    fn finish(self, fixture: &Fixture, rows: &str) -> Value {
        fixture.write_file("faults.tmp", rows);
        std::fs::rename(fixture.get_path("faults.tmp"), fixture.get_path(self.faults_name)).unwrap();
        serde_json::from_slice(&self.child.wait_with_output().unwrap().stdout).unwrap()
    }
}

#[tokio::test]
async fn listed_fault_excuses_one_replica_and_never_a_lost_write() {
    let fixture = Fixture::new();
    let options = ClusterOptions { provider_count: 3, ledger_node_count: 1, ..ClusterOptions::default() };
    let mut cluster = Cluster::open_or_create(&fixture.get_path("shared"), &options).unwrap();
    cluster.set_launcher(Launcher { executable: Some(EXECUTABLE.into()), dies_with_parent: true, customize: None });
    cluster.start_all().await.unwrap();
    fixture.write_file("trace.csv", "0,append,0,0,100\n");
    let [listed, unlisted, stalled, lost] =
        ["listed", "unlisted", "stalled", "lost"].map(|name| WaitingRun::start(&fixture, name));
    let names = ["provider-0", "provider-1", "provider-2"];
    let rows = names.map(|name| format!("0,,kill,{}\n", cluster.get_node(name).unwrap().address));

    cluster.kill_node(names[0]).await.unwrap();
    let report = listed.finish(&fixture, &rows[0]);
    assert_eq!([&report["violation_count"], &report["skipped_replica_count"]], [0, 1], "{report}");
    assert_eq!(unlisted.finish(&fixture, "")["violations"]["counts"], json!({"unreadable_replica": 1}));
    let findings = std::fs::read_to_string(fixture.get_path("unlisted.jsonl")).unwrap();
    assert!(findings.contains("returns no log") && findings.contains(r#""status":"offline""#), "{findings}");

    // The last primary has the write, though the bucket has no quorum for a fresh read.
    cluster.kill_node(names[1]).await.unwrap();
    let report = stalled.finish(&fixture, "");
    assert_eq!(report["violations"]["counts"], json!({"unreadable_replica": 2, "stalled_bucket": 1}), "{report}");

    cluster.kill_node(names[2]).await.unwrap();
    let report = lost.finish(&fixture, &rows.concat());
    cluster.kill_all().await.unwrap();
    assert_eq!(report["violations"]["counts"]["lost_write"], 3, "{report}");
}
