//! Finds the grants that a given writer has made.

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_proof::bucket_index::get_first_index;
use bucketlog_proof::policy::KeyAccess;
use bucketlog_proof::{BucketId, EntryKind, Policy, PublicKey};
use futures::future;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};

use crate::optional_requests::{REPLACEMENT_TIMEOUT, try_within};
use crate::replacement::extract_grants;
use crate::{Bucket, Error};

const HEADER_READ_CONCURRENCY: usize = 64;

/// The [`rank_access`] of each key whose grant is not explained yet.
type Ranks = BTreeMap<PublicKey, usize>;

/// Where the access that a policy entry begins or raises comes from.
#[derive(Clone, Copy)]
enum Origin {
    /// One of the writers in question, or an unknown one.
    Suspect,
    /// The bucket that an import or a switch has replaced.
    Source,
    Other,
}

impl Bucket {
    /// Lists the granted keys whose access a policy entry of one of `writers` has begun or raised. A member is listed by
    /// its identity.
    ///
    /// It reads entry headers backwards until each current grant is explained. For a grant that an import or a switch has
    /// copied, it continues in the replaced bucket. It lists that grant if the bucket is deleted or unavailable, or if one
    /// of `writers` has made the copy.
    pub async fn list_keys_granted_by(&self, writers: &[PublicKey]) -> Result<Vec<PublicKey>, Error> {
        let head = self.head().await?;
        let grants = extract_grants(&self.fetch_policy_at(&head).await?.0, &self.record().owner);
        let keys = grants.writers.iter().chain(&grants.readers);
        let mut ranks = Ranks::from_iter(keys.filter_map(|key| Some((*key, rank_access(&grants, key)?))));
        let (mut granted_keys, mut visited) = (BTreeSet::new(), Vec::new());
        let mut next = Some((self.clone(), head.checkpoint.size));
        while let Some((bucket, size)) = next.take() {
            // The first policy is at least as late as `grants`. A source's last one must include all that was copied.
            let origin = if visited.is_empty() { Origin::Other } else { Origin::Suspect };
            visited.push(bucket.id());
            ranks = bucket.trace_grants(size, (ranks, origin), writers, &mut granted_keys).await?;
            if !ranks.is_empty() {
                next = bucket.open_source(&visited).await?;
            }
        }
        granted_keys.extend(ranks.into_keys());
        let get_identity = |key| grants.find_member(&key).map_or(key, |member| member.identity);
        Ok(BTreeSet::from_iter(granted_keys.into_iter().map(get_identity)).into_iter().collect())
    }

    /// Adds to `granted_keys` those of `ranks` that `writers` have granted below the sequence number `size`, and returns
    /// those that come from a replaced bucket. `origin` applies to a rank that the last policy lacks.
    async fn trace_grants(
        &self,
        size: u64,
        (mut ranks, mut origin): (Ranks, Origin),
        writers: &[PublicKey],
        granted_keys: &mut BTreeSet<PublicKey>,
    ) -> Result<Ranks, Error> {
        let (id, owner, mut copied_ranks) = (self.id(), self.record().owner, Ranks::new());
        // A replaced bucket's log ends with a policy that has only the successor.
        let is_referral =
            move |policy: &Policy| policy.get_successor_index(&id).is_some() && !policy.has_inverted_keys(&owner);
        let mut policies =
            self.read_policies_backwards(size).try_skip_while(|(_, policy)| future::ok(is_referral(policy)));
        while !ranks.is_empty() {
            let (writer, policy) = policies.try_next().await?.unwrap_or((owner, Policy::default()));
            // An imported policy grants nothing, so the import's fence begins each grant.
            let grants = extract_grants(&policy, &owner);
            for (key, rank) in std::mem::take(&mut ranks) {
                let earlier_rank = rank_access(&grants, &key);
                match origin {
                    Origin::Suspect if earlier_rank < Some(rank) => _ = granted_keys.insert(key),
                    Origin::Source if earlier_rank < Some(rank) => _ = copied_ranks.insert(key, rank),
                    _ => ranks.extend(earlier_rank.map(|rank| (key, rank))),
                }
            }
            origin = match policy.get_successor_index(&id) {
                _ if writers.contains(&writer) => Origin::Suspect,
                // A fence lists the devices if the owner has ever had one.
                Some(_) if policy.devices.is_some() => Origin::Source,
                _ => Origin::Other,
            };
        }
        Ok(copied_ranks)
    }

    /// Returns each policy below the sequence number `size` with its writer, the latest first.
    fn read_policies_backwards(&self, size: u64) -> BoxStream<'_, Result<(PublicKey, Policy), Error>> {
        let read_policy = move |sequence| async move {
            let header = self.read_header_or_zeros(sequence).await?;
            if header.kind != EntryKind::Policy {
                return Ok::<_, Error>(None);
            }
            Ok(Some((header.writer, Policy::from_blob(&self.read(sequence).await?.blob).unwrap_or_default())))
        };
        let policies = stream::iter((0..size).rev()).map(read_policy).buffered(HEADER_READ_CONCURRENCY);
        policies.try_filter_map(future::ok).boxed()
    }

    /// Returns the bucket that this one has replaced and its size, if there is exactly one, and it is available and not
    /// among `visited`.
    async fn open_source(&self, visited: &[BucketId]) -> Result<Option<(Bucket, u64)>, Error> {
        let (client, owner) = (&self.client, self.record().owner);
        let Some(own_index) = client.find_bucket_index(&owner, self.id()).await? else { return Ok(None) };
        let mut sources = Vec::new();
        for index in get_first_index(own_index)..client.find_next_bucket_index(&owner, own_index).await? {
            let bucket = BucketId::derive(&owner, index);
            let agreement = client.get_agreement(bucket).await?;
            if index != own_index && agreement.successor_index == Some(own_index) {
                sources.push((bucket, agreement.is_closed || visited.contains(&bucket)));
            }
        }
        let [(bucket, false)] = sources[..] else { return Ok(None) };
        let source = client.open_bucket(bucket, &self.key).await?;
        Ok(try_within(REPLACEMENT_TIMEOUT, source.head()).await.map(|head| (source, head.checkpoint.size)))
    }
}

fn rank_access(policy: &Policy, key: &PublicKey) -> Option<usize> {
    let levels = [KeyAccess::Audit, KeyAccess::Read, KeyAccess::Write, KeyAccess::Delete];
    levels.iter().position(|level| policy.get_access(key) == Some(*level))
}
