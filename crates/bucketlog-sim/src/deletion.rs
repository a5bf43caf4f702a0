//! Delete entries and paid limits in a simulated cluster.

use std::ops::Range;

use bucketlog_proof::market::{AgreementRecord, Limits};
use bucketlog_proof::{BucketId, Deletion, EntryKind, SignedEntry};
use bucketlog_protocol::Input;

use crate::client::WriteOptions;
use crate::cluster::{Cluster, issue_entry};
use crate::scenario::CLIENT_COUNT;

/// The runs of this seed and all higher ones also delete blobs.
pub const FIRST_DELETION_SEED: u64 = 1_000_000_000_000;

impl Cluster {
    /// Returns a new entry of `length` bytes from the bucket's owner.
    pub fn create_sized_entry(&mut self, bucket: BucketId, length: usize) -> SignedEntry {
        let owner_key = self.env.topology.owner_key.clone();
        issue_entry(bucket, EntryKind::Blob, vec![1; length], &owner_key, &mut self.env)
    }

    /// Returns the owner's entry that deletes `sequences`, which is not empty.
    pub fn create_delete_entry(&mut self, bucket: BucketId, sequences: Range<u64>) -> SignedEntry {
        let (owner_key, blob) = (self.env.topology.owner_key.clone(), Deletion::split_ranges([sequences])[0].to_blob());
        issue_entry(bucket, EntryKind::Delete, blob.to_vec(), &owner_key, &mut self.env)
    }

    /// Gives the running `provider` an agreement record, as its feed would.
    pub fn set_limits(&mut self, provider: usize, bucket: BucketId, limits: Limits) {
        let process = self.providers[provider].process.as_mut().expect("the provider is running");
        process.inputs.push(Input::Agreement(AgreementRecord { bucket, limits }));
    }

    /// Starts deleting a few entries, which may be deleted already, or not saved yet.
    pub(crate) fn start_random_deletion(&mut self) {
        let layout = self.env.random.draw_value(&self.env.topology.buckets);
        let size = self.env.checker.get_history(&layout.id).entries.len();
        let random = &mut self.env.random;
        let start = random.draw_index(size + 2) as u64;
        let first_provider = random.draw_bool(0.3).then(|| random.draw_value(&layout.members));
        let options = WriteOptions { client: random.draw_index(CLIENT_COUNT), first_provider, ..Default::default() };
        let end = start + random.draw_value(&[1, 2, 5]);
        let entry = self.create_delete_entry(layout.id, start..end);
        self.start_write(entry, options);
    }
}
