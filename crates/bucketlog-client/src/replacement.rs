//! Replaces an owner's current bucket, the source, with another one, the target. An import and a switch both do this:
//!
//! 1. Fence the source. Its entries and grants are then final.
//! 2. Give the target those grants, behind a fence.
//! 3. Commit on the ledger, unless the source's generation has changed.
//! 4. Remove the target's fence.
//!
//! A fence is a policy that names its own bucket as the successor, and holds the grants with inverted keys. Any device of
//! the owner removes one that has expired. It increments the generation first, so a paused replacement cannot commit.

use bucketlog_proof::bucket_index::{get_first_index, is_share_index};
use bucketlog_proof::market::{
    Agreement, Delegation, LineageRecord, MarketAction, Replacement, ReplacementState, ReplacementStep,
};
use bucketlog_proof::policy::Successor;
use bucketlog_proof::{BucketId, Policy, SigningKey};

use crate::import_detection::{is_unfinished_import, may_be_reused_target};
use crate::lineage::Lineage;
use crate::optional_requests::{REPLACEMENT_TIMEOUT, try_within};
use crate::policy::MAX_CHANGE_ATTEMPTS;
use crate::{Bucket, Client, Error, ErrorKind, InputError, POLICY_LEASE, UnavailableCause};

/// The result of [`Client::switch_bucket`].
#[derive(Clone, Copy, Debug)]
pub struct Switched {
    /// False if the previous bucket's grants could not be read or may be outdated, so that no other key has access.
    pub has_grants: bool,
}

/// One attempt to replace a bucket.
pub(crate) struct Replacer {
    pub source: Bucket,
    pub source_index: u32,
    /// The source's state when it was opened, with the generation of this attempt's latest step.
    pub state: ReplacementState,
    pub agreement: Agreement,
    /// Whether the source may start with an import, if that is known without its primaries.
    pub may_be_import: Option<bool>,
    /// True if an earlier release has made the source current, while the ledger still marks it as an unfinished import.
    pub is_reused_target: bool,
    lineage: Lineage,
    /// The policy version of this attempt's fence in the source's log.
    fence_version: Option<u64>,
    /// True if this attempt has submitted a fence whose outcome is unknown.
    has_unconfirmed_fence: bool,
}

/// The final state of a fenced source.
pub(crate) struct FencedSource {
    /// The number of entries before the fence.
    pub size: u64,
    /// `None` if the source has [`ReplacementState::has_outdated_grants`].
    pub grants: Option<Policy>,
}

impl Client {
    /// Makes `owner`'s bucket `bucket_index` the current one for all devices, which undoes an import.
    ///
    /// That bucket takes the current one's grants and manager, but none of its entries. After
    /// [`UnavailableCause::AmbiguousSuccessor`] it has no grants and no manager, and may be one without a majority.
    ///
    /// The index of a shared folder's bucket switches only that folder.
    pub async fn switch_bucket(&self, owner: &SigningKey, bucket_index: u32) -> Result<Switched, Error> {
        self.switch_after(owner, bucket_index, std::future::ready(Ok(()))).await
    }

