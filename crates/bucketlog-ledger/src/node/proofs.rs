//! The answers that this node signs. Each waits until a majority has [confirmed](super::heads) the records behind it.

use bucketlog_proof::{BucketId, BucketLookup, ProgressQuery, RecordProof, SignedProgress};
use bucketlog_rpc::LedgerError;

use super::Node;
use super::admission::Query;
use super::callers::Reader;
use super::heads::SignedHead;
use super::service::Consistency;
use crate::state::{FeedRecord, StoreError, View};
use crate::storage::tree::TreeStore;

impl Node {
    /// Proves the record whose index `find_index` returns.
    pub(super) async fn prove_found_record(
        &self,
        reader: &Reader,
        consistency: Consistency,
        find_index: impl Query<Option<u64>>,
    ) -> Result<Option<RecordProof>, LedgerError> {
        let Some(index) = self.query_state(reader, consistency, find_index).await? else { return Ok(None) };
        self.prove_records(reader, [index]).await.map(|[proof]| Some(proof))
    }

    /// Proves a record that never changes. Only the answer that there is none needs the leader's confirmation.
    pub(super) async fn prove_immutable_record(
        &self,
        reader: &Reader,
        find_index: impl Query<Option<u64>> + Copy,
    ) -> Result<Option<RecordProof>, LedgerError> {
        match self.prove_found_record(reader, Consistency::BoundedStaleness, find_index).await? {
            None => self.prove_found_record(reader, Consistency::Linearizable, find_index).await,
            proof => Ok(proof),
        }
    }

    pub(super) async fn prove_record(&self, reader: &Reader, index: u64) -> Result<Option<RecordProof>, LedgerError> {
        self.prove_immutable_record(reader, move |view| Ok(view.find_record(index)?.map(|record| record.index))).await
    }

    pub(super) async fn prove_epoch(
        &self,
        reader: &Reader,
        bucket: BucketId,
        epoch: u32,
    ) -> Result<Option<RecordProof>, LedgerError> {
        self.prove_immutable_record(reader, move |view| Ok(view.find_epoch(&bucket, epoch)?.map(|(_, index)| index)))
            .await
    }

    pub(super) async fn lookup_bucket(
        &self,
        reader: &Reader,
        bucket: BucketId,
    ) -> Result<Option<BucketLookup>, LedgerError> {
        let find_indexes = move |view: View<'_, TreeStore>| {
            let Some((record, index)) = view.find_active_epoch(&bucket)? else { return Ok(None) };
            let mut indexes = [index; 4];
            for (index, provider) in indexes[1..].iter_mut().zip(&record.primaries.0) {
                let describe_missing = || StoreError::Corrupt(format!("primary {provider} is not registered"));
                *index = view.get_provider(provider)?.ok_or_else(describe_missing)?.record_index;
            }
            Ok(Some(indexes))
        };
        let Some(indexes) = self.query_state(reader, Consistency::Linearizable, find_indexes).await? else {
            return Ok(None);
        };
        let [bucket, providers @ ..] = self.prove_records(reader, indexes).await?;
        Ok(Some(BucketLookup { bucket, providers }))
    }

    pub(super) async fn prove_progress(
        &self,
        reader: &Reader,
        queries: Vec<ProgressQuery>,
    ) -> Result<Vec<Option<SignedProgress>>, LedgerError> {
        let answer_queries = move |view: View<'_, TreeStore>| {
            let answer_query =
                |query: ProgressQuery| Ok(view.get_bucket_progress(&query.bucket)?.map(|progress| (query, progress)));
            Ok((
                queries.into_iter().map(answer_query).collect::<Result<Vec<_>, StoreError>>()?,
                view.summary.frontier.size(),
            ))
        };
        let replica = self.get_current_replica()?;
        let (answers, size) = self.query_state(reader, Consistency::Linearizable, answer_queries).await?;
        replica.heads.wait_for_head(size).await?;
        let found: Vec<_> = answers.iter().flatten().copied().collect();
        let mut signed = SignedProgress::sign_batch(&found, &self.key, self.index, &self.network).into_iter();
        Ok(answers.iter().map(|answer| answer.and_then(|_| signed.next())).collect())
    }

    /// Proves records of the published state under one head.
    async fn prove_records<const N: usize>(
        &self,
        reader: &Reader,
        indexes: [u64; N],
    ) -> Result<[RecordProof; N], LedgerError> {
        let _permit = self.admission.admit_read(reader).await?;
        let replica = self.get_current_replica()?;
        let min_size = indexes.into_iter().max().map_or(0, |index| index + 1);
        let SignedHead { head, signature } = replica.heads.wait_for_head(min_size).await?;
        let (node_index, cache) = (self.index, replica.node_cache.clone());
        let prove = move |view: View<'_, TreeStore>| {
            let mut proofs = Vec::with_capacity(N);
            for index in indexes {
                if let Some((FeedRecord { record, time_ms, .. }, path)) =
                    view.prove_record_in_prefix(index, head.size, Some(&cache))?
                {
                    proofs.push(RecordProof { record, time_ms, index, path, head, node_index, signature });
                }
            }
            Ok(proofs)
        };
        let proofs = self.admission.read_state(reader, replica.publisher.get_state(), prove).await?;
        proofs
            .try_into()
            .map_err(|_| LedgerError::Unavailable(format!("one of the records {indexes:?} has just been pruned")))
    }
}
