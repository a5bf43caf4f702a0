//! Copies an archive into a new bucket, which then replaces the owner's current one.

use std::ops::Range;

use bucketlog_proof::bucket_index::get_first_index;
use bucketlog_proof::limits::{ENTRY_CHARGE_BYTES, MAX_ENTRIES_PER_SIGNATURE};
use bucketlog_proof::market::{Agreement, Delegation, MONTH_MS, Plan, Purchase, ReplacementStep};
use bucketlog_proof::{BucketId, Credits, EntryKind, Policy, Primaries, PublicKey, SigningKey};

use super::import_check::{Relation, check_unavailable_bucket, compare_bucket, find_write, refuse_import};
use super::import_copy::{Copier, ImportSource, ImportedLog, find_device_write, has_only_policies};
use super::{Archive, CopyProgress};
use crate::import_detection::may_begin_import;
use crate::optional_requests::{REPLACEMENT_TIMEOUT, try_within};
use crate::replacement::{FencedSource, Replacer};
use crate::{Bucket, Client, Error, ErrorKind, ImportConflict, InputError, PrepaidTerms, UnavailableCause};

/// The number of unused indexes at which an import looks for the archive's bucket.
const MAX_LOST_BUCKET_COUNT: usize = 1024;
/// Each failed import divides the entries that the next sends at once by this. Single entries cannot be reordered.
const GROUP_LENGTH_DIVISOR: u64 = 32;
/// How often an import copies the writes that were saved meanwhile, before it fences the bucket for the rest.
const CATCH_UP_COUNT: usize = 3;

/// The options of [`Client::import_archive`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ImportOptions {
    /// The new bucket's primaries. The default is [`Client::select_primaries`].
    pub primaries: Option<Primaries>,
    /// The most that the owner pays, including a new bucket's initial plan and term.
    pub max_cost: Option<Credits>,
    /// Copies only the archive, whatever else the replaced bucket holds or may hold.
    pub is_rollback: bool,
    /// Pays for this long and for the copied bytes, instead of for the replaced bucket's term and plan.
    pub term_ms: Option<u64>,
    /// The index of the bucket whose last successor is replaced. The default is the archive's bucket, or else 0. For
    /// a shared folder it is the one of [`Archive::open_share`].
    pub replaced_index: Option<u32>,
}

/// The result of [`Client::import_archive`].
#[derive(Clone, Debug)]
pub struct Imported {
    /// The new bucket.
    pub bucket: Bucket,
    /// Its index among the owner's buckets.
    pub bucket_index: u32,
    /// The index of the bucket that this call has replaced.
    pub replaced_index: Option<u32>,
    /// The number of the archive's entries that an earlier attempt had copied.
    pub resumed_count: u64,
    /// The number of entries that were copied from the replaced bucket, after those of the archive.
    pub later_count: u64,
    /// What the owner paid, including the bucket's creation.
    pub cost: Credits,
    /// The account that paid for the replaced bucket, if the owner has revoked its delegation and now pays itself.
    pub former_payer: Option<PublicKey>,
    /// The archive's granted keys, if no fresh policy could confirm them. They have no access to the new bucket.
    pub ungranted_keys: Vec<PublicKey>,
    /// The entries that are lost or damaged in the archive, and that this call has left out.
    pub omitted_ranges: Vec<Range<u64>>,
    /// The number of the archive's unconfirmed entries that this call has left out, because its bucket has not saved them
    /// and a revoked device may have added them.
    pub omitted_unconfirmed_count: u64,
    /// True if an earlier import of the archive had made the current bucket, so that this call has changed nothing.
    pub is_repeated: bool,
}

/// What the bucket of an import needs. It is the result of [`Client::plan_import`].
#[derive(Clone, Debug, Default)]
pub struct ImportPlan {
    /// The number of entries to copy.
    pub entry_count: u64,
    /// The total length of their blobs.
    pub byte_count: u64,
    /// The replaced bucket's plan, unless [`ImportOptions::term_ms`] is set.
    pub kept_plan: Plan,
    /// The end of the replaced bucket's term, or of [`ImportOptions::term_ms`].
    pub paid_until_ms: u64,
    /// They replace `paid_until_ms` if another account creates the bucket, unless [`ImportOptions::term_ms`] is set.
    pub prepaid_terms: PrepaidTerms,
    /// The replaced bucket's manager.
    pub delegation: Option<Delegation>,
}