    /// Like [`Self::switch_bucket`], but awaits `prepare` before the commit, while no device can write to either bucket.
    pub(crate) async fn switch_after(
        &self,
        owner: &SigningKey,
        bucket_index: u32,
        prepare: impl Future<Output = Result<(), Error>>,
    ) -> Result<Switched, Error> {
        let target = self.open_owned_bucket(owner, bucket_index).await?;
        let (state, agreement) = self.get_replacement_state(target.id()).await?;
        if agreement.is_closed {
            return Err(InputError::DeletedTarget { bucket: target.id() }.into());
        }
        let mut lineage = match get_first_index(bucket_index) {
            0 => self.resolve_owner_lineage(owner).await?,
            first_index => self.resolve_lineage(&owner.account_key(), first_index, owner).await?,
        };
        if lineage.has_unknown_successor {
            let source = self.open_owned_bucket(owner, lineage.current_index).await?;
            source.append_policy(&Policy::default(), source.fetch_policy().await?.1).await?;
            let switch = Box::pin(self.switch_after(owner, bucket_index, prepare));
            return switch.await.map(|_| Switched { has_grants: false });
        }
        let is_candidate = lineage.select_candidate(bucket_index);
        match is_unfinished_import(&target, &state).await {
            Ok(true) => return Err(InputError::UnfinishedImport { bucket: target.id() }.into()),
            // A restore needs the choice even if every candidate is lost.
            Err(error) if !(is_candidate && error.kind() == ErrorKind::Unavailable) => return Err(error),
            _ => {}
        }
        let mut replacer = Replacer::open(self, owner, lineage).await?;
        if replacer.source_index == bucket_index && (is_candidate || !replacer.is_in_cycle()) {
            replacer.record_lineage().await?;
            if !replacer.state.has_outdated_grants {
                return target.get_successor_index().await.map(|_| Switched { has_grants: true });
            }
            target.remove_manager(replacer.state.generation).await?;
            // If this fails, the bucket stays fenced until a later command of the owner succeeds.
            try_within(REPLACEMENT_TIMEOUT, target.remove_expired_fence()).await;
            return Ok(Switched { has_grants: false });
        }
        replacer.begin_replacement(ReplacementStep::BeginSwitch { target_index: bucket_index }).await?;
        let switch = async {
            let grants = replacer.fence_source(true).await?.and_then(|fenced| fenced.grants);
            let has_grants = grants.is_some();
            replacer.fence_target(&target, bucket_index, &grants.unwrap_or_default()).await?;
            prepare.await?;
            replacer.copy_delegation(&target, false).await?;
            replacer.commit_target(&target, bucket_index).await.map(|()| Switched { has_grants })
        };
        let result = switch.await;
        if result.is_err() {
            replacer.abort_replacement().await;
        }
        result
    }

    /// Records on the ledger which buckets the imports of earlier releases have replaced, so that they refuse writes, and
    /// so that no successor of `owner` is inferred again. After an error, [`Self::switch_bucket`] does that.
    pub async fn record_successors(&self, owner: &SigningKey) -> Result<(), Error> {
        let lineage = self.resolve_owner_lineage(owner).await?;
        lineage.get_unambiguous_index()?;
        Replacer::open(self, owner, lineage).await?.record_certain_lineage().await
    }

    /// Records on the ledger a successor that only the log of `owner`'s `bucket` names, unless that log cannot be read.
    pub async fn record_logged_successor(&self, owner: &SigningKey, bucket: BucketId) -> Result<(), Error> {
        let Some(index) = self.find_bucket_index(&owner.account_key(), bucket).await? else { return Ok(()) };
        let (_, agreement) = self.get_replacement_state(bucket).await?;
        if agreement.is_closed || agreement.successor_index.is_some() {
            return Ok(());
        }
        let handle = self.open_bucket(bucket, owner).await?;
        let Some((_, Some(_))) = try_within(REPLACEMENT_TIMEOUT, handle.fetch_logged_successor()).await else {
            return Ok(());
        };
        let lineage = self.resolve_lineage(&owner.account_key(), index, owner).await?;
        Replacer::open(self, owner, lineage).await?.record_certain_lineage().await
    }

    /// Like [`Self::delete_bucket`], but fails if `bucket` has taken part in an import or a switch since it had the
    /// [`ReplacementState::generation`] `generation`. Call [`Self::record_logged_successor`] before reading that.
    pub async fn delete_unchanged_bucket(
        &self,
        owner: &SigningKey,
        bucket: BucketId,
        generation: u64,
    ) -> Result<(), Error> {
        match self.find_bucket_index(&owner.account_key(), bucket).await? {
            Some(index) => {
                self.execute_step(owner, index, generation, ReplacementStep::Delete).await?;
                self.wait_for_refund(bucket).await;
                Ok(())
            }
            None => self.delete_bucket(owner, bucket).await,
        }
    }

    /// Executes `step` for `owner`'s bucket `bucket_index`, if that still has `generation`.
    async fn execute_step(
        &self,
        owner: &SigningKey,
        bucket_index: u32,
        generation: u64,
        step: ReplacementStep,
    ) -> Result<(), Error> {
        let bucket = BucketId::derive(&owner.account_key(), bucket_index);
        let action = MarketAction::Replace(Replacement { bucket, bucket_index, generation, step });
        let result = self.execute_action(owner, action).await;
        if let Err(Error::LedgerRejected(_)) = result {
            self.check_generation(bucket, generation).await?;
        }
        result
    }

