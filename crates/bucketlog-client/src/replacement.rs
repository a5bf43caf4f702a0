//! Replaces an owner's current bucket, the source, with another one, the target. An import and a switch both do this:
//!
//! 1. Fence the source. Its entries and grants are then final.
//! 2. Give the target those grants, behind a fence.
//! 3. Commit on the ledger, unless the source's generation has changed.
//! 4. Remove the target's fence.
//!
//! A fence is a policy that names its own bucket as the successor, and holds the grants with inverted keys. Any device of
//! the owner removes one that has expired. It increments the generation first, so a paused replacement cannot commit.

use std::collections::BTreeSet;

use bucketlog_proof::market::{Agreement, Delegation, MarketAction, Replacement, ReplacementState, ReplacementStep};
use bucketlog_proof::policy::Successor;
use bucketlog_proof::{BucketId, Policy, PublicKey, SigningKey};

use crate::import_detection::{ends_with_device_write, is_unfinished_import, may_be_reused_target};
use crate::policy::MAX_CHANGE_ATTEMPTS;
use crate::successor::{Lineage, REPLACEMENT_TIMEOUT, try_within};
use crate::{Bucket, Client, Error, InputError, POLICY_LEASE, UnavailableCause};

/// The result of [`Client::switch_bucket`].
#[derive(Clone, Copy, Debug)]
pub struct Switched {
    /// False if the previous bucket's grants could not be read, so that no other key has access.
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
    /// `None` if a candidate may have replaced the source, whose grants are then outdated.
    pub grants: Option<Policy>,
}

impl Client {
    /// Makes `owner`'s bucket `bucket_index` the current one for all devices, which undoes an import.
    ///
    /// That bucket takes the current one's grants and manager, but none of its entries.
    pub async fn switch_bucket(&self, owner: &SigningKey, bucket_index: u32) -> Result<Switched, Error> {
        let target = self.open_owned_bucket(owner, bucket_index).await?;
        let (state, agreement) = self.get_replacement_state(target.id()).await?;
        if agreement.is_closed {
            return Err(InputError::DeletedTarget { bucket: target.id() }.into());
        }
        if is_unfinished_import(&target, &state).await? {
            return Err(InputError::UnfinishedImport { bucket: target.id() }.into());
        }
        let mut replacer = Replacer::open(self, owner, self.resolve_owner_lineage(owner).await?).await?;
        // A candidate may have revoked the target's keys.
        if replacer.source_index == bucket_index && replacer.has_certain_source() {
            replacer.record_lineage().await?;
            return target.get_successor_index().await.map(|_| Switched { has_grants: true });
        }
        replacer.begin_replacement(ReplacementStep::BeginSwitch { target_index: bucket_index }).await?;
        let switch = async {
            let grants = replacer.fence_source(true).await?.and_then(|fenced| fenced.grants);
            let has_grants = grants.is_some();
            replacer.fence_target(&target, bucket_index, &grants.unwrap_or_default()).await?;
            replacer.copy_delegation(&target, false).await?;
            replacer.commit_target(&target, bucket_index).await.map(|()| Switched { has_grants })
        };
        let result = switch.await;
        if result.is_err() {
            replacer.abort_replacement().await;
        }
        result
    }

    /// Records on the ledger which buckets the imports of earlier releases have replaced, so that they refuse writes.
    pub async fn record_successors(&self, owner: &SigningKey) -> Result<(), Error> {
        let lineage = self.resolve_owner_lineage(owner).await?;
        lineage.get_unambiguous_index()?;
        let mut replacer = Replacer::open(self, owner, lineage).await?;
        if replacer.has_certain_source() { replacer.record_lineage().await } else { Ok(()) }
    }

    /// Records on the ledger a successor that only the log of `owner`'s `bucket` names, unless that log cannot be read.
    pub async fn record_logged_successor(&self, owner: &SigningKey, bucket: BucketId) -> Result<(), Error> {
        let Some(index) = self.find_bucket_index(&owner.public_key(), bucket).await? else { return Ok(()) };
        let (_, agreement) = self.get_replacement_state(bucket).await?;
        if agreement.is_closed || agreement.successor_index.is_some() {
            return Ok(());
        }
        let handle = self.open_bucket(bucket, owner).await?;
        let Some((_, Some(_))) = try_within(REPLACEMENT_TIMEOUT, handle.fetch_logged_successor()).await else {
            return Ok(());
        };
        let lineage = self.resolve_lineage(&owner.public_key(), index, owner).await?;
        let mut replacer = Replacer::open(self, owner, lineage).await?;
        if replacer.has_certain_source() { replacer.record_lineage().await } else { Ok(()) }
    }