/// The bucket that an import replaces.
struct Predecessor {
    replacer: Replacer,
    /// `None` if it has no majority or is deleted.
    size: Option<u64>,
    /// `None` if it is not compared with the archive.
    relation: Option<Relation>,
}

impl ImportOptions {
    fn get_first_index(&self) -> u32 {
        get_first_index(self.replaced_index.unwrap_or(0))
    }
}

impl ImportPlan {
    /// Returns the plan to buy if the new bucket's is too small.
    pub fn get_min_plan(&self) -> Plan {
        // The import itself uses half of the month's writes.
        let write_bytes =
            self.byte_count.saturating_mul(2).saturating_add(self.entry_count.saturating_mul(ENTRY_CHARGE_BYTES));
        Plan {
            quota_bytes: self.byte_count.max(self.kept_plan.quota_bytes),
            monthly_write_bytes: write_bytes.max(self.kept_plan.monthly_write_bytes),
        }
    }

    /// Returns the quota for a sign-up request, whose payer buys twice as many bytes of monthly writes.
    pub fn get_request_quota_bytes(&self) -> u64 {
        let copy = Self { entry_count: self.entry_count, byte_count: self.byte_count, ..Self::default() };
        copy.get_min_plan().monthly_write_bytes.div_ceil(2).max(self.kept_plan.quota_bytes)
    }

    /// Returns what `owner` has to buy for `bucket`, unless its `agreement` suffices.
    fn build_purchase(
        &self,
        owner: &PublicKey,
        bucket: BucketId,
        agreement @ &Agreement { payer, plan, limits, time_ms, .. }: &Agreement,
        options: &ImportOptions,
    ) -> Option<Purchase> {
        let (mut required_until_ms, mut paid_until_ms) = (self.paid_until_ms, self.paid_until_ms);
        if payer != *owner && options.term_ms.is_none() {
            let (terms, owner_until_ms) = (&self.prepaid_terms, self.prepaid_terms.get_term_ms(owner));
            required_until_ms = owner_until_ms.max(terms.get_min_payer_term_ms(agreement));
            paid_until_ms = owner_until_ms.max(terms.get_term_ms(&payer));
        }
        let is_sufficient = limits.check_entry_count(EntryKind::Blob, 2 * self.entry_count, self.byte_count).is_ok()
            && self.byte_count <= limits.write_limit_bytes
            && self.get_min_plan().quota_bytes <= limits.quota_bytes
            // A sign-up request cannot state a write allowance.
            && (payer != *owner || self.kept_plan.monthly_write_bytes <= plan.monthly_write_bytes)
            && required_until_ms.max(time_ms + 1) <= limits.paid_until_ms;
        let min_paid_until_ms = paid_until_ms.max(time_ms.saturating_add(options.term_ms.unwrap_or(MONTH_MS)));
        let (buckets, min_plan) = (vec![bucket], self.get_min_plan());
        (!is_sufficient).then_some(Purchase { buckets, min_plan, min_paid_until_ms, max_cost: Credits::ZERO })
    }
}

impl Imported {
    fn new(bucket: Bucket, bucket_index: u32, resumed_count: u64) -> Self {
        Self {
            bucket,
            bucket_index,
            replaced_index: None,
            resumed_count,
            later_count: 0,
            cost: Credits::ZERO,
            former_payer: None,
            ungranted_keys: Vec::new(),
            omitted_ranges: Vec::new(),
            omitted_unconfirmed_count: 0,
            is_repeated: false,
        }
    }
}

