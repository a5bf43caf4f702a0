//! The owner's migration requests, and the check that migrations finish.

use bucketlog_ledger::state::{Command, Outcome};
use bucketlog_proof::market::MarketConfig;
use bucketlog_proof::market::{GIB, MarketAction, MarketOperation, Plan};
use bucketlog_proof::{BucketId, MigrationOperation, MigrationRequest, Operation, Primaries};

use crate::cluster::Cluster;

impl Cluster {
    /// Asks for the bucket's next epoch on the providers at `members`. Returns that epoch, or the ledger's reason.
    pub fn request_migration(&mut self, bucket: BucketId, members: [usize; 3]) -> Result<u32, String> {
        let epoch = self.ledger.get_bucket(&bucket).migration.latest_epoch + 1;
        self.submit_migration_request(bucket, epoch, Some(members))
    }

    /// Submits a request for `epoch`, which cancels the migration if `members` is `None`.
    pub fn submit_migration_request(
        &mut self,
        bucket: BucketId,
        epoch: u32,
        members: Option<[usize; 3]>,
    ) -> Result<u32, String> {
        let topology = self.env.topology.clone();
        let primaries = members.map(|members| Primaries(members.map(|index| topology.get_provider_id(index))));
        let request = MigrationRequest::sign(&topology.owner_key, &topology.network, bucket, epoch, primaries);
        let operation = Operation::Migration(MigrationOperation::Request(vec![request]));
        match self.ledger.submit_operation(&topology.owner_key, operation, &mut self.env) {
            Outcome::Buckets(mut results) => results.remove(0).map(|record| record.epoch),
            outcome => unreachable!("a migration request has no outcome {outcome:?}"),
        }
    }

    /// Lowers the quota of `bucket` to 1 GiB. It must be the owner's first operation on its account.
    pub fn request_plan_reduction(&mut self, bucket: BucketId) {
        let action = MarketAction::LowerPlans { buckets: vec![bucket], max_plan: Plan::for_quota(GIB) };
        let operation = Operation::Market(MarketOperation { nonce: 0, request_id: 0, action });
        let outcome = self.ledger.submit_operation(&self.env.topology.owner_key.clone(), operation, &mut self.env);
        assert_eq!(outcome, Outcome::Items(vec![Ok(())]));
    }

    /// Requires that no migration of `buckets` stays open, and that every other provider deletes its copy.
    /// All providers must be honest and running.
    pub fn check_migrations(&mut self, buckets: &[BucketId]) {
        self.require("a migration does not finish", |cluster| {
            buckets.iter().find_map(|bucket| {
                let status = cluster.ledger.get_bucket(bucket).migration;
                let is_finished = status.target.is_none() && status.confirmed_count == 3 && status.retained_count == 0;
                (!is_finished).then(|| format!("bucket {bucket:.4} has {status:?}"))
            })
        });
        self.require("a released provider keeps its copy", |cluster| {
            buckets.iter().find_map(|bucket| {
                let members = cluster.env.checker.list_members(bucket);
                let mut others = (0..cluster.providers.len()).filter(|index| !members.contains(index));
                let index = others.find(|index| cluster.count_stored_entries(*index, bucket) > 0)?;
                Some(format!("provider {index} has entries of {bucket:.4}"))
            })
        });
    }

    pub fn count_stored_entries(&self, provider: usize, bucket: &BucketId) -> usize {
        self.providers[provider].disk.0.borrow().current.buckets.get(bucket).map_or(0, |stored| stored.entries.len())
    }

    /// Makes the ledger replace a provider that has been offline for `repair_delay_ms`.
    pub fn set_repair_delay(&mut self, repair_delay_ms: u64) {
        let config = MarketConfig { repair_delay_ms, ..MarketConfig::for_test_network() };
        self.ledger.apply_command(&Command::ConfigureMarket(Box::new(config)), &mut self.env);
    }

    /// Moves a random bucket to random providers, or cancels its migration. The ledger may refuse either.
    pub(crate) fn start_random_migration(&mut self) {
        let bucket = self.env.random.draw_value(&self.env.topology.buckets).id;
        let mut indexes: Vec<usize> = (0..self.providers.len()).collect();
        self.env.random.shuffle_items(&mut indexes);
        let latest_epoch = self.env.checker.get_history(&bucket).latest_epoch;
        let result = match self.env.random.draw_bool(0.85) {
            _ if !self.ledger.is_available => return,
            true => self.request_migration(bucket, [indexes[0], indexes[1], indexes[2]]),
            false => self.submit_migration_request(bucket, latest_epoch, None),
        };
        self.env.trace_event(|| format!("migration request for {bucket:.4} to {:?}: {result:?}", &indexes[..3]));
    }
}
