//! Explicit questions to the ledger about a bucket's epochs. Appends and reads follow a migration in the core.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::error::check_field;
use bucketlog_proof::{BucketId, BucketRecord, Record, RecordProof};
use bucketlog_rpc::LedgerClient;
use bucketlog_rpc::ledger::BucketEntry;

use crate::client::Shared;
use crate::state::{BucketState, Change};
use crate::{Bucket, Error, InputError, VerificationCause};

const PROOF_UPGRADE_TIMEOUT: Duration = Duration::from_secs(2);

impl Bucket {
    /// Asks the ledger for the active epoch, and returns its record. Appends and reads learn it by themselves.
    pub async fn refresh_record(&self) -> Result<BucketRecord, Error> {
        self.shared().fetch_bucket_entry(&self.state).await.map(|_| self.record())
    }

    /// Lists the epochs for which [`Self::get_record_proof`] needs no ledger.
    pub(crate) async fn list_stored_epochs(&self) -> Result<Vec<u32>, Error> {
        let stored = self.shared().persistence.load_bucket(self.id()).await?.filter(|_| self.state.is_stored);
        Ok(stored.into_iter().flat_map(|stored| stored.epochs.into_keys()).collect())
    }

    /// Returns the ledger's proof of the primaries of `epoch`, from the store if it is there.
    ///
    /// A stored proof with a single signature is replaced, unless the ledger is unavailable.
    pub(crate) async fn get_record_proof(&self, epoch: u32) -> Result<RecordProof, Error> {
        let (shared, bucket) = (self.shared(), self.id());
        let stored = if self.state.is_stored { shared.persistence.load_bucket(bucket).await? } else { None };
        let (record, stored_proof) = match stored.and_then(|mut stored| stored.epochs.remove(&epoch)) {
            None => return self.fetch_record_proof(self.client.ledger(), epoch).await,
            Some((_, proof)) if proof.has_certificate() => return Ok(proof),
            Some(stored) => stored,
        };
        let result = self.fetch_record_proof(&self.client.ledger().with_timeout(PROOF_UPGRADE_TIMEOUT), epoch).await;
        let Some(proof) = result.ok().filter(|proof| proof.record == Record::Bucket(record)) else {
            return Ok(stored_proof);
        };
        // The proof is valid even if the store is not writable.
        shared.persistence.queue_changes(bucket, vec![Change::UpgradeEpoch(Box::new(proof.clone()))], drop);
        Ok(proof)
    }

    async fn fetch_record_proof(&self, ledger: &LedgerClient, epoch: u32) -> Result<RecordProof, Error> {
        let bucket = self.id();
        let proof = ledger.prove_epoch(bucket, epoch).await?.ok_or(InputError::UnknownEpoch { bucket, epoch })?;
        let record = self.shared().verify_bucket_record(bucket, &proof)?;
        check_field("epoch", epoch, record.epoch).map(|()| proof).map_err(Error::from_ledger_proof)
    }
}

impl Shared {
    /// Returns the ledger's current entry, after adopting its epoch.
    pub async fn fetch_bucket_entry(self: &Arc<Self>, state: &Arc<BucketState>) -> Result<BucketEntry, Error> {
        let bucket = state.id;
        let entry = self.get_ledger().get_bucket(bucket).await?.ok_or(Error::BucketNotFound { bucket })?;
        if !state.is_stored {
            self.adopt_record(state, entry.record);
        } else if !self.learn_epoch(state, entry.record.epoch).await? {
            return Err(VerificationCause::ActivationMissing { epoch: entry.record.epoch }.into());
        }
        Ok(entry)
    }

    pub fn verify_bucket_record(&self, bucket: BucketId, proof: &RecordProof) -> Result<BucketRecord, Error> {
        proof.verify_bucket(&bucket, &self.genesis, &*self.signature_cache).map_err(Error::from_ledger_proof)
    }

    /// Returns false if `epoch` has never been active. A stored bucket's records are durable before they are used.
    pub async fn learn_epoch(self: &Arc<Self>, state: &Arc<BucketState>, epoch: u32) -> Result<bool, Error> {
        if state.verified.find_record(epoch).is_some() {
            return Ok(true);
        }
        let Some(lookup) = self.get_ledger().lookup_epoch(state.id, epoch).await? else { return Ok(false) };
        let (record, _) =
            lookup.verify(&state.id, &self.genesis, &*self.signature_cache).map_err(Error::from_ledger_proof)?;
        check_field("epoch", epoch, record.epoch).map_err(Error::from_ledger_proof)?;
        let mut changes = Vec::from_iter(self.directory.apply_lookup(&lookup));
        changes.extend(state.is_stored.then(|| Change::InsertEpoch(Box::new(lookup.bucket))));
        self.persistence.apply_changes(state.id, changes).await?;
        self.adopt_record(state, record);
        Ok(true)
    }

    pub fn adopt_record(self: &Arc<Self>, state: &BucketState, record: BucketRecord) {
        if state.verified.insert_record(record) {
            let bucket = state.verified.clone();
            self.get_core(&state.id).send_input(move |task, _| task.core.handle_new_epoch(&bucket));
        }
    }
}
