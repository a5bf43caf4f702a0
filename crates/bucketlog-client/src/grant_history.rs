//! Finds the grants that a given writer has made.

use std::collections::BTreeSet;

use bucketlog_proof::policy::KeyAccess;
use bucketlog_proof::{EntryKind, Policy, PublicKey};
use futures::future;
use futures::stream::{self, StreamExt, TryStreamExt};

use crate::replacement::extract_grants;
use crate::{Bucket, Error};

const HEADER_READ_CONCURRENCY: usize = 64;

impl Bucket {
    /// Lists the granted keys whose access a policy entry of one of `writers` has begun or raised.
    ///
    /// It reads entry headers backwards until each current grant is explained. An import counts as the writer of all the
    /// policy entries that it has copied.
    pub async fn list_keys_granted_by(&self, writers: &[PublicKey]) -> Result<Vec<PublicKey>, Error> {
        let head = self.head().await?;
        let (owner, grants) = (self.record().owner, self.fetch_policy_at(&head).await?.0);
        let mut later = extract_grants(&grants, &owner);
        let is_delegate = |key: &PublicKey| later.find_member(key).is_some_and(|member| member.identity != *key);
        let mut open_keys: BTreeSet<_> = later.writers.iter().chain(&later.readers).copied().collect();
        open_keys.retain(|key| !is_delegate(key));
        let read_policy = |sequence| async move {
            let header = self.read_header_or_zeros(sequence).await?;
            if header.kind != EntryKind::Policy {
                return Ok::<_, Error>(None);
            }
            let policy = Policy::from_blob(&self.read(sequence).await?.blob).unwrap_or_default();
            Ok(Some((header.writer, extract_grants(&policy.to_original(), &owner))))
        };
        let sequences = stream::iter((0..head.checkpoint.size).rev());
        let mut policies =
            sequences.map(read_policy).buffered(HEADER_READ_CONCURRENCY).try_filter_map(future::ok).boxed();
        let (mut granted_keys, mut later_writer) = (BTreeSet::new(), None);
        while !open_keys.is_empty() {
            let (writer, earlier) = policies.try_next().await?.unwrap_or((owner, Policy::default()));
            if later_writer.is_some_and(|writer| writers.contains(&writer)) {
                granted_keys
                    .extend(open_keys.iter().filter(|key| rank_access(&later, key) > rank_access(&earlier, key)));
            }
            open_keys.retain(|key| earlier.get_access(key).is_some());
            (later, later_writer) = (earlier, Some(writer));
        }
        Ok(granted_keys.into_iter().collect())
    }
}

fn rank_access(policy: &Policy, key: &PublicKey) -> Option<usize> {
    let levels = [KeyAccess::Audit, KeyAccess::Read, KeyAccess::Write, KeyAccess::Delete];
    levels.iter().position(|level| policy.get_access(key) == Some(*level))
}