    async fn check_generation(&self, bucket: BucketId, generation: u64) -> Result<(), Error> {
        let is_current = self.get_replacement_state(bucket).await?.0.generation == generation;
        if is_current { Ok(()) } else { Err(UnavailableCause::ReplacementConflict { bucket }.into()) }
    }
}

impl Replacer {
    /// Changes nothing.
    pub async fn open(client: &Client, owner: &SigningKey, lineage: Lineage) -> Result<Self, Error> {
        let source = client.open_owned_bucket(owner, lineage.current_index).await?;
        let (mut state, agreement) = client.get_replacement_state(source.id()).await?;
        let is_reused_target = may_be_reused_target(&source, &state)
            || state.source_index.is_some_and(|index| lineage.unrecorded_indexes.contains(&index));
        state.is_unfinished_import &= !is_reused_target;
        if agreement.successor_index.is_some_and(|index| index != lineage.current_index) {
            return Err(UnavailableCause::ReplacementConflict { bucket: source.id() }.into());
        }
        Ok(Self {
            source,
            source_index: lineage.current_index,
            state,
            agreement,
            may_be_import: None,
            is_reused_target,
            lineage,
            fence_version: None,
            has_unconfirmed_fence: false,
        })
    }

    /// Invalidates every earlier attempt, and removes its fence.
    pub async fn begin_replacement(&mut self, step: ReplacementStep) -> Result<(), Error> {
        self.record_lineage().await?;
        if self.state.fence_expiry_ms.take().is_some() {
            self.abort_replacement().await;
        }
        self.execute_step(step).await
    }

    /// Fails if another device has begun or aborted a replacement since this attempt's latest step.
    pub async fn check_generation(&self) -> Result<(), Error> {
        self.source.client.check_generation(self.source.id(), self.state.generation).await
    }

    /// Fences the source in its log, or else on the ledger. Returns `None` if its final state cannot be read.
    pub async fn fence_source(&mut self, may_have_majority: bool) -> Result<Option<FencedSource>, Error> {
        if self.agreement.is_closed {
            return Ok(None);
        }
        if may_have_majority {
            self.execute_step(ReplacementStep::Fence { is_enforced: false }).await?;
            match bucketlog_runtime::time::timeout(REPLACEMENT_TIMEOUT, self.append_source_fence()).await {
                Ok(Ok(fenced)) => return Ok(Some(fenced)),
                Ok(Err(error)) if error == self.report_conflict() => return Err(error),
                _ => self.has_unconfirmed_fence = true,
            }
        }
        self.execute_step(ReplacementStep::Fence { is_enforced: true }).await?;
        // Primaries that only this device cannot reach receive the fence meanwhile.
        bucketlog_runtime::time::sleep(POLICY_LEASE).await;
        let read_source = async {
            let head = self.source.head().await?;
            let grants = self.source.fetch_policy_at(&head).await?.0.extract_grants(&self.source.record().owner);
            Ok(self.build_fenced_source(head.checkpoint.size, grants))
        };
        Ok(if may_have_majority { try_within(REPLACEMENT_TIMEOUT, read_source).await } else { None })
    }

    /// Appends a fence with `grants` to `target`, and returns its sequence number. The target's primaries cannot check
    /// the authors of `grants`, so this device becomes one of them.
    pub async fn fence_target(&self, target: &Bucket, target_index: u32, grants: &Policy) -> Result<u64, Error> {
        let (mut copied, mut grants) = (grants.list_grants(), grants.clone());
        copied.iter_mut().for_each(|grant| grant.add_author(target.key.public_key()));
        grants.replace_grants(copied);
        for _ in 0..MAX_CHANGE_ATTEMPTS {
            // In this order, the entry cannot follow a revocation in a target that another device has committed.
            let (_, version) = target.fetch_policy().await?;
            self.check_generation().await?;
            if !grants.members.is_empty() {
                target.register_members(&grants, version).await?;
            }
            if let Some(saved) = target.append_policy(&build_fence(&grants, target.id(), target_index), version).await?
            {
                return Ok(saved.sequence);
            }
        }
        Err(self.report_conflict())
    }

