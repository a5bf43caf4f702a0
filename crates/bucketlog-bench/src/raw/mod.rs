//! Callers that use a provider's protocols directly, without the SDK's retries, backoff or verification.

mod connection;
pub mod interference;
pub mod transports;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bucketlog_client::Client;
use bucketlog_proof::{
    BucketId, BucketRequest, Entry, EntryKind, NetworkId, Primaries, ProviderRecord, ReadGrant, SignedEntry,
    SigningKey, WriteId,
};
use bucketlog_protocol::device::{ReadRequest, Request};
use bytes::Bytes;
use futures::future::try_join_all;

use self::connection::RawConnection;
pub use self::connection::Transport;
use crate::retry::retry_for;

const SETUP_TIMEOUT: Duration = Duration::from_secs(60);
/// Real devices take their source addresses from the host indexes below this one.
const FIRST_HOST_INDEX: u32 = 3 << 20;

/// A provider, and a bucket of which it is a primary.
struct Target {
    network: NetworkId,
    provider: ProviderRecord,
    key: SigningKey,
    bucket: BucketId,
}

impl Target {
    /// Creates a bucket for each of `providers`, which must have different operators, with one entry of `blob_length`.
    async fn create_all(
        client: &Client,
        providers: &[ProviderRecord],
        blob_length: usize,
    ) -> Result<Vec<(Arc<Self>, SignedEntry)>> {
        let create_target = async |index: usize| {
            let (network, key) = (*client.network_id(), SigningKey::generate());
            let primaries = Primaries([0, 1, 2].map(|offset| providers[(index + offset) % providers.len()].provider));
            let requests = vec![BucketRequest::sign(&key, &network, 0, primaries)];
            let bucket = client.create_buckets(&key, requests).await?.remove(0)?.bucket;
            let target = Arc::new(Self { network, provider: providers[index].clone(), key, bucket });
            let entry = target.sign_blob(blob_length);
            let append = async || {
                let mut connection = RawConnection::open(&target, Transport::Frames, FIRST_HOST_INDEX, None).await?;
                connection.call_one(Request::Append(entry.clone(), Default::default())).await
            };
            retry_for(SETUP_TIMEOUT, append).await?;
            anyhow::Ok((target, entry))
        };
        try_join_all((0..providers.len()).map(create_target)).await
    }

    fn sign_blob(&self, length: usize) -> SignedEntry {
        let blob = Bytes::from_iter(rand::random_iter::<u8>().take(length));
        let entry = Entry::new(self.bucket, EntryKind::Blob, WriteId(rand::random()), self.key.public_key(), blob);
        SignedEntry::sign_entries(vec![entry.expect("length is within the limit")], &self.key, &self.network).remove(0)
    }

    fn build_query(&self, first_sequence: u64, max_count: u64) -> ReadRequest {
        let sign_grant =
            || ReadGrant::sign_for_provider(&self.key, &self.network, &self.bucket, &self.provider.provider);
        ReadRequest {
            bucket: self.bucket,
            grant: (max_count > 0).then(sign_grant),
            first_sequence,
            max_count,
            min_round: 0,
            is_fresh: false,
            known_sizes: Vec::new(),
        }
    }
}
