//! What a client remembers about a bucket, in memory and in its store.

mod known;
mod store;
mod stored;

use std::sync::atomic::AtomicBool;

use bucketlog_proof::error::check_field;
use bucketlog_proof::{
    BucketRecord, EntryHeader, NetworkId, Primaries, ReadGrant, Receipt, SignatureVerifier, SignedCheckpoint,
    VerifiedCheckpoint, VerifyError,
};
use parking_lot::Mutex;

pub(crate) use self::known::{KnownCheckpoints, Prefix};
pub use self::store::{DiskStore, MemoryStore, StateStore, UpdateFunction};
pub use self::stored::KeptReceipt;
pub(crate) use self::stored::{Change, Persistence};

/// The state that all clones of a [`crate::Bucket`] and its pending appends share.
pub(crate) struct BucketState {
    pub record: BucketRecord,
    pub known: Mutex<KnownCheckpoints>,
    /// True if changes are written to the store.
    pub is_stored: bool,
    /// True while a background read links the known checkpoints.
    pub is_linking: AtomicBool,
    /// The grant of the key that read last.
    pub grant: Mutex<Option<Box<ReadGrant>>>,
}

impl BucketState {
    pub fn new(record: BucketRecord, known: KnownCheckpoints, is_stored: bool) -> Self {
        Self {
            record,
            known: Mutex::new(known),
            is_stored,
            is_linking: AtomicBool::new(false),
            grant: Mutex::new(None),
        }
    }

    /// Returns the primaries of `epoch`. Every signature check resolves its epoch here.
    pub fn get_primaries(&self, epoch: u32) -> Result<&Primaries, VerifyError> {
        check_field("epoch", self.record.epoch, epoch).map(|()| &self.record.primaries)
    }

    pub fn verify_checkpoint(
        &self,
        signed: SignedCheckpoint,
        network: &NetworkId,
        verifier: &impl SignatureVerifier,
    ) -> Result<VerifiedCheckpoint, VerifyError> {
        let primaries = self.get_primaries(signed.checkpoint.epoch)?;
        signed.verify(network, &self.record.bucket, primaries, verifier)
    }

    pub fn verify_receipt(
        &self,
        receipt: &Receipt,
        header: &EntryHeader,
        network: &NetworkId,
        verifier: &impl SignatureVerifier,
    ) -> Result<(), VerifyError> {
        receipt.verify(header, network, self.get_primaries(receipt.proposal.epoch)?, verifier)
    }
}