    /// Gives `target` the source's manager. With `is_new`, it keeps one that its sign-up request has chosen.
    pub async fn copy_delegation(&self, target: &Bucket, is_new: bool) -> Result<(), Error> {
        // A revocation may remove the source's manager while it is copied.
        for _ in 0..MAX_CHANGE_ATTEMPTS {
            if !self.update_delegation(target, is_new).await? {
                return Ok(());
            }
        }
        Err(self.report_conflict())
    }

    /// Returns false if `target` has the delegation that [`Self::copy_delegation`] selects.
    async fn update_delegation(&self, target: &Bucket, is_new: bool) -> Result<bool, Error> {
        let client = &target.client;
        let (source_status, status) =
            futures::try_join!(client.get_bucket_status(self.source.id()), client.get_bucket_status(target.id()))?;
        // The owner may have changed the source's delegation since it signed the request.
        let is_chosen = |requested: &Delegation| match &source_status.delegation {
            _ if status.summary.agreement.payer != self.agreement.payer => true,
            Some(current) => requested.manager == current.manager && allows_no_more_operators(requested, current),
            None => source_status.summary.delegation_version == 0,
        };
        // The owner may have revoked that manager in a bucket that an ambiguous lineage has discarded.
        let delegation = source_status.delegation.as_deref().filter(|_| !self.state.has_outdated_grants);
        if [delegation, source_status.delegation.as_deref()].contains(&status.delegation.as_deref())
            || is_new && status.delegation.as_deref().is_some_and(is_chosen)
        {
            return Ok(false);
        }
        // In this order, the change cannot follow a revocation in a target that another device has committed.
        self.check_generation().await?;
        client
            .replace_delegation(&target.key, target.id(), status.summary.delegation_version, delegation.cloned())
            .await?;
        Ok(true)
    }

    /// Makes the fenced `target` the current bucket, and removes its fence.
    pub async fn commit_target(&mut self, target: &Bucket, target_index: u32) -> Result<(), Error> {
        self.execute_step(ReplacementStep::Commit { target_index }).await?;
        target.remove_expired_fence().await?;
        // This refers the owner's devices to the target without the ledger.
        if let Some(version) = self.fence_version.filter(|_| target_index != self.source_index) {
            let successor = Successor { replaced_bucket: self.source.id(), bucket_index: target_index };
            let policy = Policy { successor: Some(successor.into()), ..Policy::default() };
            try_within(REPLACEMENT_TIMEOUT, self.source.append_policy(&policy, version)).await;
        }
        Ok(())
    }

    /// Removes the source's fence, unless the commit or another replacement has happened. If that fails, it expires.
    pub async fn abort_replacement(&mut self) {
        // Outdated grants stay behind the fence, whose removal after its expiry deletes them.
        if self.state.is_unfinished_import || self.agreement.is_closed || self.state.has_outdated_grants {
            return;
        }
        let result = self.execute_step(ReplacementStep::Commit { target_index: self.source_index }).await;
        let removal = async {
            match result {
                Err(error) if error == self.report_conflict() && !self.has_unconfirmed_fence => {
                    self.remove_own_fence().await
                }
                result => self.source.remove_fence(result.is_ok().then_some(self.state.generation)).await,
            }
        };
        try_within(REPLACEMENT_TIMEOUT, removal).await;
    }

    /// Removes the fence of this attempt, whose generation is outdated. It executes no ledger step, which would
    /// invalidate the attempt that holds the current generation. That one appends its own fence.
    async fn remove_own_fence(&self) -> Result<(), Error> {
        let Some(fence_version) = self.fence_version else { return Ok(()) };
        let (policy, version) = self.source.fetch_policy().await?;
        let (state, agreement) = self.source.client.get_replacement_state(self.source.id()).await?;
        if version == fence_version && agreement.successor_index.is_none() && is_fence_expired(&state, &agreement) {
            self.source.append_policy(&policy.extract_grants(&self.source.record().owner), version).await?;
        }
        Ok(())
    }

    pub fn report_conflict(&self) -> Error {
        UnavailableCause::ReplacementConflict { bucket: self.source.id() }.into()
    }

    fn build_fenced_source(&self, size: u64, grants: Policy) -> FencedSource {
        FencedSource { size, grants: (!self.state.has_outdated_grants).then_some(grants) }
    }

