//! Each bucket's delegation, and the queries with which a payer or a manager lists its buckets.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::error::{check_field, check_limit};
use bucketlog_proof::limits::MAX_BUCKETS_PER_TRANSACTION;
use bucketlog_proof::market::{
    BucketFilter, BucketPage, BucketSummaries, BucketSummary, Delegation, DelegationRequest, MAX_SUMMARIES_PER_QUERY,
    ManagementOperation,
};
use bucketlog_proof::{BucketId, Digest, NetworkId, PublicKey, VerifyError};

use super::command::verify_owner_requests;
use super::store::{Table, TableId};
use super::{
    ApplyError, InvalidOwner, Ledger, MarketRejection, Outcome, Rejection, RulesVersion, Store, StoreError, View,
    split_error,
};

/// The agreements that one page of a listing examines.
const PAGE_BUCKET_COUNT: usize = 16_384;

/// Only buckets that have had a delegation or a revocation have a row.
const MANAGERS: Table<BucketId, ManagerRow> = Table::new(TableId::Managers);
/// Each delegation in use, with the number of its buckets. An application's users share a few lists of operators.
const DELEGATIONS: Table<Digest, (Delegation, u64)> = Table::new(TableId::Delegations);
/// The buckets whose manager is not their payer, and has not named them in a purchase. Anyone can delegate to anyone.
const UNACCEPTED: Table<BucketId, ()> = Table::new(TableId::UnacceptedDelegations);

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct ManagerRow {
    version: u32,
    /// The key in [`DELEGATIONS`].
    delegation: Option<Digest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum ManagementCommand {
    /// An item is an error if its request failed verification.
    Delegate {
        delegation: Option<Delegation>,
        requests: Vec<Result<VerifiedDelegationRequest, InvalidOwner>>,
    },
    DeleteBucket {
        sender: PublicKey,
        bucket: BucketId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct VerifiedDelegationRequest {
    pub owner: PublicKey,
    pub bucket: BucketId,
    pub version: u32,
}

impl ManagementCommand {
    pub(super) fn verify(
        sender: PublicKey,
        operation: &ManagementOperation,
        network: &NetworkId,
    ) -> Result<Self, VerifyError> {
        let (delegation, requests) = match operation {
            ManagementOperation::DeleteBucket(bucket) => return Ok(Self::DeleteBucket { sender, bucket: *bucket }),
            ManagementOperation::Delegate { delegation, requests } => (delegation.clone(), requests),
        };
        check_limit("delegation request count", requests.len(), MAX_BUCKETS_PER_TRANSACTION)?;
        delegation.iter().try_for_each(Delegation::check_limits)?;
        let digest = delegation.as_ref().map(Delegation::digest);
        let items = requests.iter().map(|request @ &DelegationRequest { owner, bucket, version, .. }| {
            (VerifiedDelegationRequest { owner, bucket, version }, request.to_signed_digest(network, digest))
        });
        Ok(Self::Delegate { delegation, requests: verify_owner_requests(items) })
    }

    pub(super) fn list_buckets(&self) -> Vec<BucketId> {
        match self {
            Self::Delegate { requests, .. } => requests.iter().flatten().map(|request| request.bucket).collect(),
            Self::DeleteBucket { bucket, .. } => vec![*bucket],
        }
    }
}

impl<S: Store> Ledger<S> {
    pub(super) fn execute_management_command(&mut self, command: &ManagementCommand) -> Result<Outcome, ApplyError> {
        match command {
            ManagementCommand::Delegate { delegation, requests } => {
                Ok(self.delegate_buckets(delegation.as_ref(), requests)?)
            }
            ManagementCommand::DeleteBucket { sender, bucket } => {
                self.check_owner(bucket, sender)?;
                self.delete_bucket(bucket)?;
                Ok(Outcome::Applied)
            }
        }
    }

    fn delegate_buckets(
        &mut self,
        delegation: Option<&Delegation>,
        requests: &[Result<VerifiedDelegationRequest, InvalidOwner>],
    ) -> Result<Outcome, StoreError> {
        let (digest, manager) = (delegation.map(Delegation::digest), delegation.map(|delegation| delegation.manager));
        let manager = manager.map(|manager| self.view().get_current_key(&manager)).transpose()?;
        let (mut results, mut count_changes) = (Vec::with_capacity(requests.len()), BTreeMap::<_, i64>::new());
        for request in requests {
            let result = match request {
                Ok(request) => split_error(self.replace_delegation(request, delegation.zip(digest), manager))?,
                Err(InvalidOwner(signer)) => Err(VerifyError::InvalidSignature { signer: *signer }.into()),
            };
            if let Ok(previous_digest) = result {
                *count_changes.entry(previous_digest).or_default() -= 1;
                *count_changes.entry(digest).or_default() += 1;
            }
            results.push(result.map(drop).map_err(|rejection| rejection.to_string()));
        }
        for (key, change) in count_changes {
            let Some(key) = key.filter(|_| change != 0) else { continue };
            let row = DELEGATIONS.get(&self.store, &key)?.or_else(|| Some((delegation?.clone(), 0)));
            match row.map(|(delegation, bucket_count)| (delegation, bucket_count.saturating_add_signed(change))) {
                Some(row @ (_, 1..)) => _ = DELEGATIONS.put(&mut self.store, &key, &row),
                _ => DELEGATIONS.delete(&mut self.store, &key),
            }
        }
        Ok(Outcome::Items(results))
    }

    /// Returns the digest of the bucket's previous delegation.
    fn replace_delegation(
        &mut self,
        &VerifiedDelegationRequest { owner: signer, bucket, version }: &VerifiedDelegationRequest,
        terms: Option<(&Delegation, Digest)>,
        manager: Option<PublicKey>,
    ) -> Result<Option<Digest>, ApplyError> {
        let delegation = terms.map(|(_, digest)| digest);
        let owner = self.view().resolve_key(&signer)?;
        self.check_owner(&bucket, &owner)?;
        let (previous, row) =
            (MANAGERS.get(&self.store, &bucket)?.unwrap_or_default(), ManagerRow { version, delegation });
        if row == previous {
            return Ok(previous.delegation);
        }
        if version <= previous.version {
            return Err(MarketRejection::OutdatedDelegation { current: previous.version, actual: version }.into());
        }
        let device = Some(signer).filter(|signer| *signer != owner && self.summary.rules >= RulesVersion::V5);
        if device.is_some() {
            // No request could follow the version `u32::MAX`.
            let next_version = previous.version.max(DelegationRequest::FIRST_VERSION).saturating_add(1);
            check_limit("delegation version of a device", version as usize, next_version as usize)?;
        }
        // A sign-up by the owner's own key reads no further row.
        if let Some((terms, _)) = terms
            && self.summary.rules >= RulesVersion::V5
            && (device.is_some() || version > DelegationRequest::FIRST_VERSION)
        {
            self.record_appointment(&owner, signer, terms)?;
        }
        if self.summary.rules >= RulesVersion::V3
            && previous.delegation != delegation
            && self.view().get_delegation(&bucket)?.map(|previous| previous.manager) != manager
        {
            if manager.is_some() && manager != self.view().get_payer(&bucket)? {
                UNACCEPTED.put(&mut self.store, &bucket, &());
            } else if previous.delegation.is_some() {
                UNACCEPTED.delete(&mut self.store, &bucket);
            }
        }
        MANAGERS.put(&mut self.store, &bucket, &row);
        if previous.delegation.is_some() && previous.delegation != delegation {
            self.cancel_managed_migration(&bucket)?;
        }
        Ok(previous.delegation)
    }

    pub(super) fn accept_delegation(&mut self, bucket: &BucketId) {
        UNACCEPTED.delete(&mut self.store, bucket);
    }

    fn check_owner(&self, bucket: &BucketId, sender: &PublicKey) -> Result<(), ApplyError> {
        let (record, _) = self.view().find_active_epoch(bucket)?.ok_or(Rejection::UnknownBucket { bucket: *bucket })?;
        Ok(check_field("owner", &record.owner, sender)?)
    }
}

impl<S: Store> View<'_, S> {
    pub fn get_delegation(&self, bucket: &BucketId) -> Result<Option<Delegation>, StoreError> {
        let digest = MANAGERS.get(self.store, bucket)?.and_then(|row| row.delegation);
        digest.map(|digest| self.load_delegation(&digest)).transpose()
    }

    /// Returns the delegation with `digest`, with the current key of its manager.
    fn load_delegation(&self, digest: &Digest) -> Result<Delegation, StoreError> {
        let (delegation, _) = DELEGATIONS.get_required(self.store, digest)?;
        Ok(Delegation { manager: self.get_current_key(&delegation.manager)?, ..delegation })
    }

    /// Returns true if `account` is the manager of `bucket`, and has not agreed to pay for it.
    pub(super) fn is_awaiting_acceptance(&self, bucket: &BucketId, account: &PublicKey) -> Result<bool, StoreError> {
        Ok(UNACCEPTED.get(self.store, bucket)?.is_some()
            && self.get_delegation(bucket)?.is_some_and(|delegation| delegation.manager == *account)
            && self.get_payer(bucket)? != Some(*account))
    }

    /// Like [`Self::list_account_buckets`], without replaced buckets and those that the account has not agreed to pay for.
    pub(super) fn list_accepted_buckets(
        &self,
        filter: &BucketFilter,
        first_bucket: &BucketId,
    ) -> Result<BucketPage, StoreError> {
        let mut page = self.list_account_buckets(filter, first_bucket)?;
        for bucket in std::mem::take(&mut page.buckets) {
            let is_skipped =
                self.is_awaiting_acceptance(&bucket, &filter.account)? || self.has_open_successor(&bucket)?;
            page.buckets.extend((!is_skipped).then_some(bucket));
        }
        Ok(page)
    }

    /// Scans the agreements from `first_bucket` on. An index by account would add a row to every bucket, and save
    /// nothing for the account that pays for most of them.
    pub(super) fn list_account_buckets(
        &self,
        filter: &BucketFilter,
        first_bucket: &BucketId,
    ) -> Result<BucketPage, StoreError> {
        let mut rows = self.list_paid_terms(first_bucket, PAGE_BUCKET_COUNT + 1)?;
        let next_bucket = rows.split_off(rows.len().min(PAGE_BUCKET_COUNT)).first().map(|row| row.0);
        let (mut digests, last_bucket) = (BTreeMap::new(), rows.last().map_or(*first_bucket, |row| row.0));
        MANAGERS.scan_rows(self.store, first_bucket, &last_bucket, |bucket, row| {
            digests.extend(row.delegation.map(|digest| (bucket, digest)));
            ControlFlow::Continue(())
        })?;
        let (mut buckets, mut payers, mut managers) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for (bucket, term) in rows {
            let Some((payer, paid_until_ms)) = term else { continue };
            let payer = match payers.entry(payer) {
                Entry::Occupied(entry) => *entry.get(),
                Entry::Vacant(entry) => *entry.insert(self.get_current_key(&payer)?),
            };
            let digest = digests.get(&bucket);
            if let Some(digest) = digest.filter(|digest| !managers.contains_key(*digest)) {
                managers.insert(*digest, self.load_delegation(digest)?.manager);
            }
            let has_provider = |provider| {
                let epoch = self.find_active_epoch(&bucket)?;
                Ok::<_, StoreError>(epoch.is_some_and(|(record, _)| record.primaries.0.contains(&provider)))
            };
            if (payer == filter.account || digest.is_some_and(|digest| managers[digest] == filter.account))
                && filter.expires_before_ms.is_none_or(|time_ms| paid_until_ms < time_ms)
                && filter.provider.map_or(Ok(true), has_provider)?
            {
                buckets.push(bucket);
            }
        }
        Ok(BucketPage { buckets, next_bucket })
    }

    pub(super) fn summarize_buckets(&self, buckets: &[BucketId]) -> Result<BucketSummaries, StoreError> {
        let (mut answer, mut indexes) = (BucketSummaries::default(), BTreeMap::new());
        for bucket in buckets.iter().take(MAX_SUMMARIES_PER_QUERY) {
            let Some((entry, agreement)) = self.get_bucket(bucket)?.zip(self.get_agreement(bucket)?) else {
                answer.summaries.push(None);
                continue;
            };
            let row = MANAGERS.get(self.store, bucket)?.unwrap_or_default();
            if let Some(digest) = row.delegation.filter(|digest| !indexes.contains_key(digest)) {
                indexes.insert(digest, answer.delegations.len() as u32);
                answer.delegations.push(self.load_delegation(&digest)?);
            }
            let summary = BucketSummary {
                record: entry.record,
                agreement,
                delegation_version: row.version,
                latest_epoch: entry.migration.latest_epoch,
                target: entry.migration.target.map(|target| target.primaries),
                last_abort: entry.migration.last_abort,
            };
            answer.summaries.push(Some((summary, row.delegation.map(|digest| indexes[&digest]))));
        }
        Ok(answer)
    }
}
