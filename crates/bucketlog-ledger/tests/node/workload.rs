//! Continuous load on a cluster, and the check that no acknowledged record is lost.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_ledger::state::{FeedRecord, Outcome};
use bucketlog_proof::{DirectVerifier, ProviderId, Record};
use bucketlog_rpc::LedgerClient;
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::cluster::{Cluster, TIMEOUT, wait_until};
use crate::fixtures::Parties;

const WRITER_COUNT: u32 = 4;
const BUCKETS_PER_TRANSACTION: u32 = 8;

/// Creates buckets and decides rounds, and remembers each record that the ledger acknowledged.
pub struct Workload {
    acknowledged: Arc<Mutex<Vec<Record>>>,
    writers: JoinSet<()>,
}

impl Workload {
    pub fn start(cluster: &Cluster) -> Self {
        let acknowledged = Arc::<Mutex<Vec<Record>>>::default();
        let start_writer =
            |index| run_writer(cluster.client.clone(), cluster.parties.clone(), index << 24, acknowledged.clone());
        Self { writers: (0..WRITER_COUNT).map(start_writer).collect(), acknowledged }
    }

    pub fn count_records(&self) -> usize {
        self.acknowledged.lock().len()
    }

    /// Returns once transactions that began after this call have been acknowledged.
    pub async fn wait_for_progress(&self) {
        let expected_count = self.count_records() + (2 * WRITER_COUNT * BUCKETS_PER_TRANSACTION) as usize;
        wait_until("the workload progresses", async || (self.count_records() > expected_count).then_some(())).await;
    }

    /// Stops the load, and checks that each of the nodes holds the same history, with every acknowledged record.
    pub async fn check_nodes(mut self, cluster: &Cluster, indexes: &[usize]) {
        self.writers.abort_all();
        while let Some(result) = self.writers.join_next().await {
            assert!(result.unwrap_err().is_cancelled(), "a writer failed");
        }
        // A new bucket marks a point in the history that follows every acknowledged record.
        let parties = &cluster.parties;
        let marker_index = WRITER_COUNT << 24;
        cluster.client.submit(&parties.sign_creation(marker_index..marker_index + 1)).await.unwrap();
        let marker = cluster.client.get_bucket(parties.get_bucket_id(marker_index)).await.unwrap().unwrap();
        let mut histories = Vec::new();
        for &index in indexes {
            let client = cluster.connect_to_node(index);
            let mut history = Vec::new();
            for provider in &parties.providers {
                history.extend(read_feed(&client, provider.public_key(), marker.record_index).await);
            }
            let records: HashSet<&Record> = history.iter().map(|item| &item.record).collect();
            let lost_record = self.acknowledged.lock().iter().find(|record| !records.contains(record)).cloned();
            assert_eq!(lost_record, None, "node {index} lacks an acknowledged record");
            let proof = client.prove_record(marker.record_index / 2).await.unwrap().unwrap();
            proof.verify(&cluster.genesis, &DirectVerifier).unwrap();
            histories.push(history);
        }
        assert!(histories.windows(2).all(|pair| pair[0] == pair[1]), "the nodes' histories differ");
    }
}

async fn run_writer(client: LedgerClient, parties: Parties, first_index: u32, acknowledged: Arc<Mutex<Vec<Record>>>) {
    for index in (first_index..).step_by(BUCKETS_PER_TRANSACTION as usize) {
        let outcome = client.submit(&parties.sign_creation(index..index + BUCKETS_PER_TRANSACTION)).await.unwrap();
        let Outcome::Buckets(results) = outcome else { panic!("unexpected outcome {outcome:?}") };
        acknowledged.lock().extend(results.into_iter().map(|result| Record::Bucket(result.unwrap())));
        let value = parties.build_value(index, 1);
        let outcome = client.submit(&parties.sign_submissions(index, &[value])).await.unwrap();
        assert_eq!(outcome, Outcome::Decisions(vec![Some(value)]));
        acknowledged.lock().push(Record::Decision(value));
        let entry = client.get_bucket(value.bucket).await.unwrap();
        assert_eq!(entry.and_then(|entry| entry.decision), Some(value), "a read missed an acknowledged decision");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Returns the records of `provider`'s feed before `end_index`.
pub async fn read_feed(client: &LedgerClient, provider: ProviderId, end_index: u64) -> Vec<FeedRecord> {
    let (mut feed, mut records) = (client.follow(provider, 0), Vec::new());
    loop {
        let batch = tokio::time::timeout(TIMEOUT, feed.next()).await.unwrap().unwrap();
        records.extend(batch.records.into_iter().filter(|record| record.index < end_index));
        if batch.next_index >= end_index {
            return records;
        }
    }
}
