//! One bucket on a faulty disk, with a model that supplies what its peers would.

use std::fs;

use bucketlog_proof::{BatchPosition, SignedCheckpoint};
use bucketlog_protocol::storage::{BucketState, StoredEntry, StoredRun};
use bucketlog_protocol::{LogReader, StorageError};
use bucketlog_store::Store;

use crate::disk::TestDisk;
use crate::model::ModelBucket;

pub struct Primary {
    pub store: Store,
    pub disk: TestDisk,
    pub bucket: ModelBucket,
    pub loss_count: usize,
}

/// All that a store answers about a bucket.
#[derive(PartialEq)]
struct Answers {
    state: Option<BucketState>,
    checkpoint: Option<SignedCheckpoint>,
    runs: Vec<StoredRun>,
    entries: Vec<StoredEntry>,
}

impl Primary {
    pub fn new(disk: TestDisk) -> Self {
        Self { store: disk.open_store(), disk, bucket: ModelBucket::new(0), loss_count: 0 }
    }

    pub fn reopen_store(&mut self, is_index_deleted: bool) {
        self.store.close();
        let (boot_id, journal_sequence) = (self.store.boot_id(), self.bucket.sequence);
        if is_index_deleted {
            fs::remove_dir_all(self.disk.get_path("index")).unwrap();
        }
        self.store = self.disk.open_store();
        // Damage to the end of the journal can resemble a torn write. The peers then show the last signed position.
        if !self.store.covers_position(&BatchPosition { incarnation: 1, boot_id, journal_sequence }) {
            self.store.report_lost_state().unwrap();
        }
    }

    /// Acts as the provider does, until a scrub finds nothing: reopens a damaged store, recovers, and repairs entries.
    pub fn repair_store(&mut self) {
        self.recover_bucket();
        let scrub_store = |Self { store, bucket, .. }: &Self| {
            for (id, sequence) in store.scrub_entries(&mut Default::default(), u64::MAX)?.damaged {
                assert!(store.repair_entry(&id, sequence, &bucket.entries[sequence as usize])?);
            }
            store.compact_journal()
        };
        // A run that is lost together with its collapse entry needs a second restart.
        for _ in 0..2 {
            let Err(error) = scrub_store(self) else { return };
            assert!(matches!(self.store.get_failure(), Some(StorageError::Damaged(_))), "{error}");
            self.reopen_store(false);
            self.recover_bucket();
        }
        scrub_store(self).unwrap();
    }

    /// After a reported loss, saves the missing rounds again.
    pub fn recover_bucket(&mut self) {
        if self.store.has_lost_state() {
            self.loss_count += 1;
            self.store.acknowledge_lost_state().unwrap();
            self.copy_log(&self.bucket.clone());
        }
    }

    /// Deletes the log and copies it again, as after a migration to other providers and back.
    pub fn replace_log(&mut self) {
        let peer = self.bucket.clone();
        self.bucket.state.info.horizon = Default::default();
        self.bucket.delete_log(&mut self.store).unwrap();
        self.copy_log(&peer);
    }

    fn copy_log(&mut self, peer: &ModelBucket) {
        let Self { store, bucket, loss_count, .. } = self;
        bucket.state.info.horizon = Default::default();
        bucket.roll_back(store.load_bucket(&bucket.id).unwrap());
        for size in peer.checkpoints.iter().map(|signed| signed.checkpoint.size as usize) {
            if let Some(entries) = peer.entries.get(bucket.entries.len()..size).filter(|entries| !entries.is_empty()) {
                bucket.vote_entries(store, entries.to_vec()).unwrap();
                bucket.commit_with_runs(store).unwrap();
            }
        }
        bucket.set_incarnation(store, *loss_count as u32 + 1).unwrap();
    }

    /// Requires that a restart reports no loss and changes no answer, and that the answers match the model.
    pub fn verify_replay(&mut self, is_index_deleted: bool) {
        let expected = self.read_answers();
        self.reopen_store(is_index_deleted);
        assert!(!self.store.has_lost_state(), "replay reports {:?}", self.store.get_loss());
        let actual = self.read_answers();
        assert_eq!((&actual.state, &actual.runs), (&expected.state, &expected.runs));
        assert!(actual == expected, "replay gives another checkpoint or other entries");
        assert_eq!(actual.state, self.bucket.is_created.then(|| self.bucket.state.clone()));
        // Compaction relies on the replayed rows.
        self.store.compact_journal().unwrap();
        self.bucket.verify_ranges(&self.store, 100);
    }

    fn read_answers(&self) -> Answers {
        let (store, id, size) = (&self.store, &self.bucket.id, self.bucket.entries.len() as u64);
        let mut entries = Vec::new();
        while (entries.len() as u64) < size {
            entries.extend(store.read_entries(id, entries.len() as u64..size, usize::MAX).unwrap());
        }
        let (state, checkpoint) = (store.load_bucket(id).unwrap(), store.get_checkpoint(id).unwrap());
        Answers { state, checkpoint, runs: store.list_runs(id, 0..u64::MAX).unwrap(), entries }
    }
}