    fn is_in_cycle(&self) -> bool {
        self.lineage.unrecorded_indexes.contains(&self.source_index)
    }

    /// Records the lineage, unless that needs the owner's choice.
    async fn record_certain_lineage(mut self) -> Result<(), Error> {
        let is_certain = self.lineage.candidate_indexes.is_empty() && !self.is_in_cycle();
        if is_certain { self.record_lineage().await } else { Ok(()) }
    }

    /// Makes the source the successor, on the ledger, of the buckets that only logs or inference show it to replace.
    async fn record_lineage(&mut self) -> Result<(), Error> {
        let Bucket { client, key, .. } = self.source.clone();
        let (owner, bucket_index) = (key.account_key(), self.source_index);
        let is_ambiguous = !self.lineage.candidate_indexes.is_empty();
        if std::mem::take(&mut self.is_reused_target) && !is_ambiguous {
            self.execute_step(ReplacementStep::MarkUnrecordedImport).await?;
        }
        let mut replaced_indexes = [&self.lineage.unrecorded_indexes[..], &self.lineage.candidate_indexes].concat();
        replaced_indexes.retain(|index| *index != bucket_index);
        if !self.lineage.ends_inference {
            // The lineage of bucket 0 may lead to the source only because that counts as an unrecorded import.
            if self.state.generation == 0
                && bucket_index > 0
                && !is_share_index(bucket_index)
                && !client.has_recorded_lineage(&owner).await?
                && self.may_be_import().await?
            {
                self.execute_step(ReplacementStep::MarkUnrecordedImport).await?;
            }
            for target_index in replaced_indexes {
                self.execute_step(ReplacementStep::BeginSwitch { target_index }).await?;
            }
            return Ok(());
        }
        let mut deleted_indexes = client.list_deleted_sources(&owner, bucket_index).await?;
        deleted_indexes.retain(|index| !replaced_indexes.contains(index));
        if !deleted_indexes.is_empty() && self.may_be_import().await? {
            // A device on an omitted bucket needs a switch.
            replaced_indexes.extend(deleted_indexes);
            replaced_indexes.truncate(LineageRecord::MAX_REPLACED_COUNT);
        }
        let (bucket, generation) = (self.source.id(), self.state.generation);
        let record = LineageRecord { bucket, bucket_index, generation, replaced_indexes, is_ambiguous };
        let result = client.execute_action(&key, MarketAction::RecordLineage(record)).await;
        if let Err(Error::LedgerRejected(_)) = result {
            self.check_generation().await?;
            if client.has_recorded_lineage(&owner).await? {
                return Err(self.report_conflict());
            }
        }
        result?;
        self.state.generation += u64::from(is_ambiguous);
        self.state.has_outdated_grants |= is_ambiguous;
        Ok(())
    }

    /// Returns true if the source may be, or continues, an import by an earlier release.
    async fn may_be_import(&self) -> Result<bool, Error> {
        let Bucket { client, key, .. } = &self.source;
        match self.may_be_import {
            Some(may_be_import) => Ok(may_be_import || self.state.continues_unrecorded_import),
            None => client.may_be_unrecorded_import(&key.account_key(), self.source_index, key).await,
        }
    }

    pub async fn execute_step(&mut self, step: ReplacementStep) -> Result<(), Error> {
        self.source.client.execute_step(&self.source.key, self.source_index, self.state.generation, step).await?;
        self.state.generation += 1;
        Ok(())
    }

    /// It appends a fence even after another one, which outdates any removal of that one in flight.
    async fn append_source_fence(&mut self) -> Result<FencedSource, Error> {
        for _ in 0..MAX_CHANGE_ATTEMPTS {
            let (id, (policy, version)) = (self.source.id(), self.source.fetch_policy().await?);
            self.check_generation().await?;
            let has_successor = policy.get_successor_index(&id).is_some_and(|index| index != self.source_index);
            // The owner's choice among several buckets voids a successor in the log.
            if has_successor && !self.is_in_cycle() && !self.state.has_outdated_grants {
                break;
            }
            let grants = policy.extract_grants(&self.source.record().owner);
            if let Some(saved) =
                self.source.append_policy(&build_fence(&grants, id, self.source_index), version).await?
            {
                self.fence_version = Some(version.saturating_add(1));
                return Ok(self.build_fenced_source(saved.sequence, grants));
            }
        }
        Err(self.report_conflict())
    }
}

