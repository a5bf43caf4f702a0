//! Follows a bucket from one epoch to the next. Only the ledger's records change the primaries that a client uses;
//! what a provider says, or its silence, only makes the client ask the ledger.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_proof::error::check_field;
use bucketlog_proof::{BucketId, BucketRecord, Record, RecordProof, VerifyError};
use bucketlog_protocol::api::Refusal;
use bucketlog_rpc::ledger::BucketEntry;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::sleep;

use crate::append::reroute_appends;
use crate::client::Shared;
use crate::failure::Failure;
use crate::state::{BucketState, Change};
use crate::{Bucket, Error, InputError, VerificationCause};

/// The most checks at a time that only silence or unrelated failures prompted. With `CHECK_COOLDOWN`, it limits the
/// ledger reads that an outage of providers causes to 320 per second and client.
pub(crate) const MAX_SPECULATIVE_CHECKS: usize = 16;
const CHECK_COOLDOWN: Duration = Duration::from_millis(50);
/// When a read that has no answer first asks the ledger, and how often after that.
const FIRST_READ_CHECK_DELAY: Duration = Duration::from_millis(400);
const READ_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Bucket {
    /// Asks the ledger for the active epoch, and returns its record. Appends and reads do this by themselves.
    pub async fn refresh_record(&self) -> Result<BucketRecord, Error> {
        self.shared().fetch_bucket_entry(&self.state).await.map(|_| self.record())
    }

    /// Runs `operation`, and starts it again whenever the bucket turns out to have a later epoch.
    pub(crate) async fn follow_epochs<T, F>(&self, operation: impl Fn(BucketRecord) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        loop {
            let record = self.record();
            tokio::select! {
                biased;
                result = operation(record) => {
                    if self.record().epoch == record.epoch {
                        return result;
                    }
                }
                () = self.state.wait_for_later_epoch(record.epoch) => {}
                never = self.check_epoch_periodically() => match never {},
            }
        }
    }

    async fn check_epoch_periodically(&self) -> Infallible {
        sleep(FIRST_READ_CHECK_DELAY).await;
        loop {
            self.shared().start_speculative_check(&self.state);
            sleep(READ_CHECK_INTERVAL).await;
        }
    }

    /// Makes the primaries of `epoch`, which a provider's answer names, known to the bucket's state.
    pub(crate) async fn resolve_epoch(&self, epoch: u32) -> Result<(), Failure> {
        match self.shared().learn_epoch(&self.state, epoch).await {
            Ok(true) => Ok(()),
            Ok(false) => {
                let reason = format!("epoch {epoch} has never been active");
                Err(VerifyError::Malformed { format: "checkpoint", reason }.into())
            }
            Err(_) => Err(Failure::UnknownEpoch(epoch)),
        }
    }

    /// Returns the ledger's proof of the primaries of `epoch`, from the store if it is there.
    pub(crate) async fn get_record_proof(&self, epoch: u32) -> Result<RecordProof, Error> {
        if self.state.is_stored
            && let Some(mut stored) = self.shared().persistence.load_bucket(self.id()).await?
            && let Some((_, proof)) = stored.epochs.remove(&epoch)
        {
            return Ok(proof);
        }
        let missing = || InputError::UnknownEpoch { bucket: self.id(), epoch };
        Ok(self.shared().fetch_epoch_record(self.id(), epoch).await?.ok_or_else(missing)?.1)
    }
}

impl Failure {
    /// Returns true if the failure is what a client with an outdated record gets from an honest provider.
    pub(crate) fn suggests_migration(&self) -> bool {
        matches!(
            self,
            Self::UnknownEpoch(_) | Self::Refused(Refusal::Moved | Refusal::UnknownBucket | Refusal::Copying { .. })
        )
    }
}

impl Shared {
    /// Asks the ledger in the background if `failure` suggests a migration.
    pub fn check_epoch_after(self: &Arc<Self>, state: &Arc<BucketState>, failure: &Failure) {
        match failure {
            Failure::UnknownEpoch(epoch) if *epoch < state.get_record().epoch => {
                self.spawn_check(state, Some(*epoch), None)
            }
            _ if failure.suggests_migration() => self.start_check(state),
            _ => {}
        }
    }

