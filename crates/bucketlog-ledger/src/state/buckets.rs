//! Bucket creation and round decisions.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{
    BucketId, BucketProgress, BucketRecord, Digest, Primaries, ProviderId, PublicKey, Record, RoundValue, VerifyError,
};

use super::devices::encode_device_keys;
use super::market::{InitialPurchase, encode_agreement_key, encode_reservation_key, encode_successor_key};
use super::store::{Table, TableId};
use super::{
    ApplyError, Audience, BucketEntry, Command, InvalidOwner, Ledger, MarketRejection, Outcome, Rejection,
    RulesVersion, Store, StoreError, VerifiedBucketRequest, VerifiedSubmission, View, split_error,
};

const BUCKETS: Table<BucketId, BucketRow> = Table::new(TableId::Buckets);

#[derive(BorshSerialize, BorshDeserialize)]
struct BucketRow {
    owner: PublicKey,
    epoch: u32,
    primaries: Primaries,
    record_index: u64,
    /// The epoch, round and proposal digest of the latest decision.
    decision: Option<(u32, u64, Digest)>,
}

impl BucketRow {
    fn to_record(&self, bucket: BucketId) -> BucketRecord {
        BucketRecord { bucket, owner: self.owner, epoch: self.epoch, primaries: self.primaries }
    }

    fn to_decision(&self, bucket: BucketId) -> Option<RoundValue> {
        self.decision.map(|(epoch, round, proposal)| RoundValue { bucket, epoch, round, proposal })
    }
}

impl<S: Store> Ledger<S> {
    pub(super) fn create_buckets(
        &mut self,
        payer: &PublicKey,
        requests: &[Result<VerifiedBucketRequest, InvalidOwner>],
        max_monthly_cost: Option<bucketlog_proof::Credits>,
    ) -> Result<Outcome, StoreError> {
        let mut purchase = self.start_initial_purchase(payer, max_monthly_cost)?;
        let results = requests.iter().map(|request| match request {
            Ok(request) => split_error(self.create_bucket(request, &mut purchase)),
            Err(InvalidOwner(signer)) => Ok(Err(VerifyError::InvalidSignature { signer: *signer }.into())),
        });
        let results = results.map(|result| Ok(result?.map_err(|rejection| rejection.to_string())));
        let results = results.collect::<Result<_, StoreError>>()?;
        self.finish_initial_purchase(purchase)?;
        Ok(Outcome::Buckets(results))
    }

    fn create_bucket(
        &mut self,
        request: &VerifiedBucketRequest,
        purchase: &mut InitialPurchase,
    ) -> Result<BucketRecord, ApplyError> {
        let &VerifiedBucketRequest { owner, bucket_index, primaries } = request;
        let bucket = BucketId::derive(&owner, bucket_index);
        match BUCKETS.get(&self.store, &bucket)? {
            Some(_) if self.summary.rules >= RulesVersion::V5 && self.view().is_closed(&bucket)? => {
                return Err(MarketRejection::Closed { bucket }.into());
            }
            Some(row) if row.primaries == primaries => return Ok(row.to_record(bucket)),
            Some(_) => return Err(Rejection::BucketExists { bucket }.into()),
            None => self.check_operators(&primaries)?,
        }
        self.check_no_pending_commit(&owner, bucket_index)?;
        self.check_device_bucket_count(&owner)?;
        let record = BucketRecord { bucket, owner, epoch: 0, primaries };
        self.add_initial_agreement(purchase, &record)?;
        self.start_lineage(&owner, bucket_index)?;
        let record_index = self.append_record(Record::Bucket(record), Audience::Primaries(primaries));
        BUCKETS.put(&mut self.store, &bucket, &BucketRow { owner, epoch: 0, primaries, record_index, decision: None });
        self.add_device_bucket(&record)?;
        Ok(record)
    }

    /// Makes `record`, at `record_index` of the history, the active epoch, with `decision` as its first round.
    pub(super) fn replace_active_epoch(&mut self, record: &BucketRecord, record_index: u64, decision: RoundValue) {
        let &BucketRecord { bucket, owner, epoch, primaries } = record;
        let decision = Some((decision.epoch, decision.round, decision.proposal));
        BUCKETS.put(&mut self.store, &bucket, &BucketRow { owner, epoch, primaries, record_index, decision });
    }

    /// Checks that `primaries` are registered providers of three different operators, and not evicted.
    pub(super) fn check_operators(&self, primaries: &Primaries) -> Result<(), Rejection> {
        let is_evicted =
            |provider: &ProviderId| self.get_provider_row(provider).is_ok_and(|row| row.penalties.is_evicted);
        if let Some(provider) = primaries.0.into_iter().find(is_evicted) {
            return Err(Rejection::EvictedProvider { provider });
        }
        let [first, second, third] = primaries.0.each_ref().map(|id| self.get_provider_row(id));
        let (first, second, third) = (first?.record.operator, second?.record.operator, third?.record.operator);
        match [(first, second), (first, third), (second, third)].into_iter().find(|(left, right)| left == right) {
            Some((operator, _)) => Err(Rejection::SharedOperator { operator }),
            None => Ok(()),
        }
    }

