//! Follows an owner's successors to the current bucket.
//!
//! Release 0.2 named a successor only in the replaced bucket's log, and release 0.1 named none. For an owner of that time,
//! the missing successors are inferred from the buckets' contents, until [`crate::replacement`] records the result on the
//! ledger. Nothing is inferred afterwards, nor for an owner whose second bucket is of a later release.

use std::collections::BTreeSet;

use bucketlog_proof::bucket_index::is_share_index;
use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_proof::{BucketId, PublicKey, SigningKey};
use bucketlog_runtime::time::timeout;

use crate::import_detection::{
    ends_with_device_write, is_unfinished_import, may_be_reused_target, may_start_with_import,
};
use crate::optional_requests::{OPTIONAL_REQUEST_TIMEOUT, REPLACEMENT_TIMEOUT, try_within};
use crate::successor::is_awaiting_reopening;
use crate::transaction::report_mismatch;
use crate::{Client, Error, Refusal, UnavailableCause};

/// The end of a chain of successors.
#[derive(Default)]
pub(crate) struct Lineage {
    pub current_index: u32,
    /// The buckets of the chain whose successors the ledger does not name. It has `current_index` if they form a cycle.
    pub unrecorded_indexes: Vec<u32>,
    /// Complete imports that may have replaced `current_index`, whose log does not say so or cannot be read.
    pub candidate_indexes: Vec<u32>,
    /// The first lost or deleted bucket of the chain whose successor is only inferred.
    pub unreadable_index: Option<u32>,
    /// True if this is the whole lineage of an owner for whom the ledger has recorded none.
    pub ends_inference: bool,
    /// True if the only candidate is a successor that the log of `current_index` names, and that the ledger does not know.
    /// Either the ledger has lost it, or a stolen device has named it.
    pub has_unknown_successor: bool,
}

impl Lineage {
    pub fn get_unambiguous_index(&self) -> Result<u32, Error> {
        let (bucket_index, candidate_indexes) = (self.current_index, self.candidate_indexes.clone());
        match candidate_indexes.is_empty() {
            true => Ok(bucket_index),
            false => Err(UnavailableCause::AmbiguousSuccessor { bucket_index, candidate_indexes }.into()),
        }
    }

    /// Makes `index` the current bucket if it is a candidate. Returns true if it is one of several that may be current.
    pub fn select_candidate(&mut self, index: u32) -> bool {
        if let Some(candidate) = self.candidate_indexes.iter_mut().find(|candidate| **candidate == index) {
            std::mem::swap(candidate, &mut self.current_index);
        }
        self.current_index == index && !self.candidate_indexes.is_empty()
    }
}

impl Client {
    /// Returns false if an earlier release may have replaced a bucket of `owner` without naming the successor.
    pub(crate) async fn has_recorded_lineage(&self, owner: &PublicKey) -> Result<bool, Error> {
        match self.ledger().query_market(&MarketQuery::HasRecordedLineage(*owner)).await? {
            MarketAnswer::HasRecordedLineage(is_recorded) => Ok(is_recorded),
            _ => Err(report_mismatch()),
        }
    }

    /// Returns the chain from bucket 0 to the bucket that `owner`'s phrase recovers.
    pub(crate) async fn resolve_owner_lineage(&self, owner: &SigningKey) -> Result<Lineage, Error> {
        let key = owner.account_key();
        let ends_inference = !self.has_recorded_lineage(&key).await?;
        let mut lineage = Lineage { ends_inference, ..self.resolve_lineage(&key, 0, owner).await? };
        if ends_inference && lineage.candidate_indexes.is_empty() {
            self.infer_last_import(owner, &mut lineage).await?;
        }
        Ok(lineage)
    }

