//! Selects the providers to which a provider keeps a link. See `journal/link-selection.md`.
//!
//! A **partner** shares a bucket with it. A **neighbor** is one of the nearest providers in the order of their IDs. It
//! probes the address, witnesses a restart and carries a tunnel to the ledger, also for a provider that has no bucket.

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_proof::{BucketId, BucketRecord, MigrationRecord, ProviderId, ProviderRecord, ProviderStatus, Record};

use crate::storage::{BucketState, Role};

pub const NEIGHBOR_COUNT: usize = 8;

/// Records add partners at once. Only a pass over the stored buckets removes one, so no count can go wrong.
pub struct LinkPlan {
    own_id: ProviderId,
    /// The other providers, and whether each is offline or evicted.
    providers: BTreeMap<ProviderId, bool>,
    /// `None` until the first pass has ended, when any provider may be a partner.
    partners: Option<BTreeSet<ProviderId>>,
    /// The partners that a bucket or a record has named since the latest pass began.
    confirmed_partners: BTreeSet<ProviderId>,
    /// The current epoch of each bucket to whose primaries this provider may have to forward entries with receipts.
    transfer_targets: BTreeMap<BucketId, BucketRecord>,
    is_pass_due: bool,
}

impl LinkPlan {
    pub fn new(own_id: ProviderId) -> Self {
        let (providers, partners, confirmed_partners, transfer_targets) = Default::default();
        Self { own_id, providers, partners, confirmed_partners, transfer_targets, is_pass_due: true }
    }

    /// Applies a record whose effect on the stored buckets is complete. Returns true if the selection may have changed.
    pub fn apply_record(&mut self, record: &Record) -> bool {
        match record {
            Record::Bucket(record) => self.add_partners([record]),
            Record::Migration(MigrationRecord::Opened { source, target }) => self.add_partners([source, target]),
            Record::Migration(MigrationRecord::Activated { target, .. }) => {
                self.is_pass_due = true;
                self.add_partners([target])
            }
            Record::Migration(_) => {
                self.is_pass_due = true;
                false
            }
            _ => false,
        }
    }

    /// Applies a lookup of a bucket's current epoch. Returns true if the selection may have changed.
    pub fn apply_location(&mut self, record: BucketRecord) -> bool {
        self.transfer_targets.insert(record.bucket, record);
        self.add_partners([&record])
    }

    pub fn apply_provider(&mut self, &ProviderRecord { provider, status, .. }: &ProviderRecord) {
        if provider == self.own_id || status == ProviderStatus::Departed {
            self.providers.remove(&provider);
        } else {
            self.providers.insert(provider, matches!(status, ProviderStatus::Offline | ProviderStatus::Evicted));
        }
    }

    /// Notes that buckets have changed without a call of [`Self::apply_record`].
    pub fn request_pass(&mut self) {
        self.is_pass_due = true;
    }

    /// Starts a pass and returns true, if the partners may have changed since the previous one started.
    pub fn start_pass(&mut self) -> bool {
        if self.is_pass_due {
            self.confirmed_partners.clear();
        }
        std::mem::take(&mut self.is_pass_due)
    }

    pub fn observe_bucket(&mut self, BucketState { info, end, pending, .. }: &BucketState) {
        if let Some(target) = self.transfer_targets.remove(&info.record.bucket)
            && !matches!(info.role, Role::Active { .. })
            && pending.as_ref().is_some_and(|pending| !pending.list_staged().is_empty())
        {
            self.apply_location(target);
        }
        match &info.role {
            Role::Active { successor, .. } => self.add_partners(successor.iter().chain([&info.record])),
            Role::Joining { source } => self.add_partners([source, &info.record]),
            Role::Retired => end.frontier.size() > 0 && self.add_partners([&info.record]),
        };
    }

    /// Returns true if the rest of the pass cannot change its result.
    pub fn are_all_partners_confirmed(&self) -> bool {
        !self.providers.is_empty() && self.providers.keys().all(|provider| self.confirmed_partners.contains(provider))
    }

    pub fn finish_pass(&mut self) {
        self.partners = Some(self.confirmed_partners.clone());
    }

    pub fn select_peers(&self) -> BTreeSet<ProviderId> {
        let partners = self.providers.keys().copied().filter(|provider| self.is_partner(provider));
        partners.chain(self.select_neighbors()).collect()
    }

    pub fn is_partner(&self, provider: &ProviderId) -> bool {
        self.partners.as_ref().is_none_or(|set| set.contains(provider))
    }

    /// Takes as many in each direction, so two providers that are up select each other. Others only fill the count.
    fn select_neighbors(&self) -> Vec<ProviderId> {
        let ring = self.providers.range(self.own_id..).chain(self.providers.range(..self.own_id));
        let (down, mut up): (Vec<_>, Vec<_>) = ring.partition(|(_, is_down)| **is_down);
        if up.len() > NEIGHBOR_COUNT {
            up.drain(NEIGHBOR_COUNT / 2..up.len() - NEIGHBOR_COUNT / 2);
        }
        up.into_iter().chain(down).take(NEIGHBOR_COUNT).map(|(provider, _)| *provider).collect()
    }