    /// Like [`Self::delete_bucket`], but fails if `bucket` has taken part in an import or a switch since it had the
    /// [`ReplacementState::generation`] `generation`. Call [`Self::record_logged_successor`] before reading that.
    pub async fn delete_unchanged_bucket(
        &self,
        owner: &SigningKey,
        bucket: BucketId,
        generation: u64,
    ) -> Result<(), Error> {
        match self.find_bucket_index(&owner.public_key(), bucket).await? {
            Some(index) => self.execute_step(owner, index, generation, ReplacementStep::Delete).await,
            None => self.delete_bucket(owner, bucket).await,
        }
    }

    /// Finishes a replacement that was interrupted after its commit or abort, and so keeps the ledger from creating
    /// `owner`'s bucket `new_index`.
    pub async fn finish_replacement(&self, owner: &SigningKey, new_index: u32) -> Result<(), Error> {
        let (mut next_index, mut visited_indexes) = (new_index.checked_sub(1), BTreeSet::new());
        while let Some(index) = next_index.filter(|index| visited_indexes.insert(*index)) {
            let id = BucketId::derive(&owner.public_key(), index);
            let (state, agreement) = match self.get_replacement_state(id).await {
                Err(Error::BucketNotFound { .. }) => break,
                result => result?,
            };
            next_index = agreement.successor_index.or(state.source_index).filter(|next_index| *next_index != index);
            if next_index.is_none() && state.fence_expiry_ms == Some(0) && !agreement.is_closed {
                let bucket = self.open_bucket(id, owner).await?;
                if try_within(REPLACEMENT_TIMEOUT, bucket.remove_expired_fence()).await.is_none() {
                    // The loss of the bucket must not prevent its restore.
                    self.execute_step(owner, index, state.generation, ReplacementStep::Finish).await?;
                }
            }
        }
        Ok(())
    }

    /// Executes `step` for `owner`'s bucket `bucket_index`, if that still has `generation`.
    async fn execute_step(
        &self,
        owner: &SigningKey,
        bucket_index: u32,
        generation: u64,
        step: ReplacementStep,
    ) -> Result<(), Error> {
        let bucket = BucketId::derive(&owner.public_key(), bucket_index);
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
        self.abort_earlier_attempt().await;
        self.execute_step(step).await?;
        self.stop_unrecorded_import().await
    }

    /// Makes the source the successor of a bucket to which an import of format version 2 may still be copying. That import
    /// would take the source's fence for a successor, and succeed without replacing it.
    async fn stop_unrecorded_import(&mut self) -> Result<(), Error> {
        let Bucket { client, key, .. } = self.source.clone();
        let bucket_count = client.find_unused_bucket_index(&key.public_key()).await?;
        // Its bucket was the owner's last one before this attempt.
        for target_index in bucket_count.saturating_sub(2).max(self.source_index.saturating_add(1))..bucket_count {
            let id = BucketId::derive(&key.public_key(), target_index);
            let (state, agreement) = client.get_replacement_state(id).await?;
            if state.generation > 0 || agreement.is_closed || agreement.successor_index.is_some() {
                continue;
            }
            let is_copying = async {
                let bucket = client.open_bucket(id, &key).await?;
                let size = bucket.head().await?.checkpoint.size;
                Ok(is_unfinished_import(&bucket, &state).await? && !ends_with_device_write(&bucket, size).await?)
            };
            if try_within(REPLACEMENT_TIMEOUT, is_copying).await == Some(true) {
                self.execute_step(ReplacementStep::BeginSwitch { target_index }).await?;
            }
        }
        Ok(())
    }

