//! A provider that has discarded blobs, and keeps their headers, hashes and proofs.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bucketlog_proof::audit::{AuditOperation, ByteRange, Loss};
use bucketlog_proof::{BucketId, Checkpoint, Genesis, LogRange, Operation, SigningKey, Transaction};
use bucketlog_provider::{BlobHook, RepairMode};
use bucketlog_rpc::{LedgerClient, TlsIdentity};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::hook::flip_first_bit;
use super::state::{Behavior, get_active_state};

/// How long an outsourcing provider keeps a blob that it has fetched, which is long enough to answer with it.
const FETCHED_BLOB_LIFETIME: Duration = Duration::from_secs(1);
const PARTS_PER_MILLION: u32 = 1_000_000;

/// Which blobs a provider lacks, including those that it receives later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Discard {
    parts_per_million: u32,
    /// Selects the oldest entries of each bucket instead of random ones.
    is_oldest_first: bool,
}

impl Discard {
    const ALL: Self = Self { parts_per_million: PARTS_PER_MILLION, is_oldest_first: false };

    pub fn new(fraction: f64, is_oldest_first: bool) -> Self {
        Self { parts_per_million: (fraction * f64::from(PARTS_PER_MILLION)).round() as u32, is_oldest_first }
    }

    pub fn contains(&self, checkpoint: &Checkpoint, sequence: u64) -> bool {
        let fraction = f64::from(self.parts_per_million) / f64::from(PARTS_PER_MILLION);
        let hash = blake3::keyed_hash(&checkpoint.bucket.0, &sequence.to_le_bytes());
        let uniform =
            f64::from(u32::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))) / 2f64.powi(32);
        // The random part rounds the count, so that short logs lose the same fraction on average.
        if self.is_oldest_first {
            sequence as f64 + uniform < fraction * checkpoint.size as f64
        } else {
            uniform < fraction
        }
    }
}

#[derive(Debug, Default)]
pub struct DiscardHook {
    fetch_times: Mutex<HashMap<(BucketId, u64), Instant>>,
    /// The dropped blobs that an evasive provider was asked for, each with its bucket's byte count.
    missed_blobs: Mutex<HashMap<(BucketId, u64), u64>>,
}

impl DiscardHook {
    /// Reports each missed blob that the peers have not supplied as undelivered, before they repeat their audit.
    pub async fn report_missed_blobs(self: Arc<Self>, key: SigningKey, genesis: Genesis) {
        let network = genesis.network_id();
        let ledger = LedgerClient::new(&TlsIdentity::generate(network), &genesis);
        loop {
            let missed_blobs = std::mem::take(&mut *self.missed_blobs.lock());
            tokio::time::sleep(FETCHED_BLOB_LIFETIME / 3).await;
            for ((bucket, sequence), end) in missed_blobs {
                if !self.fetch_times.lock().contains_key(&(bucket, sequence)) {
                    let report = AuditOperation::ReportUndelivered(Loss { bucket, bytes: ByteRange { start: 0, end } });
                    // The ledger rejects the report while a challenge on the bucket runs.
                    ledger.submit(&Transaction::sign(Operation::Audit(report), &key, &network)).await.ok();
                }
            }
        }
    }
}

impl BlobHook for DiscardHook {
    fn is_blob_available(&self, checkpoint: &Checkpoint, sequence: u64) -> bool {
        let state = get_active_state();
        let discard = state.discard.or(state.is_outsourcing.then_some(Discard::ALL));
        let is_fetched = || {
            let fetch_time = self.fetch_times.lock().get(&(checkpoint.bucket, sequence)).copied();
            fetch_time.is_some_and(|time| time.elapsed() < FETCHED_BLOB_LIFETIME)
        };
        let is_available = discard.is_none_or(|discard| !discard.contains(checkpoint, sequence)) || is_fetched();
        if !is_available && state.behavior == Behavior::Evade {
            self.missed_blobs.lock().insert((checkpoint.bucket, sequence), checkpoint.byte_count);
        }
        is_available
    }

    fn intercept_range(&self, range: &mut LogRange) {
        if get_active_state().behavior == Behavior::CorruptCopies {
            range.entries.last_mut().into_iter().for_each(flip_first_bit);
        }
    }

    fn get_repair_mode(&self) -> RepairMode {
        match get_active_state() {
            state if state.is_outsourcing => RepairMode::FetchOnly,
            state if state.discard.is_some() => RepairMode::None,
            _ => RepairMode::DeclareAndFetch,
        }
    }

    fn is_evasive(&self) -> bool {
        get_active_state().behavior == Behavior::Evade
    }

    fn handle_repair(&self, bucket: &BucketId, sequence: u64) {
        let mut fetch_times = self.fetch_times.lock();
        fetch_times.retain(|_, time| time.elapsed() < FETCHED_BLOB_LIFETIME);
        fetch_times.insert((*bucket, sequence), Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_selection_discards_its_fraction_of_short_logs() {
        for is_oldest_first in [false, true] {
            let discard = Discard::new(0.1, is_oldest_first);
            let count_discarded = |index: u32| {
                let bucket = BucketId(blake3::hash(&index.to_le_bytes()).into());
                let checkpoint = Checkpoint { size: 4, ..Checkpoint::initial(bucket) };
                assert!(!is_oldest_first || !discard.contains(&checkpoint, 1));
                (0..4).filter(|sequence| discard.contains(&checkpoint, *sequence)).count()
            };
            let count: usize = (0..10_000).map(count_discarded).sum();
            assert!((3_700..4_300).contains(&count), "{count}");
        }
    }
}