    /// Returns the chain that starts at `owner`'s bucket `current_index`.
    ///
    /// It follows a successor that only a log names even in a recorded lineage, because the ledger may have lost the commit.
    pub(crate) async fn resolve_lineage(
        &self,
        owner: &PublicKey,
        current_index: u32,
        reader: &SigningKey,
    ) -> Result<Lineage, Error> {
        let (mut lineage, mut visited_indexes) = (Lineage { current_index, ..Lineage::default() }, BTreeSet::new());
        while visited_indexes.insert(lineage.current_index) {
            let (index, id) = (lineage.current_index, BucketId::derive(owner, lineage.current_index));
            let (state, agreement) = self.get_replacement_state(id).await?;
            if let Some(successor_index) = agreement.successor_index.filter(|successor| *successor != index) {
                lineage.current_index = successor_index;
                continue;
            }
            if is_awaiting_reopening(&state, &agreement) {
                return Ok(lineage);
            }
            let bucket = self.open_bucket(id, reader).await?;
            let logged = match agreement.is_closed {
                true => None,
                false => try_within(OPTIONAL_REQUEST_TIMEOUT, bucket.fetch_logged_successor()).await,
            };
            let successor_index = match logged {
                Some((_, successor_index)) => successor_index,
                None if is_share_index(index) || self.has_recorded_lineage(owner).await? => None,
                None => self.infer_successor(owner, &mut lineage, &visited_indexes, reader).await?,
            };
            let Some(successor_index) = successor_index.filter(|successor| *successor != index) else {
                return Ok(lineage);
            };
            if self.ledger().get_bucket(BucketId::derive(owner, successor_index)).await?.is_none() {
                return Ok(Lineage {
                    candidate_indexes: vec![successor_index],
                    has_unknown_successor: true,
                    ..lineage
                });
            }
            lineage.unrecorded_indexes.push(index);
            lineage.current_index = successor_index;
        }
        // In a cycle, only a bucket without a successor on the ledger can be replaced.
        lineage.current_index = lineage.unrecorded_indexes.last().copied().unwrap_or(lineage.current_index);
        Ok(lineage)
    }

    /// Lists the deleted buckets of `owner` that have no successor, and that the import `current_index` may have replaced.
    pub(crate) async fn list_deleted_sources(&self, owner: &PublicKey, current_index: u32) -> Result<Vec<u32>, Error> {
        let mut indexes = Vec::new();
        for index in (0..self.find_unused_bucket_index(owner).await?).filter(|index| *index != current_index) {
            let (state, agreement) = self.get_replacement_state(BucketId::derive(owner, index)).await?;
            let is_unrecorded = agreement.is_closed && agreement.successor_index.is_none();
            indexes.extend((is_unrecorded && (state.generation == 0 || index < current_index)).then_some(index));
        }
        Ok(indexes)
    }

    /// Extends `lineage` to the last import of release 0.1, which no log names.
    async fn infer_last_import(&self, owner: &SigningKey, lineage: &mut Lineage) -> Result<(), Error> {
        let (key, current) = (owner.account_key(), self.open_owned_bucket(owner, lineage.current_index).await?);
        if self.get_replacement_state(current.id()).await?.0.generation > 0 {
            return Ok(());
        }
        let mut indexes = Vec::new();
        for index in lineage.current_index + 1..self.find_unused_bucket_index(&key).await? {
            if !lineage.unrecorded_indexes.contains(&index) && self.may_be_unrecorded_import(&key, index, owner).await?
            {
                indexes.push(index);
            }
        }
        let Some(&last_index) = indexes.last() else { return Ok(()) };
        let is_used =
            async { self.is_import_in_use(&key, last_index, current.head().await?.checkpoint.size, owner).await };
        match try_within(REPLACEMENT_TIMEOUT, is_used).await {
            Some(true) => {
                lineage.unrecorded_indexes.push(std::mem::replace(&mut lineage.current_index, last_index));
                lineage.unrecorded_indexes.extend(indexes.into_iter().filter(|index| *index != last_index));
            }
            // A restore of an older archive by release 0.1 equals an import that 0.2 abandoned before its last step.
            _ => lineage.candidate_indexes = indexes,
        }
        Ok(())
    }