impl Bucket {
    /// Like [`Self::get_policy`], but returns the grants behind a fence in place of the fence.
    pub async fn get_grants(&self) -> Result<Policy, Error> {
        Ok(self.get_policy().await?.extract_grants(&self.record().owner))
    }

    /// Removes the fence of the owner's current bucket if it has expired. It does nothing if another device is faster.
    pub(crate) async fn remove_expired_fence(&self) -> Result<(), Error> {
        self.remove_fence(None).await
    }

    /// `aborted_generation` is one that the caller's own abort has produced, and that no replacement can therefore hold.
    async fn remove_fence(&self, aborted_generation: Option<u64>) -> Result<(), Error> {
        // In this order, a fence that is appended after the increment outdates the removal.
        let (policy, version) = self.fetch_policy().await?;
        let (state, agreement) = self.client.get_replacement_state(self.id()).await?;
        let (owner, logged_index) = (self.record().owner, policy.get_successor_index(&self.id()));
        let is_expired = is_fence_expired(&state, &agreement);
        let fence_index = agreement.successor_index.or(logged_index);
        let own_index = match fence_index {
            Some(index) => Some(index).filter(|index| BucketId::derive(&owner, *index) == self.id()),
            None => self.client.find_bucket_index(&owner, self.id()).await?,
        };
        let Some(index) = own_index.filter(|_| is_expired && !state.is_unfinished_import) else { return Ok(()) };
        let removal = async {
            let mut generation = state.generation;
            if state.has_outdated_grants {
                self.remove_outdated_access(index, generation, version).await?;
                return Box::pin(self.remove_fence(None)).await;
            }
            // No attempt has announced a fence since the last commit or abort, so none can commit with this one.
            let is_abandoned = state.fence_expiry_ms == Some(0) && agreement.successor_index.is_none();
            if fence_index.is_some() && !is_abandoned && aborted_generation != Some(generation) {
                let abort = ReplacementStep::Commit { target_index: index };
                self.client.execute_step(&self.key, index, generation, abort).await?;
                generation += 1;
            }
            if logged_index == Some(index) {
                self.append_policy(&policy.extract_grants(&owner), version).await?;
            }
            self.client.execute_step(&self.key, index, generation, ReplacementStep::Finish).await
        };
        match removal.await {
            Err(Error::Unavailable(UnavailableCause::ReplacementConflict { .. })) => Ok(()),
            result => result,
        }
    }

    /// Removes the manager, and replaces the policy `version` with a fence that has no grants.
    async fn remove_outdated_access(&self, index: u32, generation: u64, version: u64) -> Result<(), Error> {
        self.remove_manager(generation).await?;
        let saved = self.append_policy(&build_fence(&Policy::default(), self.id(), index), version).await?;
        saved.ok_or(UnavailableCause::ReplacementConflict { bucket: self.id() })?;
        self.client.execute_step(&self.key, index, generation, ReplacementStep::MarkGrants { is_outdated: false }).await
    }

    /// Removes the manager if the bucket still has `generation`. It needs no primary.
    async fn remove_manager(&self, generation: u64) -> Result<(), Error> {
        let status = self.client.get_bucket_status(self.id()).await?;
        // In this order, the removal cannot follow a later `manager set`.
        self.client.check_generation(self.id(), generation).await?;
        if status.delegation.is_some() {
            self.client.replace_delegation(&self.key, self.id(), status.summary.delegation_version, None).await?;
        }
        Ok(())
    }
}

fn is_fence_expired(state: &ReplacementState, agreement: &Agreement) -> bool {
    state.fence_expiry_ms.is_none_or(|time_ms| time_ms <= agreement.time_ms)
}

fn build_fence(grants: &Policy, replaced_bucket: BucketId, bucket_index: u32) -> Policy {
    Policy {
        successor: Some(Successor { replaced_bucket, bucket_index }.into()),
        ..grants.to_consistent().to_inactive()
    }
}

fn allows_no_more_operators(delegation: &Delegation, other: &Delegation) -> bool {
    match &delegation.operators {
        Some(operators) => operators.iter().all(|operator| other.allows_operator(operator)),
        None => other.operators.is_none(),
    }
}