    /// Returns true if one of the primaries is a new partner.
    fn add_partners<'a>(&mut self, records: impl IntoIterator<Item = &'a BucketRecord>) -> bool {
        let mut is_changed = false;
        for provider in records.into_iter().flat_map(|record| record.primaries.0) {
            self.confirmed_partners.insert(provider);
            is_changed |= self.partners.as_mut().is_some_and(|partners| partners.insert(provider));
        }
        is_changed
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{Checkpoint, Primaries, PublicKey};

    use super::*;
    use crate::Pending;
    use crate::storage::{BucketInfo, StagedId};

    fn get_id(index: u8) -> ProviderId {
        PublicKey([index; 32])
    }

    fn set_status(plan: &mut LinkPlan, index: u8, status: ProviderStatus) {
        let (provider, address) = (get_id(index), String::new());
        plan.apply_provider(&ProviderRecord { provider, operator: provider, address, incarnation: 1, status });
    }

    /// Returns the plan of provider 1, whose first pass has started.
    fn create_plan(provider_count: u8) -> LinkPlan {
        let mut plan = LinkPlan::new(get_id(1));
        (0..provider_count).for_each(|index| set_status(&mut plan, index, ProviderStatus::Active));
        assert!(plan.start_pass());
        plan
    }

    fn create_record(indexes: [u8; 3]) -> BucketRecord {
        BucketRecord {
            bucket: BucketId([0; 32]),
            owner: get_id(0),
            epoch: 0,
            primaries: Primaries(indexes.map(get_id)),
        }
    }

    fn create_state(indexes: [u8; 3], role: Role) -> BucketState {
        let record = create_record(indexes);
        let (info, checkpoint) =
            (BucketInfo { role, ..BucketInfo::new(record, 1) }, Checkpoint::initial(record.bucket));
        BucketState { info, end: Default::default(), checkpoint, pending: None }
    }

    fn list_indexes(plan: &LinkPlan) -> Vec<u8> {
        plan.select_peers().into_iter().map(|provider| provider.0[0]).collect()
    }

    #[test]
    fn neighbors_are_the_nearest_providers_that_are_up() {
        let mut plan = create_plan(100);
        assert_eq!(plan.select_peers().len(), 99);
        plan.finish_pass();
        assert_eq!(list_indexes(&plan), [0, 2, 3, 4, 5, 97, 98, 99]);
        for (index, status) in
            [(2, ProviderStatus::Offline), (3, ProviderStatus::Departed), (0, ProviderStatus::Evicted)]
        {
            set_status(&mut plan, index, status);
        }
        assert_eq!(list_indexes(&plan), [4, 5, 6, 7, 96, 97, 98, 99]);
    }

    #[test]
    fn small_network_links_to_an_offline_provider_until_it_departs() {
        let mut plan = create_plan(4);
        plan.finish_pass();
        set_status(&mut plan, 2, ProviderStatus::Offline);
        assert_eq!(list_indexes(&plan), [0, 2, 3]);
        set_status(&mut plan, 2, ProviderStatus::Departed);
        assert_eq!(list_indexes(&plan), [0, 3]);
    }

    #[test]
    fn former_primary_keeps_the_current_primaries_as_partners_while_it_holds_receipts() {
        let mut plan = create_plan(100);
        plan.finish_pass();
        assert!(plan.apply_location(create_record([20, 21, 22])));
        let mut state = create_state([1, 40, 41], Role::Retired);
        for has_receipts in [true, true, false] {
            state.pending = has_receipts.then(|| Pending::from_staged(vec![StagedId { position: 1, length: 1 }]));
            plan.request_pass();
            assert!(plan.start_pass());
            plan.observe_bucket(&state);
            plan.finish_pass();
            assert_eq!([20, 21, 22].map(|index| list_indexes(&plan).contains(&index)), [has_receipts; 3]);
        }
    }

    #[test]
    fn pass_keeps_the_partners_of_stored_buckets_and_of_concurrent_records() {
        let mut plan = create_plan(100);
        plan.finish_pass();
        let list_partners =
            |plan: &LinkPlan| Vec::from_iter(list_indexes(plan).into_iter().filter(|index| (10..90).contains(index)));
        let (source, target) = (create_record([10, 11, 12]), create_record([1, 11, 13]));
        assert!(plan.apply_record(&Record::Migration(MigrationRecord::Opened { source, target })));
        assert!(!plan.apply_record(&Record::Bucket(target)) && !plan.start_pass());
        plan.apply_record(&Record::Migration(MigrationRecord::Closed { bucket: source.bucket }));
        assert!(plan.start_pass());
        assert_eq!(list_partners(&plan), [10, 11, 12, 13]);

        let successor = Some(create_record([20, 21, 22]));
        plan.observe_bucket(&create_state([1, 20, 21], Role::Active { successor, may_seal: true, is_confirmed: true }));
        plan.observe_bucket(&create_state([1, 30, 31], Role::Joining { source: create_record([30, 31, 32]) }));
        plan.observe_bucket(&create_state([1, 40, 41], Role::Retired));
        assert!(plan.apply_record(&Record::Bucket(create_record([1, 50, 51]))));
        assert!(!plan.are_all_partners_confirmed());
        plan.finish_pass();
        assert_eq!(list_partners(&plan), [20, 21, 22, 30, 31, 32, 50, 51]);
    }
}
