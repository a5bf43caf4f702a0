//! The progress checks, which apply once faults have stopped.

use bucketlog_proof::BucketId;
use bucketlog_proof::limits::RECEIPT_DEADLINE_MS;

use crate::client::{Operation, WriteOptions};
use crate::cluster::Cluster;

/// The time that each check allows.
pub const PROGRESS_TIMEOUT_US: u64 = RECEIPT_DEADLINE_MS * 1000;

impl Cluster {
    /// Requires that `buckets` finish all requests, honor all receipts, and serve new writes and reads.
    pub fn check_progress(&mut self, buckets: &[BucketId]) {
        self.clients.finish_subscriptions(buckets, &self.env);
        self.require("a request is unfinished", |cluster| cluster.find_unfinished_request(buckets));
        self.require("a receipt is not honored", |cluster| cluster.find_unbacked_receipt(buckets));
        for bucket in buckets {
            let entry = self.create_entry(*bucket);
            self.start_write(entry, WriteOptions::default());
        }
        self.require("a new write is not saved", |cluster| cluster.find_unfinished_request(buckets));
        for bucket in buckets {
            self.start_read(0, *bucket, true);
        }
        self.require("a new read is unanswered", |cluster| cluster.find_unfinished_request(buckets));
        let get_round = |bucket: &BucketId| (*bucket, self.env.checker.get_history(bucket).get_decided_round());
        let decided_rounds: Vec<_> = buckets.iter().map(get_round).collect();
        self.require("a primary does not catch up", |cluster| cluster.find_lagging_primary(&decided_rounds));
    }

    /// Requires that every provider drops all queues, pending state and timers. All must be honest and running.
    pub fn check_quiescence(&mut self) {
        self.require("a provider does not become idle", |cluster| {
            cluster.providers.iter().enumerate().find_map(|(index, provider)| {
                let shard = &provider.process.as_ref()?.shard;
                let disk = provider.disk.0.borrow();
                let pending = disk.current.buckets.values().find_map(|stored| stored.state.pending.as_ref());
                let statistics = shard.get_statistics();
                let work_count = statistics.queued_entry_count + statistics.lagging_bucket_count;
                (pending.is_some() || work_count > 0 || shard.get_deadline_us().is_some())
                    .then(|| format!("provider {index} has {statistics:?} and {pending:?}"))
            })
        });
    }

    /// Runs until `find_problem` returns `None`. Panics if it still returns one after the timeout.
    pub(crate) fn require(&mut self, description: &str, find_problem: impl Fn(&Self) -> Option<String>) {
        if !self.run_until(PROGRESS_TIMEOUT_US, |cluster| find_problem(cluster).is_none()) {
            self.env.trace_event(|| self.describe_disks());
            panic!("no progress: {description}: {}", find_problem(self).unwrap_or_default());
        }
    }

    fn find_unfinished_request(&self, buckets: &[BucketId]) -> Option<String> {
        let mut requests = self.clients.requests.iter().enumerate();
        let (index, request) =
            requests.find(|(_, request)| request.outcome.is_none() && buckets.contains(&request.bucket))?;
        let kind = if matches!(request.operation, Operation::Write(_)) { "write" } else { "read" };
        Some(format!("{kind} {index} of bucket {:.4}", request.bucket))
    }

    /// A receipt may lapse if its signer has lost disk state since, or if the policy, the horizon or a withdrawal forbids its entry.
    fn find_unbacked_receipt(&self, buckets: &[BucketId]) -> Option<String> {
        let topology = &self.env.topology;
        self.clients.requests.iter().filter(|request| buckets.contains(&request.bucket)).find_map(|request| {
            let Operation::Write(write) = &request.operation else { return None };
            let entry = &write.entry.entry;
            let (signer, ..) = write.receipts.iter().find(|(signer, incarnation, boot_id)| {
                let index = topology.get_provider_index(signer);
                let has_kept_disk = self.ledger.get_incarnation(signer) == *incarnation
                    && !self.env.checker.has_rolled_back(&(*signer, *incarnation));
                let process = self.providers[index].process.as_ref();
                self.is_honest(index) && process.is_some_and(|process| has_kept_disk || process.boot_id == *boot_id)
            })?;
            let history = self.env.checker.get_history(&request.bucket);
            (history.find_entry(entry).is_none()
                && !history.is_expired(&entry.header)
                && history.find_withdrawal(&entry.header).is_none()
                && (entry.header.writer == topology.owner_key.public_key()
                    || history.is_current_device(&entry.header.writer)))
            .then(|| format!("{signer:.4} acknowledged {:?}", entry.header.id()))
        })
    }

    fn find_lagging_primary(&self, decided_rounds: &[(BucketId, u64)]) -> Option<String> {
        decided_rounds.iter().find_map(|(bucket, expected)| {
            self.env.checker.list_members(bucket).into_iter().find_map(|index| {
                let provider = &self.providers[index];
                let actual = provider.disk.0.borrow().durable.get_round(bucket);
                (self.is_honest(index) && provider.process.is_some() && actual < *expected)
                    .then(|| format!("provider {index} has round {actual} of {bucket:.4}, expected {expected}"))
            })
        })
    }

    fn describe_disks(&self) -> String {
        let mut description = String::new();
        for (index, provider) in self.providers.iter().enumerate() {
            let image = &provider.disk.0.borrow().current;
            let id = self.env.topology.get_provider_id(index);
            description += &format!("\nprovider {index} {id:.4}#{}", image.incarnation);
            for (bucket, stored) in &image.buckets {
                let state = &stored.state;
                let (incarnation, round, pending) = (state.info.incarnation, state.checkpoint.round, &state.pending);
                let (epoch, role) = (state.info.record.epoch, &state.info.role);
                description +=
                    &format!("\n  {bucket:.4}#{incarnation} epoch {epoch} round {round}: {role:?} {pending:?}");
            }
        }
        description
    }
}