impl Client {
    /// Copies every entry of `archive` to the same sequence number of a new bucket of `owner`.
    ///
    /// Kinds and blobs are unchanged, each policy becomes [inactive](Policy::to_imported), `owner` becomes the writer, and
    /// a deleted entry gets an empty blob. A collapse entry, a collapsed entry or a lost one becomes a delete entry that
    /// covers nothing. It continues in `owner`'s last bucket if that is empty or holds the start of this import, and
    /// otherwise creates the next one as [`Self::create_bucket`] does.
    ///
    /// The new bucket becomes the [successor](Bucket::get_successor_index) of the current one, and takes its later entries,
    /// grants, manager, plan and term. If that would discard a saved write, the error is [`InputError::ImportConflict`].
    /// If another account renews the current bucket, it is [`InputError::RequestRequired`] until that one has created the next.
    pub async fn import_archive(
        &self,
        archive: &Archive,
        owner: &SigningKey,
        options: ImportOptions,
        report_progress: impl FnMut(CopyProgress),
    ) -> Result<Imported, Error> {
        self.import_with_check(archive, owner, options, |_| std::future::ready(Ok(Vec::new())), report_progress).await
    }

    /// Like [`Self::import_archive`], but fails with [`InputError::ForgedEntry`] if `list_forged_entries` returns an entry
    /// that would pass for another granted key's once its writer is unknown. After [`Archive::allow_damage`], it omits
    /// those of the archive instead. It checks only logs in which a granted key has been allowed to delete.
    pub async fn import_with_check<Check: Future<Output = Result<Vec<u64>, Error>>>(
        &self,
        archive: &Archive,
        owner: &SigningKey,
        options: ImportOptions,
        list_forged_entries: impl Fn(ImportSource) -> Check,
        mut report_progress: impl FnMut(CopyProgress),
    ) -> Result<Imported, Error> {
        let unconfirmed_count = archive.summary().unconfirmed_count;
        let archive = &Box::pin(self.select_authentic_entries(archive, owner, &options)).await?;
        // The checks must see the same losses as the copy, even on a failing disk.
        let mut log = ImportedLog::open(archive).await?;
        let devices = self.get_confirmed_device_set(owner.account_key()).await?.into_iter().flat_map(|set| set.devices);
        log.owner_keys = devices.map(|device| device.key).chain([owner.account_key()]).collect();
        if log.has_deleter {
            log.omit_forged_entries(archive, list_forged_entries(ImportSource(log.clone())).await?)?;
        }
        let (archive, archive_size) = (&log.archive.clone(), archive.checkpoint().size);
        let mut cost = Credits::ZERO;
        let create_bucket = async |index, primaries, paid| {
            let max_cost = options.max_cost.map(|max_cost| max_cost.saturating_sub(paid));
            Box::pin(self.create_bucket_within_limit(owner, index, primaries, max_cost)).await
        };
        for (index, primaries) in Box::pin(self.list_lost_buckets(archive, owner, &options)).await? {
            cost += match create_bucket(index, primaries, cost).await {
                Err(Error::LedgerRejected(_)) if options.is_rollback => {
                    create_bucket(index, self.select_primaries().await?, cost).await?.1
                }
                result => result?.1,
            };
        }
        let predecessor = self.inspect_predecessor(archive, owner, &options).await?;
        let plan = self.build_plan(archive, predecessor.as_ref(), &options).await?;
        let extension = predecessor.as_ref().filter(|predecessor| predecessor.extends_archive());
        log.select_source(
            predecessor.as_ref().map_or(0, |item| item.replacer.source_index),
            extension.map(|item| item.replacer.source.clone()),
            options.is_rollback || predecessor.as_ref().is_some_and(|item| item.replacer.agreement.is_closed),
        );
        let bucket_count = self.find_next_bucket_index(&owner.account_key(), options.get_first_index()).await?;
        let mut destination = None;
        if let Some(predecessor) = &predecessor {
            destination = predecessor.find_resumable(bucket_count.saturating_sub(1), &log, &plan, &options).await?;
            if destination.is_none() && predecessor.is_result_of(&log, &options).await? {
                let Replacer { source, source_index, .. } = &predecessor.replacer;
                source.remove_expired_fence().await?;
                return Ok(Imported {
                    is_repeated: true,
                    ..Imported::new(source.clone(), *source_index, archive_size)
                });
            }
        }
        let mut former_payer = None;
        let is_self_paid = match &destination {
            Some((imported, _)) => self.get_agreement(imported.bucket.id()).await?.payer == owner.account_key(),
            None => true,
        };
        if is_self_paid {
            let source_index = predecessor.as_ref().map_or(bucket_count, |item| item.replacer.source_index);
            former_payer = Box::pin(self.check_self_paid_import(owner, source_index)).await?;
        }
        let (mut imported, mut copier) = match destination {
            Some(destination) => destination,
            None => {
                let primaries = match options.primaries {
                    Some(primaries) => primaries,
                    None => self.select_primaries_with_quota(plan.get_min_plan().quota_bytes).await?,
                };
                let result = create_bucket(bucket_count, primaries, cost).await;
                let (bucket, creation_cost) = result.map_err(|error| match error {
                    Error::InvalidInput(InputError::BucketExists { bucket, .. }) => {
                        UnavailableCause::ReplacementConflict { bucket }.into()
                    }
                    error => error,
                })?;
                cost += creation_cost;
                let copier = Copier::new(log, &bucket, 0);
                (Imported::new(bucket, bucket_count, 0), copier)
            }
        };
        let target_index = imported.bucket_index;
        let mut predecessor = match predecessor {
            Some(predecessor) => predecessor,
            None => {
                let lineage = self.resolve_lineage(&owner.account_key(), target_index, owner).await?;
                let mut replacer = Replacer::open(self, owner, lineage).await?;
                // Another import may have created the same bucket.
                replacer.state = Default::default();
                Predecessor { replacer, size: Some(0), relation: None }
            }
        };
        predecessor.replacer.begin_replacement(ReplacementStep::BeginImport { target_index }).await?;
        imported.cost = cost + self.buy_capacity(&imported.bucket, &plan, &options, cost).await?;

        let max_group_length = self.select_group_length(&owner.account_key(), target_index).await?;
        let mut copy_entries = async |copier: &mut Copier, end: u64| {
            let report_size = |size, byte_count: u64| {
                let (total_size, total_byte_count) = (plan.entry_count.max(end), plan.byte_count.max(byte_count));
                report_progress(CopyProgress { size, byte_count, total_size, total_byte_count });
            };
            copier.copy_entries(end, max_group_length, report_size).await
        };
        predecessor.replacer.check_generation().await?;
        copy_entries(&mut copier, plan.entry_count).await?;
        for _ in 0..if predecessor.extends_archive() { CATCH_UP_COUNT } else { 0 } {
            let size = predecessor.replacer.source.head().await?.checkpoint.size;
            predecessor.replacer.check_generation().await?;
            copy_entries(&mut copier, size).await?;
        }
        // The fence expires, so most of the check's work precedes it.
        copier.check_extension(&list_forged_entries).await?;
        let finish_import = async {
            let mut grants = None;
            if predecessor.replacer.source_index != target_index {
                imported.replaced_index = Some(predecessor.replacer.source_index);
                let fenced = predecessor.replacer.fence_source(predecessor.size.is_some()).await?;
                if let Some(fenced) = fenced.as_ref().filter(|_| predecessor.extends_archive()) {
                    copy_entries(&mut copier, fenced.size).await?;
                    copier.check_extension(&list_forged_entries).await?;
                }
                predecessor.check_final_state(archive, fenced.as_ref(), &options).await?;
                // The keys of an unrelated bucket must not gain access to another network's entries.
                let is_related = archive.summary().network == *self.network_id() || predecessor.extends_archive();
                grants = fenced.filter(|_| is_related).and_then(|fenced| fenced.grants);
            }
            let grants = grants.unwrap_or_else(|| {
                imported.ungranted_keys = [&copier.grants.writers[..], &copier.grants.readers].concat();
                Policy::default()
            });
            let (target, expected) = (&copier.target, copier.size);
            let actual = predecessor.replacer.fence_target(target, target_index, &grants).await?;
            if !has_only_policies(target.read_range(expected..actual)).await? {
                return Err(UnavailableCause::ImportReordered { bucket: target.id(), expected, actual }.into());
            }
            // Another device may have paid for the replaced bucket during the copy.
            if options.term_ms.is_none() {
                let plan = self.build_plan(archive, Some(&predecessor), &options).await?;
                imported.cost += self.buy_capacity(target, &plan, &options, imported.cost).await?;
            }
            predecessor.replacer.copy_delegation(target, true).await?;
            predecessor.replacer.commit_target(target, target_index).await
        };
        if let Err(error) = Box::pin(finish_import).await {
            if imported.replaced_index.is_some() {
                predecessor.replacer.abort_replacement().await;
            }
            return Err(error);
        }
        imported.bucket.record_checkpoint(copier.target.get_checkpoint_with_peaks()).await?;
        Ok(Imported {
            former_payer,
            later_count: copier.size - archive_size,
            omitted_unconfirmed_count: unconfirmed_count - archive.summary().unconfirmed_count,
            omitted_ranges: copier.log.omitted_ranges.to_vec(),
            ..imported
        })
    }