    pub(super) fn submit_rounds(
        &mut self,
        sender: &ProviderId,
        submissions: &[VerifiedSubmission],
    ) -> Result<Outcome, StoreError> {
        let first_count = self.summary.decision_count;
        let decisions = submissions.iter().map(|submission| self.submit_round(sender, submission));
        let decisions = decisions.collect::<Result<_, _>>()?;
        self.charge_decisions(sender, self.summary.decision_count - first_count)?;
        Ok(Outcome::Decisions(decisions))
    }

    /// Decides the submitted value if it qualifies, and returns the bucket's latest decision unless it is fenced.
    fn submit_round(
        &mut self,
        sender: &ProviderId,
        submission: &VerifiedSubmission,
    ) -> Result<Option<RoundValue>, StoreError> {
        let value = submission.value;
        let Some(mut row) = BUCKETS.get(&self.store, &value.bucket)? else { return Ok(None) };
        if self.is_decidable(&row, sender, submission) {
            row.decision = Some((value.epoch, value.round, value.proposal));
            self.append_record(Record::Decision(value), Audience::Primaries(row.primaries));
            self.summary.decision_count += 1;
            let has_supported =
                |primary: &&ProviderId| submission.supporters.iter().flatten().any(|(signer, _)| signer == *primary);
            if let Some(absent) = row.primaries.0.iter().find(|primary| !has_supported(primary)) {
                self.record_absence(absent, sender);
            }
            BUCKETS.put(&mut self.store, &value.bucket, &row);
        }
        let is_fenced = self.view().is_fenced(&value.bucket)?;
        Ok(row.to_decision(value.bucket).filter(|_| !is_fenced))
    }

    fn is_decidable(&self, row: &BucketRow, sender: &ProviderId, submission: &VerifiedSubmission) -> bool {
        let VerifiedSubmission { value, supporters: Some(supporters) } = submission else { return false };
        value.epoch == row.epoch
            && value.round > row.decision.map_or(0, |(_, round, _)| round)
            && row.primaries.0.contains(sender)
            && row.primaries.check_majority([&supporters[0].0, &supporters[1].0]).is_ok()
            && supporters.iter().all(|(signer, incarnation)| self.check_incarnation(signer, *incarnation).is_ok())
    }
}

impl<S: Store> View<'_, S> {
    pub fn get_bucket(&self, bucket: &BucketId) -> Result<Option<BucketEntry>, StoreError> {
        let Some(row) = BUCKETS.get(self.store, bucket)? else { return Ok(None) };
        let (record, decision) = (row.to_record(*bucket), row.to_decision(*bucket));
        let migration = self.get_migration_status(record)?;
        Ok(Some(BucketEntry { record, record_index: row.record_index, decision, migration }))
    }

    pub fn get_bucket_progress(&self, bucket: &BucketId) -> Result<Option<BucketProgress>, StoreError> {
        let row = BUCKETS.get(self.store, bucket)?;
        Ok(row.map(|row| BucketProgress {
            epoch: row.epoch,
            decided_round: row.decision.map_or(0, |(_, round, _)| round),
        }))
    }

    /// Returns the record of the bucket's active epoch and its history index.
    pub fn find_active_epoch(&self, bucket: &BucketId) -> Result<Option<(BucketRecord, u64)>, StoreError> {
        Ok(BUCKETS.get(self.store, bucket)?.map(|row| (row.to_record(*bucket), row.record_index)))
    }
}

/// Lists the store keys that `command` reads for each of its buckets, so that a node can prefetch them in parallel.
pub fn list_bucket_keys(command: &Command) -> Vec<Vec<u8>> {
    match command {
        Command::CreateBuckets { requests, .. } | Command::CreateBucketsWithLimit { requests, .. } => {
            requests.iter().flatten().flat_map(list_creation_keys).collect()
        }
        Command::SubmitRounds { submissions, .. } => {
            submissions.iter().map(|submission| BUCKETS.encode_key(&submission.value.bucket)).collect()
        }
        Command::Migration(command) => list_keys_with_agreements(&command.list_buckets()),
        Command::Management(command) => list_keys_with_agreements(&command.list_buckets()),
        Command::Market { operation, .. } => operation.action.buckets().iter().flat_map(list_purchase_keys).collect(),
        _ => Vec::new(),
    }
}

fn list_creation_keys(request: &VerifiedBucketRequest) -> impl Iterator<Item = Vec<u8>> {
    let bucket = BucketId::derive(&request.owner, request.bucket_index);
    let bucket_keys = [BUCKETS.encode_key(&bucket), encode_reservation_key(&bucket), encode_successor_key(&bucket)];
    bucket_keys.into_iter().chain(encode_device_keys(&request.owner))
}

fn list_purchase_keys(bucket: &BucketId) -> [Vec<u8>; 9] {
    use TableId::*;
    [
        Buckets,
        Agreements,
        Reservations,
        MinWriteLimits,
        PayerTerms,
        EscrowShares,
        UsedGracePeriods,
        UnacceptedDelegations,
        ReplacedBuckets,
    ]
    .map(|table| Table::<BucketId, ()>::new(table).encode_key(bucket))
}

fn list_keys_with_agreements(buckets: &[BucketId]) -> Vec<Vec<u8>> {
    buckets.iter().flat_map(|bucket| [BUCKETS.encode_key(bucket), encode_agreement_key(bucket)]).collect()
}
