//! The values behind `/health` and `/metrics`.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bucketlog_protocol::ShardStatistics;
use bucketlog_rpc::{Admission, Metrics, Monitor};
use parking_lot::Mutex;

use crate::peer::{describe_refused_links, describe_unreachability};
use crate::session::Session;
use crate::stall_detection::describe_stuck_buckets;

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// Counts since the start of the session.
#[derive(Default)]
pub(crate) struct Counters {
    pub steps: Counter,
    pub step_inputs: Counter,
    pub received_frames: Counter,
    pub received_bytes: Counter,
    pub dropped_messages: Counter,
    pub fetches: Counter,
    pub submissions: Counter,
    pub anchors: Counter,
    pub dispute_answers: Counter,
    pub reads: Counter,
    pub memory_reads: Counter,
    pub ledger_queries: Counter,
    pub repaired_entries: Counter,
    pub repaired_bytes: Counter,
}

pub(crate) struct ProviderMonitor {
    admission: Arc<Admission>,
    session: Mutex<Weak<Session>>,
}

impl ProviderMonitor {
    pub fn new(admission: Arc<Admission>) -> Self {
        Self { admission, session: Mutex::default() }
    }

    pub fn set_session(&self, session: &Arc<Session>) {
        *self.session.lock() = Arc::downgrade(session);
    }
}

impl Monitor for ProviderMonitor {
    fn is_ready(&self) -> bool {
        self.session.lock().upgrade().is_some_and(|session| session.is_ready())
    }

    fn get_degradation(&self) -> Option<String> {
        let session = self.session.lock().upgrade()?;
        let stuck_buckets = describe_stuck_buckets(&session.stuck_buckets.lock());
        let causes = [stuck_buckets, describe_unreachability(&session), describe_refused_links(&session)];
        causes.into_iter().flatten().reduce(|first, second| format!("{first}; {second}"))
    }

    fn get_admission(&self) -> Option<&Admission> {
        Some(&self.admission)
    }

    fn create_pages(self: Arc<Self>) -> axum::Router {
        crate::disks::create_page(move || self.session.lock().upgrade())
    }