    /// Returns what [`Self::import_archive`] needs, or its [`InputError::ImportConflict`]. It changes nothing.
    pub async fn plan_import(
        &self,
        archive: &Archive,
        owner: &SigningKey,
        options: ImportOptions,
    ) -> Result<ImportPlan, Error> {
        if !self.find_lost_indexes(archive, &owner.account_key(), &options).await?.is_empty() {
            return Err(Error::BucketNotFound { bucket: archive.id() });
        }
        let archive = &Box::pin(self.select_authentic_entries(archive, owner, &options)).await?;
        self.build_plan(archive, self.inspect_predecessor(archive, owner, &options).await?.as_ref(), &options).await
    }

    /// Returns the index and the primaries of each of [`Self::find_lost_indexes`]. Those primaries may still hold the log, so
    /// others would start a second one under its ID.
    async fn list_lost_buckets(
        &self,
        archive: &Archive,
        owner: &SigningKey,
        options: &ImportOptions,
    ) -> Result<Vec<(u32, Primaries)>, Error> {
        let mut buckets = Vec::new();
        for index in self.find_lost_indexes(archive, &owner.account_key(), options).await? {
            let bucket = BucketId::derive(&owner.account_key(), index);
            let primaries = match self.open_bucket(bucket, owner).await {
                _ if bucket == archive.id() => archive.summary().primaries,
                Ok(stored) => stored.record().primaries,
                Err(Error::BucketNotFound { .. }) if options.is_rollback => archive.summary().primaries,
                Err(Error::BucketNotFound { .. }) => return Err(InputError::UnknownLostBucket { index }.into()),
                Err(error) => return Err(error),
            };
            buckets.push((index, primaries));
        }
        Ok(buckets)
    }

