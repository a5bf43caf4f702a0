//! The keys with which a writer spares a bucket's followers the check of its signature.
//!
//! An opened bucket gets and stores them by itself, each when it first appends through that primary.

use bucketlog_client_core::{Answer, Target, Task};
use bucketlog_proof::{ProviderId, WriterKey};
use futures::future::try_join_all;

use crate::{Bucket, Error};

impl Bucket {
    /// Gets this handle's writer keys from all three primaries, and uses them from now on.
    ///
    /// Keep them as secret as the signing key, because a primary that had another one's could forge this writer's blobs.
    pub async fn fetch_writer_keys(&self) -> Result<Vec<(ProviderId, WriterKey)>, Error> {
        let fetch_key = async |provider| match self.run_task(Task::GetWriterKey, Target::Pinned(provider)).await? {
            Answer::WriterKey(provider, key) => Ok((provider, key)),
            answer => unreachable!("a request for a writer key ended with {answer:?}"),
        };
        try_join_all(self.record().primaries.0.map(fetch_key)).await
    }

    /// Uses `keys`, which [`Self::fetch_writer_keys`] has returned to a handle with the same signing key.
    pub fn insert_writer_keys(&self, keys: impl IntoIterator<Item = (ProviderId, WriterKey)>) {
        for (provider, key) in keys {
            self.state.verified.insert_writer_key(self.key.public_key(), provider, key);
        }
    }
}
