//! The answers that a majority of the nodes signs.

use std::time::Duration;

use bucketlog_proof::membership::count_majority;
use bucketlog_proof::{
    BucketId, BucketLookup, HeadSignature, ProgressBatch, ProgressQuery, RecordProof, SignedProgress,
};
use bucketlog_rpc::LedgerError;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::timeout;

use super::Node;
use super::admission::Query;
use super::callers::Reader;
use super::service::Consistency;
use crate::raft::messages::Request;
use crate::raft::network::Peer;
use crate::state::{FeedRecord, StoreError, View};
use crate::storage::tree::TreeStore;

/// A node that takes this long for its progress, plus three round trips, counts as slow.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);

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

    /// A majority of the nodes read at the same time. The others are asked only if one of those fails or is slow.
    pub(super) async fn prove_progress(
        &self,
        reader: &Reader,
        queries: Vec<ProgressQuery>,
    ) -> Result<Vec<Option<SignedProgress>>, LedgerError> {
        let (known, request) = (self.peers.get_known(), Request::Progress(queries.clone()));
        let membership = &known.membership;
        if membership.find_node(&self.key.public_key()).is_none() {
            return Err(LedgerError::NotLeader { leader_index: None });
        }
        let peer_count = count_majority(membership.nodes.len()) - 1;
        let mut peers = self.connect_peers(&membership.nodes);
        peers.sort_by_cached_key(|peer| (!peer.is_voter(), peer.get_round_trip()));
        let request_batches = async {
            let (mut peers, mut calls, mut batches) = (peers.iter(), FuturesUnordered::new(), Vec::new());
            let hedge_delay = peers.as_slice().get(peer_count).map_or(Duration::ZERO, Peer::get_round_trip) * 3;
            let request_batch = |peer| Peer::send_control::<ProgressBatch>(peer, &request);
            calls.extend(peers.by_ref().take(peer_count).map(request_batch));
            while batches.len() < peer_count {
                match timeout(MIN_HEDGE_DELAY + hedge_delay, calls.next()).await {
                    Ok(Some(Ok(batch))) => batches.push(batch),
                    Ok(Some(Err(_))) | Err(_) => calls.extend(peers.next().map(request_batch)),
                    Ok(None) => return Err(LedgerError::Unavailable("no majority has signed the progress".to_owned())),
                }
            }
            Ok(batches)
        };
        let (own_batch, mut batches) = tokio::try_join!(self.sign_progress(reader, queries.clone()), request_batches)?;
        batches.push(own_batch);
        Ok(SignedProgress::combine_batches(&queries, batches, &membership.changes))
    }

    pub(super) async fn sign_progress(
        &self,
        reader: &Reader,
        queries: Vec<ProgressQuery>,
    ) -> Result<ProgressBatch, LedgerError> {
        let (index, key, network) = (self.get_index(), self.key.clone(), self.network);
        let sign_batch = move |view: View<'_, TreeStore>| {
            let answers = queries.iter().map(|query| view.get_bucket_progress(&query.bucket));
            Ok(ProgressBatch::sign(&queries, answers.collect::<Result<_, _>>()?, (index, &key), &network))
        };
        self.query_state(reader, Consistency::Linearizable, sign_batch).await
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
        let signed = replica.heads.wait_for_head(min_size).await?;
        let (head, cache) = (signed.head, replica.node_cache.clone());
        let prove = move |view: View<'_, TreeStore>| {
            let mut proofs = Vec::with_capacity(N);
            for index in indexes {
                if let Some((FeedRecord { record, time_ms, .. }, path)) =
                    view.prove_record_in_prefix(index, head.size, Some(&cache))?
                {
                    let signature = HeadSignature::Majority(signed.certificate.clone());
                    proofs.push(RecordProof { record, time_ms, index, path, head, signature });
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