    /// Returns `owner`'s indexes up to that of the archive's bucket whose creation the ledger has lost.
    async fn find_lost_indexes(
        &self,
        archive: &Archive,
        owner: &PublicKey,
        options: &ImportOptions,
    ) -> Result<Range<u32>, Error> {
        if archive.summary().network != *self.network_id() {
            return Ok(0..0);
        }
        let start = self.find_next_bucket_index(owner, options.get_first_index()).await?;
        let index = (start..).take(MAX_LOST_BUCKET_COUNT).find(|index| BucketId::derive(owner, *index) == archive.id());
        Ok(start..index.map_or(start, |index| index + 1))
    }

    /// Returns `None` if `owner` has no bucket.
    async fn inspect_predecessor(
        &self,
        archive: &Archive,
        owner: &SigningKey,
        options: &ImportOptions,
    ) -> Result<Option<Predecessor>, Error> {
        let lineage = match self.resolve_replaced_lineage(archive, owner, options.replaced_index).await {
            Err(Error::BucketNotFound { bucket })
                if bucket == BucketId::derive(&owner.account_key(), options.get_first_index()) =>
            {
                return Ok(None);
            }
            result => result?,
        };
        lineage.get_unambiguous_index()?;
        let mut replacer = Replacer::open(self, owner, lineage).await?;
        if (replacer.source.id(), self.network_id()) == (archive.id(), &archive.summary().network) {
            replacer.may_be_import = archive.read(0).await.ok().map(|entry| may_begin_import(&entry.header));
        }
        if replacer.agreement.is_closed {
            return Ok(Some(Predecessor { replacer, size: None, relation: None }));
        }
        let (source, mut relation) = (&replacer.source, None);
        let head = try_within(REPLACEMENT_TIMEOUT, source.head()).await.map(|head| head.checkpoint);
        match head {
            _ if options.is_rollback => {}
            Some(head) if replacer.state.is_unfinished_import => {
                if let Some(sequence) = find_device_write(source, 0..head.size).await? {
                    return Err(refuse_import(source, ImportConflict::OtherEntry { sequence }));
                }
            }
            Some(head) => relation = Some(compare_bucket(archive, source, &head).await?),
            None => check_unavailable_bucket(archive, source).await?,
        }
        Ok(Some(Predecessor { replacer, size: head.map(|head| head.size), relation }))
    }