    /// Removes the fence of an earlier attempt, during which the ledger creates no further bucket for the owner.
    pub async fn abort_earlier_attempt(&mut self) {
        if self.state.fence_expiry_ms.take().is_some() {
            self.abort_replacement().await;
        }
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
            let grants = extract_grants(&self.source.fetch_policy_at(&head).await?.0, &self.source.record().owner);
            Ok(self.build_fenced_source(head.checkpoint.size, grants))
        };
        Ok(if may_have_majority { try_within(REPLACEMENT_TIMEOUT, read_source).await } else { None })
    }

    /// Appends a fence with `grants` to `target`, and returns its sequence number.
    pub async fn fence_target(&self, target: &Bucket, target_index: u32, grants: &Policy) -> Result<u64, Error> {
        for _ in 0..MAX_CHANGE_ATTEMPTS {
            // In this order, the entry cannot follow a revocation in a target that another device has committed.
            let (_, version) = target.fetch_policy().await?;
            self.check_generation().await?;
            if let Some(saved) = target.append_policy(&build_fence(grants, target.id(), target_index), version).await? {
                return Ok(saved.sequence);
            }
        }
        Err(self.report_conflict())
    }

    /// Gives `target` the source's manager. With `is_new`, it keeps one that its sign-up request has chosen.
    pub async fn copy_delegation(&self, target: &Bucket, is_new: bool) -> Result<(), Error> {
        let client = &target.client;
        let (source_status, status) =
            futures::try_join!(client.get_bucket_status(self.source.id()), client.get_bucket_status(target.id()))?;
        // The owner may have changed the source's delegation since it signed the request.
        let is_chosen = |requested: &Delegation| match &source_status.delegation {
            _ if status.summary.agreement.payer != self.agreement.payer => true,
            Some(current) => requested.manager == current.manager && allows_no_more_operators(requested, current),
            None => source_status.summary.delegation_version == 0,
        };
        if status.delegation == source_status.delegation
            || is_new && status.delegation.as_deref().is_some_and(is_chosen)
        {
            return Ok(());
        }
        // The owner may have revoked that manager in a candidate that has replaced the source.
        let delegation = source_status.delegation.as_deref().filter(|_| !self.may_have_outdated_grants());
        // In this order, the change cannot follow a revocation in a target that another device has committed.
        self.check_generation().await?;
        client
            .replace_delegation(&target.key, target.id(), status.summary.delegation_version, delegation.cloned())
            .await
    }

    /// Makes the fenced `target` the current bucket, and removes its fence.
    pub async fn commit_target(&mut self, target: &Bucket, target_index: u32) -> Result<(), Error> {
        self.execute_step(ReplacementStep::Commit { target_index }).await?;
        target.remove_expired_fence().await?;
        // This refers the owner's devices to the target without the ledger, and those of format version 2 at all.
        if let Some(version) = self.fence_version.filter(|_| target_index != self.source_index) {
            let successor = Successor { replaced_bucket: self.source.id(), bucket_index: target_index };
            let policy = Policy { successor: Some(successor.into()), ..Policy::default() };
            try_within(REPLACEMENT_TIMEOUT, self.source.append_policy(&policy, version)).await;
        }
        Ok(())
    }

    /// Removes the source's fence, unless the commit or another replacement has happened. If that fails, it expires.
    pub async fn abort_replacement(&mut self) {
        if self.state.is_unfinished_import || self.agreement.is_closed {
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
            self.source.append_policy(&extract_grants(&policy, &self.source.record().owner), version).await?;
        }
        Ok(())
    }

    pub fn report_conflict(&self) -> Error {
        UnavailableCause::ReplacementConflict { bucket: self.source.id() }.into()
    }

    fn build_fenced_source(&self, size: u64, grants: Policy) -> FencedSource {
        FencedSource { size, grants: (!self.may_have_outdated_grants()).then_some(grants) }
    }

    fn is_in_cycle(&self) -> bool {
        self.lineage.unrecorded_indexes.contains(&self.source_index)
    }

    fn has_certain_source(&self) -> bool {
        !self.may_have_outdated_grants() && !self.is_in_cycle()
    }

    fn may_have_outdated_grants(&self) -> bool {
        !self.lineage.candidate_indexes.is_empty() || self.state.has_outdated_grants
    }

    /// Removes the source's manager and grants. Returns false if its primaries do not save the policy.
    async fn remove_access(&self) -> Result<bool, Error> {
        let source @ Bucket { client, key, .. } = &self.source;
        if self.agreement.is_closed {
            return Ok(false);
        }
        let status = client.get_bucket_status(source.id()).await?;
        if status.delegation.is_some() {
            self.check_generation().await?;
            client.replace_delegation(key, source.id(), status.summary.delegation_version, None).await?;
        }
        let remove_grants = async {
            let (policy, version) = source.fetch_policy().await?;
            self.check_generation().await?;
            let empty = Policy { successor: policy.successor.clone(), ..Policy::default() };
            Ok(policy == empty || source.append_policy(&empty, version).await?.is_some())
        };
        Ok(try_within(REPLACEMENT_TIMEOUT, remove_grants).await == Some(true))
    }

    /// Makes the source the successor, on the ledger, of the buckets that earlier releases have left.
    async fn record_lineage(&mut self) -> Result<(), Error> {
        // A candidate may have revoked the source's keys, which nothing shows once it is recorded.
        let has_outdated_grants = self.may_have_outdated_grants() && !self.remove_access().await?;
        if std::mem::take(&mut self.is_reused_target) {
            self.execute_step(ReplacementStep::MarkUnrecordedImport).await?;
        }
        // Buckets that the lineage lacks may lead to the source only because it counts as an unrecorded import.
        if self.state.generation == 0 && self.source_index > 0 {
            let Bucket { client, key, .. } = &self.source;
            let may_be_import = match self.may_be_import {
                Some(may_be_import) => may_be_import,
                None => client.may_be_unrecorded_import(&key.public_key(), self.source_index, key).await?,
            };
            if may_be_import {
                self.execute_step(ReplacementStep::MarkUnrecordedImport).await?;
            }
        }
        if has_outdated_grants != self.state.has_outdated_grants {
            self.execute_step(ReplacementStep::MarkGrants { is_outdated: has_outdated_grants }).await?;
        }
        let indexes = self.lineage.unrecorded_indexes.iter().chain(&self.lineage.candidate_indexes);
        for target_index in Vec::from_iter(indexes.copied().filter(|index| *index != self.source_index)) {
            self.execute_step(ReplacementStep::BeginSwitch { target_index }).await?;
        }
        Ok(())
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
            if policy.get_successor_index(&id).is_some_and(|index| index != self.source_index) && !self.is_in_cycle() {
                break;
            }
            let grants = extract_grants(&policy, &self.source.record().owner);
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
        Ok(extract_grants(&self.get_policy().await?, &self.record().owner))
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
            // No attempt has announced a fence since the last commit or abort, so none can commit with this one.
            let is_abandoned = state.fence_expiry_ms == Some(0) && agreement.successor_index.is_none();
            if fence_index.is_some() && !is_abandoned && aborted_generation != Some(generation) {
                let abort = ReplacementStep::Commit { target_index: index };
                self.client.execute_step(&self.key, index, generation, abort).await?;
                generation += 1;
            }
            if logged_index == Some(index) {
                self.append_policy(&extract_grants(&policy, &owner), version).await?;
            }
            self.client.execute_step(&self.key, index, generation, ReplacementStep::Finish).await
        };
        match removal.await {
            Err(Error::Unavailable(UnavailableCause::ReplacementConflict { .. })) => Ok(()),
            result => result,
        }
    }
}

/// Returns the grants that `policy`, of a bucket of `owner`, has in force or behind a fence.
pub(crate) fn extract_grants(policy: &Policy, owner: &PublicKey) -> Policy {
    match policy.successor.as_deref() {
        Some(successor) if BucketId::derive(owner, successor.bucket_index) == successor.replaced_bucket => {
            Policy { successor: None, ..policy.to_inactive() }
        }
        _ if policy.has_inverted_keys(owner) => Policy::default(),
        _ => Policy { successor: None, ..policy.clone() },
    }
}

fn is_fence_expired(state: &ReplacementState, agreement: &Agreement) -> bool {
    state.fence_expiry_ms.is_none_or(|time_ms| time_ms <= agreement.time_ms)
}

fn build_fence(grants: &Policy, replaced_bucket: BucketId, bucket_index: u32) -> Policy {
    Policy { successor: Some(Successor { replaced_bucket, bucket_index }.into()), ..grants.to_inactive() }
}

fn allows_no_more_operators(delegation: &Delegation, other: &Delegation) -> bool {
    match &delegation.operators {
        Some(operators) => operators.iter().all(|operator| other.allows_operator(operator)),
        None => other.operators.is_none(),
    }
}
