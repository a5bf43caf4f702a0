//! A minimal verifying client of one bucket.

use bucketlog_proof::{
    BucketId, BucketRequest, DirectVerifier, Entry, EntryKind, NetworkId, Operation, Primaries, PublicKey, ReadGrant,
    SignedCheckpoint, SignedEntry, SigningKey, Transaction, VerifiedCheckpoint, WriteId,
};
use bucketlog_protocol::api::{AppendReply, Refusal};
use bucketlog_rpc::ledger::Outcome;
use bucketlog_rpc::provider::{AppendRequest, ReadRequest};
use bucketlog_rpc::{ProviderClient, ProviderError};
use bytes::Bytes;
use futures::{FutureExt, TryStreamExt, stream};

use crate::cluster::{Cluster, wait_until};

#[derive(Clone)]
pub struct Bucket {
    pub id: BucketId,
    pub owner: SigningKey,
    network: NetworkId,
    primaries: Primaries,
    session_key: PublicKey,
}

impl Bucket {
    /// Describes a bucket that is not on the ledger yet.
    pub fn new(cluster: &Cluster) -> Self {
        let owner = SigningKey::generate();
        Self {
            id: BucketId::derive(&owner.public_key(), 0),
            owner,
            network: cluster.identity.network(),
            primaries: cluster.get_primaries(),
            session_key: cluster.identity.public_key(),
        }
    }

    pub async fn create(cluster: &Cluster) -> Self {
        Self::create_many(cluster, 1).await.remove(0)
    }

    pub async fn create_many(cluster: &Cluster, count: usize) -> Vec<Self> {
        let buckets: Vec<_> = (0..count).map(|_| Self::new(cluster)).collect();
        Self::register_buckets(cluster, &buckets).await;
        buckets
    }

    pub async fn register_buckets(cluster: &Cluster, buckets: &[Self]) {
        let sign_request = |bucket: &Self| BucketRequest::sign(&bucket.owner, &bucket.network, 0, bucket.primaries);
        let operation = Operation::CreateBuckets(buckets.iter().map(sign_request).collect());
        let transaction = Transaction::sign(operation, &buckets[0].owner, &buckets[0].network);
        let outcome = cluster.ledger.submit(&transaction).await.unwrap();
        assert!(matches!(&outcome, Outcome::Buckets(results) if results.iter().all(Result::is_ok)), "{outcome:?}");
    }

    pub fn sign_entry(&self, writer: &SigningKey, kind: EntryKind, blob: impl Into<Bytes>) -> SignedEntry {
        let entry = Entry::new(self.id, kind, WriteId(rand::random()), writer.public_key(), blob.into()).unwrap();
        SignedEntry::sign_entries(vec![entry], writer, &self.network).remove(0)
    }

    pub fn sign_blob(&self, blob: impl Into<Bytes>) -> SignedEntry {
        self.sign_entry(&self.owner, EntryKind::Blob, blob)
    }

    pub fn sign_grant(&self, reader: &SigningKey) -> ReadGrant {
        ReadGrant::sign(reader, &self.network, &self.id, &self.session_key)
    }

    pub fn verify_checkpoint(&self, signed: SignedCheckpoint) -> VerifiedCheckpoint {
        signed.verify(&self.network, &self.id, &self.primaries, &DirectVerifier).unwrap()
    }

    /// Makes one attempt, verifies every reply, and returns the entry's sequence number.
    pub async fn try_append(&self, client: &ProviderClient, entry: &SignedEntry) -> Result<u64, ProviderError> {
        let request = AppendRequest {
            request_id: 1,
            entry: entry.clone(),
            is_takeover: false,
            authenticators: Default::default(),
        };
        let responses: Vec<_> = client.append(stream::iter([vec![request]])).await?.try_concat().await?;
        for response in responses {
            if let Some(result) = self.verify_reply(entry, response.reply) {
                return Ok(result?);
            }
        }
        Err(ProviderError::Unavailable("the stream ended before the final reply".into()))
    }

    /// Returns the result of a final reply.
    pub fn verify_reply(&self, entry: &SignedEntry, reply: AppendReply) -> Option<Result<u64, Refusal>> {
        match reply {
            AppendReply::Acknowledged(receipt) => {
                receipt.verify(&entry.entry.header, &self.network, &self.primaries, &DirectVerifier).unwrap();
                None
            }
            AppendReply::Saved { checkpoint, proof, .. } => {
                proof.verify(&entry.entry.header, &self.verify_checkpoint(checkpoint)).unwrap();
                Some(Ok(proof.sequence))
            }
            AppendReply::Refused(refusal) => Some(Err(refusal)),
        }
    }

    /// Retries until the entry is saved.
    pub async fn append_entry(&self, client: &ProviderClient, entry: &SignedEntry) -> u64 {
        wait_until("the entry is saved", || self.try_append(client, entry).map(discard_transient)).await
    }

    pub async fn append_blob(&self, client: &ProviderClient, blob: impl Into<Bytes>) -> u64 {
        self.append_entry(client, &self.sign_blob(blob)).await
    }

    pub fn build_read(&self, first_sequence: u64) -> ReadRequest {
        ReadRequest {
            bucket: self.id,
            grant: Some(self.sign_grant(&self.owner)),
            first_sequence,
            max_count: u64::MAX,
            min_round: 0,
            is_fresh: false,
            known_sizes: Vec::new(),
        }
    }

    /// Reads and verifies the first `count` blobs from one provider, waiting for it to have them.
    pub async fn read_blobs(&self, client: &ProviderClient, count: usize) -> Vec<Bytes> {
        let mut blobs = Vec::new();
        while blobs.len() < count {
            let first_sequence = blobs.len() as u64;
            let read = async || {
                let response = discard_transient(client.read(self.build_read(first_sequence)).await)?;
                response.checkpoint.zip(response.range)
            };
            let (checkpoint, range) = wait_until("the entries are readable", read).await;
            range.verify(&self.verify_checkpoint(checkpoint), first_sequence).unwrap();
            blobs.extend(range.entries.into_iter().map(|entry| entry.blob));
        }
        blobs
    }
}

fn discard_transient<T>(result: Result<T, ProviderError>) -> Option<T> {
    match result {
        Ok(value) => Some(value),
        Err(ProviderError::Unavailable(_)) => None,
        Err(ProviderError::Refused(
            Refusal::Overloaded | Refusal::NoQuorum | Refusal::CatchingUp | Refusal::Queued { .. },
        )) => None,
        Err(error) => panic!("unexpected error: {error}"),
    }
}