    async fn build_plan(
        &self,
        archive: &Archive,
        predecessor: Option<&Predecessor>,
        options: &ImportOptions,
    ) -> Result<ImportPlan, Error> {
        let (entry_count, byte_count) = (archive.checkpoint().size, archive.summary().stored_byte_count);
        let mut plan = ImportPlan { entry_count, byte_count, ..ImportPlan::default() };
        if let Some(Predecessor { replacer, size, relation }) = predecessor {
            if let (Some(size), Some(Relation::Extension { byte_count, .. })) = (size, relation) {
                (plan.entry_count, plan.byte_count) = (*size, plan.byte_count + byte_count);
            }
            let status = self.get_bucket_status(replacer.source.id()).await?;
            plan.delegation = status.delegation.as_deref().cloned();
            if let Agreement { is_closed: false, plan: kept_plan, limits, .. } = status.summary.agreement {
                (plan.kept_plan, plan.paid_until_ms) = (kept_plan, limits.paid_until_ms);
                plan.prepaid_terms = self.list_prepaid_terms(&status).await?;
            }
        }
        if let Some(term_ms) = options.term_ms {
            plan.paid_until_ms = self.get_ledger_time_ms().await?.saturating_add(term_ms);
            (plan.kept_plan, plan.prepaid_terms) = Default::default();
        }
        Ok(plan)
    }

    /// Pays for `plan`, unless the agreement of `bucket` already admits it. Returns the cost, which adds to `paid`.
    async fn buy_capacity(
        &self,
        bucket: &Bucket,
        plan: &ImportPlan,
        options: &ImportOptions,
        paid: Credits,
    ) -> Result<Credits, Error> {
        let (owner, agreement) = (bucket.key.account_key(), self.get_agreement(bucket.id()).await?);
        let Some(purchase) = plan.build_purchase(&owner, bucket.id(), &agreement, options) else {
            return Ok(Credits::ZERO);
        };
        let cost = self.quote_purchase(owner, &purchase).await?;
        let max_cost = options.max_cost.map_or(cost + cost / 50, |max_cost| max_cost.saturating_sub(paid));
        if cost > max_cost {
            return Err(InputError::CostTooHigh { byte_count: purchase.min_plan.quota_bytes, cost, max_cost }.into());
        }
        self.fund_buckets(&bucket.key, &Purchase { max_cost, ..purchase }).await.map(|()| cost)
    }

    /// Returns the most entries to send at once to `owner`'s bucket `bucket_index`.
    async fn select_group_length(&self, owner: &PublicKey, bucket_index: u32) -> Result<u64, Error> {
        let mut max_length = MAX_ENTRIES_PER_SIGNATURE as u64;
        for index in (get_first_index(bucket_index)..bucket_index).rev() {
            if max_length == 1
                || !self.get_replacement_state(BucketId::derive(owner, index)).await?.0.is_unfinished_import
            {
                break;
            }
            max_length = max_length.div_ceil(GROUP_LENGTH_DIVISOR);
        }
        Ok(max_length)
    }
}

impl Predecessor {
    fn extends_archive(&self) -> bool {
        matches!(self.relation, Some(Relation::Extension { .. }))
    }

    /// Returns true if an earlier call with the same arguments has made this bucket, and another would make its equal.
    async fn is_result_of(&self, log: &ImportedLog, options: &ImportOptions) -> Result<bool, Error> {
        let Replacer { source, state, .. } = &self.replacer;
        let is_complete = matches!(self.relation, Some(Relation::Extension { has_gaps: false, .. }));
        Ok(is_complete
            && !state.is_unfinished_import
            && has_primaries(source, options)
            && log.is_archive_imported(source).await?)
    }

