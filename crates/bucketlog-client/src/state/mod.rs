//! What a client remembers about a bucket, in memory and in its store.

mod epochs;
mod known;
mod store;
pub(crate) mod stored;

use std::sync::atomic::AtomicBool;

use bucketlog_proof::{
    BucketId, BucketRecord, EntryHeader, NetworkId, Primaries, ReadGrant, Receipt, SignatureVerifier, SignedCheckpoint,
    SigningKey, VerifiedCheckpoint,
};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::epochs::KnownEpochs;
pub(crate) use self::known::{KnownCheckpoints, Prefix};
pub use self::store::{DiskStore, MemoryStore, StateStore, UpdateFunction};
pub use self::stored::KeptReceipt;
pub(crate) use self::stored::{Change, Persistence};
use crate::disputes::Witness;
use crate::failure::Failure;

/// The state that all clones of a [`crate::Bucket`] and its pending appends share.
pub(crate) struct BucketState {
    pub id: BucketId,
    /// The key that first opened the bucket. It signs and pays for disputes.
    pub key: SigningKey,
    /// Only a stored bucket has one, because its writes cost far more than the copies.
    pub witness: Option<Box<Mutex<Witness>>>,
    epochs: Mutex<KnownEpochs>,
    epoch_change: Notify,
    /// True while a background task asks the ledger for an epoch.
    pub is_checking_epoch: AtomicBool,
    pub known: Mutex<KnownCheckpoints>,
    /// True if changes are written to the store.
    pub is_stored: bool,
    /// True while a background read links the known checkpoints.
    pub is_linking: AtomicBool,
    /// The grant of the key that read last.
    pub grant: Mutex<Option<Box<ReadGrant>>>,
}

impl BucketState {
    pub fn new(record: BucketRecord, key: SigningKey, known: KnownCheckpoints, is_stored: bool) -> Self {
        Self {
            id: record.bucket,
            key,
            witness: is_stored.then(Box::default),
            epochs: Mutex::new(KnownEpochs::new(record)),
            epoch_change: Notify::new(),
            is_checking_epoch: AtomicBool::new(false),
            known: Mutex::new(known),
            is_stored,
            is_linking: AtomicBool::new(false),
            grant: Mutex::new(None),
        }
    }

    /// Returns the record of the latest known epoch.
    pub fn get_record(&self) -> BucketRecord {
        *self.epochs.lock().current()
    }

    /// Adds a record of the ledger. Returns true if it is of a later epoch.
    pub fn insert_record(&self, record: BucketRecord) -> bool {
        let is_later = self.epochs.lock().insert_record(record);
        if is_later {
            self.epoch_change.notify_waiters();
        }
        is_later
    }

    pub async fn wait_for_later_epoch(&self, epoch: u32) {
        loop {
            let change = self.epoch_change.notified();
            if self.get_record().epoch > epoch {
                return;
            }
            change.await;
        }
    }

    /// Returns the primaries of `epoch`. Every signature check resolves its epoch here.
    pub fn get_primaries(&self, epoch: u32) -> Result<Primaries, Failure> {
        self.epochs.lock().find_record(epoch).map(|record| record.primaries).ok_or(Failure::UnknownEpoch(epoch))
    }

    pub fn verify_checkpoint(
        &self,
        signed: SignedCheckpoint,
        network: &NetworkId,
        verifier: &impl SignatureVerifier,
    ) -> Result<VerifiedCheckpoint, Failure> {
        let primaries = self.get_primaries(signed.checkpoint.epoch)?;
        Ok(signed.verify(network, &self.id, &primaries, verifier)?)
    }

    pub fn verify_receipt(
        &self,
        receipt: &Receipt,
        header: &EntryHeader,
        network: &NetworkId,
        verifier: &impl SignatureVerifier,
    ) -> Result<(), Failure> {
        Ok(receipt.verify(header, network, &self.get_primaries(receipt.proposal.epoch)?, verifier)?)
    }
}