    fn collect_metrics(&self, metrics: &mut Metrics) {
        let Some(session) = self.session.lock().upgrade() else { return };
        crate::ledger::collect_listing_metrics(&session, metrics);
        session.clients.admission.collect_metrics(metrics);
        let shards = session.shards.list_statistics();
        let sum = |get_value: fn(&ShardStatistics) -> u64| shards.iter().map(get_value).sum();
        let (audits, repair) = (&session.audits.counters, session.store.get_repair_progress());
        let (signature_count, batch_count) = session.shards.verifier.count_verifications();
        let (counters, store) = (&session.counters, session.store.get_statistics());
        crate::disks::add_metrics(&session.store, &store, metrics);
        for (name, help, value) in [
            ("proposed_rounds", "Own proposals that reached a checkpoint", sum(|shard| shard.proposed_round_count)),
            ("ledger_rounds", "Own proposals that the ledger decided", sum(|shard| shard.ledger_round_count)),
            ("committed_entries", "Entries added to logs", sum(|shard| shard.committed_entry_count)),
            ("refused_appends", "Appends that a shard refused", sum(|shard| shard.refused_append_count)),
            ("invalid_messages", "Invalid messages from peers", sum(|shard| shard.invalid_message_count)),
            ("signed_batches", "Batch signatures created", sum(|shard| shard.signed_batch_count)),
            ("steps", "Steps of all workers", counters.steps.get()),
            ("step_inputs", "Inputs of all steps", counters.step_inputs.get()),
            ("verified_signatures", "Signatures of writers and peers that were verified", signature_count),
            ("verified_batches", "Batches in which they were verified", batch_count),
            (
                "authenticated_entries",
                "Entries accepted on an authenticator",
                sum(|shard| shard.authenticated_entry_count),
            ),
            ("link_received_frames", "Frames received from peers", counters.received_frames.get()),
            ("link_received_bytes", "Bytes received from peers", counters.received_bytes.get()),
            ("link_dropped_messages", "Messages dropped at a full or closed link", counters.dropped_messages.get()),
            ("fetches", "Ranges fetched from peers", counters.fetches.get()),
            ("submissions", "Rounds submitted to the ledger", counters.submissions.get()),
            ("dispute_answers", "Answers to receipt disputes that were submitted", counters.dispute_answers.get()),
            ("anchors", "Anchors that the ledger confirmed", counters.anchors.get()),
            ("reads", "Read, proof and subscription responses", counters.reads.get()),
            ("memory_reads", "Those of them that needed no read thread", counters.memory_reads.get()),
            ("fresh_read_ledger_queries", "Fresh reads that asked the ledger", counters.ledger_queries.get()),
            ("repaired_entries", "Damaged entries replaced by a peer's copy", counters.repaired_entries.get()),
            ("repaired_bytes", "Length of the blobs that repairs have copied", counters.repaired_bytes.get()),
            ("audit_passed_samples", "Blobs for which a peer returned the expected hash", audits.passed_samples.get()),
            ("audit_failures", "Audits that a peer failed or did not answer", audits.failed_audits.get()),
            ("audit_escalations", "Failed audits that were taken to the ledger", audits.escalations.get()),
            ("answered_challenges", "Challenges answered on the ledger", audits.answered_challenges.get()),
            ("declared_losses", "Losses declared on the ledger", audits.declared_losses.get()),
            ("refused_fetches", "Fetches of old entries with no declared loss", audits.refused_fetches.get()),
            ("scrubbed_bytes", "Bytes that the scrub has read", audits.scrubbed_bytes.get()),
            ("damaged_entries", "Reads that found a damaged entry", store.damaged_entry_count),
            ("repaired_index_pages", "Index pages restored from parity", store.repaired_index_page_count),
            ("compacted_bytes", "Bytes that journal compaction wrote", store.compacted_bytes),
            ("journal_written_bytes", "Bytes ever appended to the journal", store.journal_bytes),
            ("journal_syncs", "Journal syncs", store.sync_count),
        ] {
            metrics.add_counter(name, help, value);
        }
        for (name, help, value) in [
            ("incarnation", "The provider's incarnation", session.identity.incarnation.into()),
            ("workers", "Threads that drive the shards", session.shards.get_worker_count() as u64),
            ("queued_entries", "Entries that wait to be saved", sum(|shard| shard.queued_entry_count as u64)),
            ("lagging_buckets", "Buckets that catch up or recover", sum(|shard| shard.lagging_bucket_count as u64)),
            (
                "stuck_buckets",
                "Buckets whose unfinished work makes no progress",
                session.stuck_buckets.lock().len() as u64,
            ),
            ("known_peers", "Other providers that have not departed", session.peers.count_known() as u64),
            ("connected_peers", "Peers with a link", session.peers.count_connected() as u64),
            (
                "ledger_feed_current",
                "1 if the ledger feed is live and has no backlog",
                session.feed.is_current().into(),
            ),
            ("buckets", "Stored buckets", store.bucket_count),
            ("pending_buckets", "Buckets with an unfinished round or catch-up", store.pending_bucket_count),
            ("entries", "Stored entries", store.entry_count),
            ("blob_bytes", "Total length of the blobs that are not deleted", store.live_blob_bytes),
            ("journal_bytes", "Size of the journal's files", store.journal_file_bytes),
            ("journal_unsynced_bytes", "Journal bytes that wait for a sync", store.unsynced_bytes),
            ("index_bytes", "Size of the index", store.index_bytes),
            ("index_runs", "Sorted runs of the index, each of which costs a lookup one probe", store.index_run_count),
            ("deferred_index_merges", "Merges of the index that wait for disk space", store.deferred_merge_count),
            ("damaged_ranges", "Parts of the disks whose repair is unfinished", repair.damaged_range_count),
            ("missing_bytes", "Length of the entries that wait for a peer's copy", repair.missing_bytes),
            ("unprotected_bytes", "Length of the part of the journal that has no footer", repair.unprotected_bytes),
            ("disk_available_bytes", "Free space of the data disks", store.available_bytes),
        ] {
            metrics.add_gauge(name, help, value);
        }
    }
}