    /// Returns the successor of the last bucket of `lineage`, whose log is deleted or has not answered. If that is
    /// ambiguous, it returns `None` and sets [`Lineage::candidate_indexes`].
    async fn infer_successor(
        &self,
        owner: &PublicKey,
        lineage: &mut Lineage,
        visited_indexes: &BTreeSet<u32>,
        reader: &SigningKey,
    ) -> Result<Option<u32>, Error> {
        let bucket = self.open_bucket(BucketId::derive(owner, lineage.current_index), reader).await?;
        let (state, agreement) = self.get_replacement_state(bucket.id()).await?;
        let first_index = if state.generation == 0 { 0 } else { lineage.current_index };
        let mut candidate_indexes = Vec::new();
        for index in first_index..self.find_unused_bucket_index(owner).await? {
            if !visited_indexes.contains(&index) && self.may_be_unrecorded_import(owner, index, reader).await? {
                candidate_indexes.push(index);
            }
        }
        if !candidate_indexes.is_empty()
            && !agreement.is_closed
            && let Some((_, successor_index)) = try_within(REPLACEMENT_TIMEOUT, bucket.fetch_logged_successor()).await
        {
            return Ok(successor_index);
        }
        if let [index] = candidate_indexes[..]
            && (agreement.is_closed
                || try_within(REPLACEMENT_TIMEOUT, self.is_import_in_use(owner, index, u64::MAX, reader)).await
                    == Some(true))
        {
            lineage.unreadable_index.get_or_insert(lineage.current_index);
            return Ok(Some(index));
        }
        lineage.candidate_indexes = candidate_indexes;
        Ok(None)
    }

    /// Returns true if the owner has written to or selected the complete import `index`, or it has at least `min_size` entries.
    async fn is_import_in_use(
        &self,
        owner: &PublicKey,
        index: u32,
        min_size: u64,
        reader: &SigningKey,
    ) -> Result<bool, Error> {
        let bucket = self.open_bucket(BucketId::derive(owner, index), reader).await?;
        let size = bucket.head().await?.checkpoint.size;
        let (state, _) = self.get_replacement_state(bucket.id()).await?;
        Ok(state.continues_unrecorded_import || size >= min_size || ends_with_device_write(&bucket, size).await?)
    }

    /// Returns false unless the bucket may be, or continues, a complete import by an earlier release, and has no successor.
    pub(crate) async fn may_be_unrecorded_import(
        &self,
        owner: &PublicKey,
        index: u32,
        reader: &SigningKey,
    ) -> Result<bool, Error> {
        let (state, agreement) = self.get_replacement_state(BucketId::derive(owner, index)).await?;
        let is_marked = state.continues_unrecorded_import;
        let is_last = |successor_index: Option<u32>| successor_index.is_none_or(|successor| successor == index);
        if agreement.is_closed || !is_last(agreement.successor_index) {
            return Ok(false);
        }
        let bucket = self.open_bucket(BucketId::derive(owner, index), reader).await?;
        if state.generation > 0 && !is_marked && !may_be_reused_target(&bucket, &state) {
            return Ok(false);
        }
        let inspect_bucket = async {
            let (head, successor_index) = bucket.fetch_logged_successor().await?;
            Ok(head.checkpoint.size > 0
                && is_last(successor_index)
                && (is_marked
                    || may_start_with_import(&bucket).await? && !is_unfinished_import(&bucket, &state).await?))
        };
        Ok(match timeout(REPLACEMENT_TIMEOUT, inspect_bucket).await {
            Ok(Ok(may_be_import)) => may_be_import,
            Ok(Err(Error::Refused { refusal: Refusal::Unauthorized, .. })) => false,
            _ => !(may_be_reused_target(&bucket, &state) && Box::pin(bucket.is_known_empty()).await),
        })
    }
}

#[cfg(target_family = "wasm")]
impl crate::Bucket {
    /// Natively this reads the copies of a bucket without a majority, which takes a client certificate.
    async fn is_known_empty(&self) -> bool {
        false
    }
}