    /// Returns the owner's last bucket, `bucket_index`, if it is unused or has the start of `log`, and can hold `plan`.
    async fn find_resumable(
        &self,
        bucket_index: u32,
        log: &ImportedLog,
        plan: &ImportPlan,
        options: &ImportOptions,
    ) -> Result<Option<(Imported, Copier)>, Error> {
        let Bucket { client, key, .. } = &self.replacer.source;
        let (owner, bucket) = (key.account_key(), client.open_owned_bucket(key, bucket_index).await?);
        let (state, agreement) = client.get_replacement_state(bucket.id()).await?;
        if bucket_index == self.replacer.source_index && self.replacer.is_reused_target {
            return Ok(None);
        }
        // A device on release 0.2 could select the bucket by its index before the commit.
        if state.is_unfinished_import
            && !agreement.is_closed
            && !options.is_rollback
            && bucket.holds_complete_import(&state).await
        {
            let size = bucket.get_known_checkpoint().size;
            let start = size.saturating_sub(MAX_ENTRIES_PER_SIGNATURE as u64 + 1);
            let sequence = find_device_write(&bucket, start..size).await?.unwrap_or(start);
            return Err(refuse_import(&bucket, ImportConflict::OtherEntry { sequence }));
        }
        // Devices may write to the current bucket even if it is empty, unless a payer has just created it on request.
        let is_unused =
            state.generation == 0 && (bucket_index != self.replacer.source_index || agreement.payer != owner);
        if agreement.is_closed
            || agreement.successor_index.is_some()
            || !(state.is_unfinished_import || is_unused)
            || !has_primaries(&bucket, options)
        {
            return Ok(None);
        }
        if let Some(purchase) = plan.build_purchase(&owner, bucket.id(), &agreement, options)
            && options.primaries.is_none()
            && let Err(Error::LedgerRejected(_)) = client.quote_purchase(owner, &purchase).await
        {
            return Ok(None);
        }
        let size = match bucket.head().await {
            // Its primaries may be the reason for which the earlier attempt failed.
            Err(error) if error.kind() == ErrorKind::Unavailable => return Ok(None),
            result => result?.checkpoint.size,
        };
        let mut copier = Copier::new(log.clone(), &bucket, size);
        let is_resumable = (size == 0 || state.is_unfinished_import) && copier.can_resume(plan.entry_count).await?;
        let resumed_count = copier.size.min(log.archive.checkpoint().size);
        Ok(is_resumable.then(|| (Imported::new(bucket, bucket_index, resumed_count), copier)))
    }

    /// Checks that the `fenced` bucket has saved no write that the import has not copied.
    async fn check_final_state(
        &self,
        archive: &Archive,
        fenced: Option<&FencedSource>,
        options: &ImportOptions,
    ) -> Result<(), Error> {
        let Replacer { source, agreement, .. } = &self.replacer;
        if options.is_rollback || agreement.is_closed {
            return Ok(());
        }
        let Some((fenced, compared_size)) = fenced.zip(self.size) else {
            return check_unavailable_bucket(archive, source).await;
        };
        // Primaries save a delete entry that they had admitted before the fence.
        let start = if self.extends_archive() { fenced.size } else { compared_size };
        match find_write(source, start..source.head().await?.checkpoint.size).await? {
            Some(_) => Err(self.replacer.report_conflict()),
            None => Ok(()),
        }
    }
}

/// Returns true unless `options` name other primaries than those of `bucket`.
fn has_primaries(bucket: &Bucket, options: &ImportOptions) -> bool {
    let primaries = bucket.record().primaries.0;
    options.primaries.is_none_or(|requested| requested.0.iter().all(|provider| primaries.contains(provider)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_for_many_small_entries_buys_their_write_allowance() {
        let plan = ImportPlan { entry_count: 60_000, byte_count: 60_000, ..ImportPlan::default() };
        assert!(2 * plan.get_request_quota_bytes() >= plan.entry_count * ENTRY_CHARGE_BYTES + plan.byte_count);
    }
}
