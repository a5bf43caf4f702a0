//! The members that each owner has registered for a bucket, whose group keys the bucket's primaries get.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::devices::{DeviceSet, MAX_MEMBER_BUCKETS, MAX_MEMBERS, MemberKey, MemberRegistration};
use bucketlog_proof::error::{check_field, check_limit};
use bucketlog_proof::{BucketId, PublicKey};

use super::{DEVICE_SETS, DeviceRejection};
use crate::state::allowances::Allowance;
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Ledger, Rejection, RulesVersion, Store, StoreError, View};

/// The most replaced group keys in one bucket's record. They keep a claim valid that a primary has admitted.
const MAX_REPLACED_KEY_COUNT: usize = 16;

const BUCKET_MEMBERS: Table<BucketId, MemberRow> = Table::new(TableId::BucketMembers);
/// By identity. Deleted buckets are removed when they are next visited.
const MEMBER_BUCKETS: Table<PublicKey, Vec<BucketId>> = Table::new(TableId::MemberBuckets);

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct MemberRow {
    /// Each identity, with the order of its latest registration: the owner's [`DeviceSet::revocation_version`], so that
    /// a stolen device cannot make one permanent, and the policy's version.
    members: Vec<(PublicKey, (u32, u64))>,
    /// Oldest first.
    keys: Vec<MemberKey>,
}

impl MemberRow {
    fn add_key(&mut self, identity: PublicKey, set: &DeviceSet) {
        self.keys.push(MemberKey { identity, group_key: set.group.key, version: set.revocation_version });
        let is_replaced =
            |index: &usize| self.keys[index + 1..].iter().any(|key| key.identity == self.keys[*index].identity);
        let replaced_indexes = Vec::from_iter((0..self.keys.len()).filter(is_replaced));
        if replaced_indexes.len() > MAX_REPLACED_KEY_COUNT {
            self.keys.remove(replaced_indexes[0]);
        }
    }
}

impl<S: Store> Ledger<S> {
    pub(super) fn register_members(
        &mut self,
        sender: &PublicKey,
        &MemberRegistration { bucket, policy_version, ref identities }: &MemberRegistration,
    ) -> Result<(), ApplyError> {
        check_field("has rules V5", true, self.summary.rules >= RulesVersion::V5)?;
        let view = self.view();
        let record = view.list_open_buckets(&[bucket])?.pop().ok_or(Rejection::UnknownBucket { bucket })?;
        check_field("owner", record.owner, view.resolve_key(sender)?)?;
        let order = (view.get_device_set(&record.owner)?.map_or(0, |set| set.revocation_version), policy_version);
        let previous = BUCKET_MEMBERS.get(&self.store, &bucket)?;
        let mut row = previous.clone().unwrap_or_default();
        let is_removed = |(identity, earlier): &mut (PublicKey, _)| *earlier < order && !identities.contains(identity);
        let removed = Vec::from_iter(row.members.extract_if(.., is_removed).map(|(identity, _)| identity));
        row.keys.retain(|key| !removed.contains(&key.identity));
        let mut added = Vec::new();
        for identity in identities {
            if let Some((_, earlier)) = row.members.iter_mut().find(|(listed, _)| listed == identity) {
                *earlier = order.max(*earlier);
                continue;
            }
            let mut buckets = MEMBER_BUCKETS.get(&self.store, identity)?.unwrap_or_default();
            if buckets.len() >= MAX_MEMBER_BUCKETS {
                buckets = view.list_member_buckets(identity)?;
            }
            if buckets.len() >= MAX_MEMBER_BUCKETS {
                return Err(DeviceRejection::TooManyMemberBuckets { identity: *identity }.into());
            }
            buckets.push(bucket);
            added.push((identity, buckets));
            row.members.push((*identity, order));
            view.get_device_set(identity)?.inspect(|set| row.add_key(*identity, set));
        }
        check_limit("member count", row.members.len(), MAX_MEMBERS)?;
        if !added.is_empty() {
            let unit = self.check_allowance_units(Allowance::MemberRegistrations, bucket.0, added.len() as u64)??;
            self.spend_allowance(unit);
        }
        for (identity, buckets) in added {
            self.store_member_buckets(identity, &buckets);
        }
        for identity in &removed {
            let mut buckets = MEMBER_BUCKETS.get(&self.store, identity)?.unwrap_or_default();
            buckets.retain(|listed| *listed != bucket);
            self.store_member_buckets(identity, &buckets);
        }
        BUCKET_MEMBERS.put(&mut self.store, &bucket, &row);
        if previous.unwrap_or_default().keys != row.keys {
            let owner_row = DEVICE_SETS.get(&self.store, &record.owner)?;
            self.append_device_record(&record, owner_row.as_ref().filter(|row| row.buckets.contains(&bucket)))?;
        }
        Ok(())
    }

    /// Sends the new group key in `set` to the primaries of each bucket that has `identity` as a member.
    pub(super) fn publish_member_key(&mut self, identity: &PublicKey, set: &DeviceSet) -> Result<(), StoreError> {
        if self.summary.rules < RulesVersion::V5 {
            return Ok(());
        }
        let Some(buckets) = MEMBER_BUCKETS.get(&self.store, identity)? else { return Ok(()) };
        let records = self.view().list_open_buckets(&buckets)?;
        self.store_member_buckets(identity, &Vec::from_iter(records.iter().map(|record| record.bucket)));
        for record in records {
            let mut row = BUCKET_MEMBERS.get_required(&self.store, &record.bucket)?;
            row.add_key(*identity, set);
            BUCKET_MEMBERS.put(&mut self.store, &record.bucket, &row);
            self.publish_devices(&record)?;
        }
        Ok(())
    }

    fn store_member_buckets(&mut self, identity: &PublicKey, buckets: &Vec<BucketId>) {
        match buckets.is_empty() {
            true => MEMBER_BUCKETS.delete(&mut self.store, identity),
            false => _ = MEMBER_BUCKETS.put(&mut self.store, identity, buckets),
        }
    }
}

impl<S: Store> View<'_, S> {
    /// Returns `None` if the owner of `bucket` has never registered its members.
    pub fn list_members(&self, bucket: &BucketId) -> Result<Option<Vec<PublicKey>>, StoreError> {
        let row = BUCKET_MEMBERS.get(self.store, bucket)?;
        Ok(row.map(|row| row.members.into_iter().map(|(identity, _)| identity).collect()))
    }

    /// Lists the buckets, other than deleted ones, that have `identity` as a member.
    pub fn list_member_buckets(&self, identity: &PublicKey) -> Result<Vec<BucketId>, StoreError> {
        let buckets = MEMBER_BUCKETS.get(self.store, identity)?.unwrap_or_default();
        Ok(self.list_open_buckets(&buckets)?.iter().map(|record| record.bucket).collect())
    }

    pub(super) fn list_member_keys(&self, bucket: &BucketId) -> Result<Vec<MemberKey>, StoreError> {
        Ok(BUCKET_MEMBERS.get(self.store, bucket)?.map(|row| row.keys).unwrap_or_default())
    }
}
