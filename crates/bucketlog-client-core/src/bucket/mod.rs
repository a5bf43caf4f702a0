//! What one device knows about one bucket.

mod epochs;
mod known;
mod writer_keys;

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use bucketlog_proof::{
    Authenticators, BucketId, BucketRecord, Checkpoint, NetworkId, ProviderId, PublicKey, ReadGrant, SignedCheckpoint,
    SignedEntry, SigningKey, WriterKey,
};

use self::epochs::KnownEpochs;
pub use self::epochs::MAX_EARLIER_EPOCH_COUNT;
pub use self::known::{KnownCheckpoint, KnownCheckpoints, Peaks, Prefix};
use self::writer_keys::WriterKeys;
pub(crate) use self::writer_keys::can_authenticate;
use crate::{Fork, OperationId};

/// The verified epochs and checkpoints of a bucket. The application's handles and their operations share it, and the
/// core keeps nothing about a bucket that has no operation. Use each state with one [`crate::ClientCore`] only.
pub struct BucketState {
    id: BucketId,
    is_stored: bool,
    fields: Mutex<Fields>,
}

pub(crate) struct Fields {
    epochs: KnownEpochs,
    pub known: KnownCheckpoints,
    /// The highest checkpoint whose signatures are known. A primary may lack it if its proposer failed.
    pub signed: Option<Box<SignedCheckpoint>>,
    /// The index of the provider that the bucket's requests go to while the leader has no connection.
    pub home_index: Option<usize>,
    /// The same for reads of entries. They do not follow small requests that a download has driven elsewhere.
    pub download_index: Option<usize>,
    /// The grant that was used last.
    grant: Option<Box<(ProviderId, ReadGrant)>>,
    pub writer_keys: WriterKeys,
    pub subscriptions: Vec<OperationId>,
    /// The time of the next check of a subscription's source. It outlasts a subscription, so that restarts do not delay it.
    pub source_check_at: Option<Duration>,
    /// The latest read that the core started to prove that saved replies agree with the known checkpoints. It may have ended.
    pub consistency_check: Option<OperationId>,
    /// The sizes of the unlinked checkpoints that have a linking read.
    pub linking_sizes: BTreeSet<u64>,
    /// True if an append has waited for a linking read.
    pub has_waiting_appends: bool,
    /// The latest lookup at a provider. It may have ended.
    pub lookup: Option<OperationId>,
    /// The earliest time of the next lookup at the ledger.
    pub ledger_lookup_at: Duration,
}

impl BucketState {
    /// Creates the state from trusted values. Only a state that `is_stored` gets [`crate::CheckpointUpdate`]s.
    pub fn new(
        record: BucketRecord,
        known: KnownCheckpoints,
        signed: Option<SignedCheckpoint>,
        is_stored: bool,
    ) -> Self {
        let fields = Fields {
            epochs: KnownEpochs::new(record),
            known,
            signed: signed.map(Box::new),
            home_index: None,
            download_index: None,
            grant: None,
            writer_keys: WriterKeys::default(),
            subscriptions: Vec::new(),
            source_check_at: None,
            consistency_check: None,
            linking_sizes: BTreeSet::new(),
            has_waiting_appends: false,
            lookup: None,
            ledger_lookup_at: Duration::ZERO,
        };
        Self { id: record.bucket, is_stored, fields: Mutex::new(fields) }
    }

    /// Returns the bucket's ID.
    pub fn id(&self) -> BucketId {
        self.id
    }

    /// Returns true if the driver stores the state.
    pub fn is_stored(&self) -> bool {
        self.is_stored
    }

    /// Returns the record of the latest known epoch.
    pub fn get_record(&self) -> BucketRecord {
        *self.lock().epochs.current()
    }

    /// Returns the record of `epoch`. Every signature check resolves its epoch here.
    pub fn find_record(&self, epoch: u32) -> Option<BucketRecord> {
        self.lock().epochs.find_record(epoch).copied()
    }

    /// Adds a verified record of the ledger. If it returns true, call [`crate::ClientCore::handle_new_epoch`].
    pub fn insert_record(&self, record: BucketRecord) -> bool {
        assert_eq!(record.bucket, self.id, "the record is of another bucket");
        self.lock().epochs.insert_record(record)
    }

    /// Returns the highest verified checkpoint.
    pub fn get_checkpoint(&self) -> Checkpoint {
        self.lock().known.highest()
    }

    /// Returns the same with its peaks.
    pub fn get_checkpoint_with_peaks(&self) -> KnownCheckpoint {
        self.lock().known.iter().next().expect("the highest checkpoint is the first").clone()
    }

    /// Returns the number of checkpoints that await a consistency proof.
    pub fn count_unlinked_checkpoints(&self) -> usize {
        self.lock().known.unlinked_count()
    }

    /// Adds a checkpoint that the caller has verified. The next read must extend it.
    pub fn insert_checkpoint(&self, checkpoint: KnownCheckpoint, prefixes: &[Prefix]) -> Result<(), Fork> {
        self.lock().known.insert_checkpoint(checkpoint, prefixes).map(drop)
    }

    /// Adds the checkpoints that another process has stored. The next read must extend them.
    pub fn merge_checkpoints(&self, stored: &KnownCheckpoints, signed: Option<SignedCheckpoint>) -> Result<(), Fork> {
        let mut fields = self.lock();
        stored.iter().try_for_each(|known| fields.known.insert_checkpoint(known.clone(), &[]).map(drop))?;
        if let Some(signed) = signed.filter(|signed| signed.checkpoint == fields.known.highest()) {
            fields.signed = Some(Box::new(signed));
        }
        Ok(())
    }

    /// Has later blobs of `writer` carry an authenticator for `provider`, which has issued `key`.
    pub fn insert_writer_key(&self, writer: PublicKey, provider: ProviderId, key: WriterKey) {
        self.lock().writer_keys.insert_key(writer, provider, key);
    }

    pub(crate) fn authenticate_entry(&self, signed: &SignedEntry) -> Authenticators {
        let fields = self.lock();
        fields.writer_keys.authenticate_entry(signed, &fields.epochs.current().primaries)
    }

    pub(crate) fn get_grant(&self, key: &SigningKey, network: &NetworkId, provider: ProviderId) -> ReadGrant {
        let cached = &mut self.lock().grant;
        cached.take_if(|cached| (cached.0, cached.1.reader) != (provider, key.public_key()));
        let sign_grant = || Box::new((provider, ReadGrant::sign_for_provider(key, network, &self.id, &provider)));
        cached.get_or_insert_with(sign_grant).1.clone()
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, Fields> {
        self.fields.lock().expect("no code panics while it holds the lock")
    }
}