    /// Asks the ledger for the active epoch in the background.
    pub fn start_check(self: &Arc<Self>, state: &Arc<BucketState>) {
        self.spawn_check(state, None, None);
    }

    /// Like [`Self::start_check`], unless too many such checks are running. All former primaries may be gone.
    pub fn start_speculative_check(self: &Arc<Self>, state: &Arc<BucketState>) {
        if let Ok(permit) = self.speculative_checks.clone().try_acquire_owned() {
            self.spawn_check(state, None, Some(permit));
        }
    }

    /// Returns the ledger's current entry, after adopting its epoch.
    pub async fn fetch_bucket_entry(self: &Arc<Self>, state: &Arc<BucketState>) -> Result<BucketEntry, Error> {
        let bucket = state.id;
        let entry = self.ledger.get_bucket(bucket).await?.ok_or(Error::BucketNotFound { bucket })?;
        if !state.is_stored {
            self.adopt_record(state, entry.record);
        } else if !self.learn_epoch(state, entry.record.epoch).await? {
            return Err(VerificationCause::ActivationMissing { epoch: entry.record.epoch }.into());
        }
        Ok(entry)
    }

    /// Returns the verified record of `epoch`, or `None` if that epoch has never been active.
    pub async fn fetch_epoch_record(
        &self,
        bucket: BucketId,
        epoch: u32,
    ) -> Result<Option<(BucketRecord, RecordProof)>, Error> {
        let Some(proof) = self.ledger.prove_epoch(bucket, epoch).await? else { return Ok(None) };
        let record = self.verify_bucket_record(bucket, &proof)?;
        check_field("epoch", epoch, record.epoch).map_err(Error::from_ledger_proof)?;
        Ok(Some((record, proof)))
    }

    pub fn verify_bucket_record(&self, bucket: BucketId, proof: &RecordProof) -> Result<BucketRecord, Error> {
        let record = proof.verify(&self.genesis, &self.signature_cache).map_err(Error::from_ledger_proof)?;
        let Record::Bucket(record) = *record else {
            return Err(VerificationCause::LedgerMismatch.into());
        };
        check_field("bucket", bucket, record.bucket).map(|()| record).map_err(Error::from_ledger_proof)
    }

    /// Returns false if `epoch` has never been active. A stored bucket's record is durable before it is used.
    pub async fn learn_epoch(self: &Arc<Self>, state: &Arc<BucketState>, epoch: u32) -> Result<bool, Error> {
        if state.get_primaries(epoch).is_ok() {
            return Ok(true);
        }
        let Some((record, proof)) = self.fetch_epoch_record(state.id, epoch).await? else { return Ok(false) };
        if state.is_stored {
            self.persistence.apply_changes(state.id, vec![Change::InsertEpoch(Box::new((record, proof)))]).await?;
        }
        self.adopt_record(state, record);
        Ok(true)
    }

    fn adopt_record(self: &Arc<Self>, state: &Arc<BucketState>, record: BucketRecord) {
        if state.insert_record(record) {
            tracing::debug!(bucket = ?state.id, epoch = record.epoch, "following a migration");
            reroute_appends(self, state);
        }
    }

    /// A bucket has at most one check at a time. It learns `earlier_epoch`, or else the active one.
    fn spawn_check(
        self: &Arc<Self>,
        state: &Arc<BucketState>,
        earlier_epoch: Option<u32>,
        permit: Option<OwnedSemaphorePermit>,
    ) {
        if state.is_checking_epoch.swap(true, Ordering::AcqRel) {
            return;
        }
        let (shared, state) = (self.clone(), state.clone());
        self.spawn_task(async move {
            let result = match earlier_epoch {
                Some(epoch) => shared.learn_epoch(&state, epoch).await.map(drop),
                None => shared.fetch_bucket_entry(&state).await.map(drop),
            };
            if let Err(error) = result {
                tracing::debug!(bucket = ?state.id, %error, "cannot check for a migration");
            }
            state.is_checking_epoch.store(false, Ordering::Release);
            if permit.is_some() {
                sleep(CHECK_COOLDOWN).await;
            }
        });
    }
}
