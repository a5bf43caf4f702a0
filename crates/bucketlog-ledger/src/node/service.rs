//! Answers clients and providers.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_proof::{
    BucketId, BucketLookup, Digest, Membership, ProgressQuery, ProviderId, ProviderRecord, RecordProof, SignedProgress,
    Transaction,
};
use bucketlog_rpc::ledger::AuditStatus;
use bucketlog_rpc::ledger::{LedgerStatus, MembershipStatus};
use bucketlog_rpc::{CallerClass, ConnectionBudget, LedgerError, LedgerService};
use futures::stream::BoxStream;
use tokio::time::{sleep, timeout};

use super::Node;
use super::admission::{Query, estimate_cost};
use super::callers::{Reader, admit_work, is_provider};
use super::classes::ReadClass::{self, Lookup, Report};
use super::feed::stream_feed;
use super::replica::Replica;
use crate::raft::types::NodeIndex;
use crate::state::{
    BucketEntry, Command, FeedBatch, FeedRecord, Outcome, ProviderEntry, RulesVersion, TICK_INTERVAL_MS, View,
};
use crate::storage::tree::TreeStore;

/// How long a transaction may wait for verification and for a majority.
pub(super) const SUBMIT_TIMEOUT: Duration = Duration::from_secs(30);

// An overloaded node must refuse a transaction before it times out, because only a refusal shows that it had no effect.
const _: () = assert!(super::admission::MAX_QUEUE_WAIT.as_millis() < SUBMIT_TIMEOUT.as_millis());

pub struct Service {
    pub node: Arc<Node>,
    /// The caller's, once the service is bound to a connection.
    pub budget: Option<ConnectionBudget>,
}

#[derive(Clone, Copy)]
pub(super) enum Consistency {
    /// The leader or a current follower answers, from a state that includes every acknowledged transaction.
    Linearizable,
    /// Any current node answers.
    BoundedStaleness,
}

impl Node {
    /// Returns the replica if it may answer from its own state.
    pub(super) fn get_current_replica(&self) -> Result<Arc<Replica>, LedgerError> {
        self.select_replica(Replica::is_current)
    }

    pub(super) fn get_leader_replica(&self) -> Result<Arc<Replica>, LedgerError> {
        self.select_replica(Replica::is_leader)
    }

    fn select_replica(&self, is_eligible: impl Fn(&Replica) -> bool) -> Result<Arc<Replica>, LedgerError> {
        let replica = self.get_replica().ok_or(LedgerError::NotLeader { leader_index: None })?;
        if is_eligible(&replica) { Ok(replica) } else { Err(replica.create_redirect()) }
    }

    /// Commits this release's rules, the genesis file's market parameters and this node's settings, unless the
    /// ledger has them. Only the leader can.
    pub(super) async fn configure_ledger(&self) -> Result<(), LedgerError> {
        let state = self.select_replica(|_| true)?.publisher.get_state();
        let rules = (state.summary.rules < RulesVersion::LATEST).then_some(Command::AdoptRules(RulesVersion::LATEST));
        let market =
            (!state.summary.market.is_configured).then(|| Command::ConfigureMarket(self.genesis.market.clone().into()));
        let to_ms = |duration: Duration| duration.as_millis().try_into().unwrap_or(u64::MAX);
        let (retention_ms, max_recovery_ms) =
            (to_ms(self.config.history_retention), self.config.max_recovery_time.map(to_ms));
        let delay_ms = to_ms(self.config.departure_delay);
        let settings = [
            (state.summary.departure_delay_ms != Some(delay_ms)).then_some(Command::SetDepartureDelay { delay_ms }),
            (state.summary.pruning.retention_ms != retention_ms).then_some(Command::SetRetention { retention_ms }),
            (state.summary.max_recovery_ms != max_recovery_ms).then_some(Command::LimitRecovery { max_recovery_ms }),
        ];
        let settings = settings.into_iter().flatten().filter(|_| self.get_leader_replica().is_ok());
        for command in rules.into_iter().chain(market).chain(settings).collect::<Vec<_>>() {
            self.get_leader_replica()?.propose_command(command).await?.1?;
        }
        Ok(())
    }

    /// Executes `transaction` as the leader, or forwards it if the leader is node `unreachable_index`.
    async fn route_transaction(
        &self,
        transaction: Transaction,
        unreachable_index: Option<u32>,
        budget: Option<&ConnectionBudget>,
    ) -> Result<Outcome, LedgerError> {
        match self.get_leader_replica().map(drop) {
            Err(LedgerError::NotLeader { leader_index: Some(index) }) if Some(index) == unreachable_index => {
                self.get_current_replica()?;
                return self.forward_transaction(transaction, index as NodeIndex, budget).await;
            }
            result => result?,
        }
        let _active = self.forwarding.start_transaction(&transaction);
        admit_work(budget, estimate_cost(&transaction)).await?;
        self.execute_transaction(transaction, is_provider(budget)).await
    }

    pub(super) async fn execute_transaction(
        &self,
        transaction: Transaction,
        is_provider: bool,
    ) -> Result<Outcome, LedgerError> {
        // A follower must not verify or queue a transaction.
        self.get_leader_replica()?;
        self.configure_ledger().await?;
        let (command, permits) =
            self.admission.admit_transaction(transaction, self.genesis.clone(), is_provider).await?;
        let replica = self.get_leader_replica()?;
        if super::acceptance::has_owner_authority(&command) && replica.is_restoring_revocations() {
            return Err(LedgerError::Overloaded("providers are restoring the records of an accepted loss".to_owned()));
        }
        // The task keeps the permits if the client gives up, because the command stays in the log.
        let proposal = tokio::spawn(async move {
            let _permits = permits;
            if is_provider { replica.propose_in_group(command).await } else { replica.propose_command(command).await }
        });
        let (_, result) = proposal.await.map_err(|error| LedgerError::Unavailable(error.to_string()))??;
        Ok(result?)
    }

    pub(super) async fn query_state<T: Send + 'static>(
        &self,
        reader: &Reader,
        consistency: Consistency,
        query: impl Query<T>,
    ) -> Result<T, LedgerError> {
        let _permit = self.admission.admit_read(reader).await?;
        let replica = match consistency {
            Consistency::Linearizable => {
                let replica = self.select_replica(|replica| replica.is_leader() || replica.is_current())?;
                replica.wait_until_linearizable().await?;
                replica
            }
            Consistency::BoundedStaleness => self.get_current_replica()?,
        };
        self.admission.read_state(reader, replica.publisher.get_state(), query).await
    }
}

impl Service {
    /// Returns the current ledger time. The state's own can be late by a whole outage, which would backdate receipts.
    async fn read_ledger_time(&self) -> Result<u64, LedgerError> {
        loop {
            let (reader, clock) = (self.create_reader(Report), self.node.peers.clock.clone());
            let query = move |view: View<'_, TreeStore>| Ok(view.summary.estimate_time_ms(&clock.get_boot_clocks()));
            match self.node.query_state(&reader, Consistency::Linearizable, query).await? {
                Some(time_ms) => return Ok(time_ms),
                // The next tick carries readings of the current boots.
                None => sleep(Duration::from_millis(TICK_INTERVAL_MS / 4)).await,
            }
        }
    }

    /// Returns a reader of `client_class`, unless the caller is a provider.
    fn create_reader(&self, client_class: ReadClass) -> Reader {
        match &self.budget {
            Some(budget) if budget.source().class() == CallerClass::Provider => {
                Reader { class: ReadClass::Provider, budget: None }
            }
            budget => Reader { class: client_class, budget: budget.clone() },
        }
    }
}

impl LedgerService for Service {
    fn bind_connection(self: Arc<Self>, budget: ConnectionBudget) -> Arc<Self> {
        Arc::new(Self { node: self.node.clone(), budget: Some(budget) })
    }

    async fn submit(&self, transaction: Transaction) -> Result<Outcome, LedgerError> {
        self.submit_or_forward(transaction, None).await
    }

    async fn submit_or_forward(
        &self,
        transaction: Transaction,
        unreachable_index: Option<u32>,
    ) -> Result<Outcome, LedgerError> {
        timeout(SUBMIT_TIMEOUT, self.node.route_transaction(transaction, unreachable_index, self.budget.as_ref()))
            .await
            .map_err(|_| LedgerError::Unavailable(format!("the transaction was not committed in {SUBMIT_TIMEOUT:?}")))?
    }

    async fn get_bucket(&self, bucket: BucketId) -> Result<Option<BucketEntry>, LedgerError> {
        self.node
            .query_state(&self.create_reader(Lookup), Consistency::Linearizable, move |view| view.get_bucket(&bucket))
            .await
    }

    async fn list_providers(&self) -> Result<Vec<ProviderRecord>, LedgerError> {
        self.node
            .query_state(&self.create_reader(Lookup), Consistency::Linearizable, |view| view.list_providers())
            .await
    }

    async fn get_provider(&self, provider: ProviderId) -> Result<Option<ProviderEntry>, LedgerError> {
        self.node
            .query_state(&self.create_reader(Lookup), Consistency::Linearizable, move |view| {
                view.get_provider(&provider)
            })
            .await
    }

    async fn prove_record(&self, index: u64) -> Result<Option<RecordProof>, LedgerError> {
        self.node.prove_record(&self.create_reader(Report), index).await
    }

    async fn prove_bucket(&self, bucket: BucketId) -> Result<Option<RecordProof>, LedgerError> {
        let find_index = move |view: View<'_, TreeStore>| Ok(view.find_active_epoch(&bucket)?.map(|(_, index)| index));
        self.node.prove_found_record(&self.create_reader(Lookup), Consistency::Linearizable, find_index).await
    }

    async fn lookup_bucket(&self, bucket: BucketId) -> Result<Option<BucketLookup>, LedgerError> {
        self.node.lookup_bucket(&self.create_reader(Lookup), bucket).await
    }

    async fn prove_provider(&self, provider: ProviderId) -> Result<Option<RecordProof>, LedgerError> {
        let find_index =
            move |view: View<'_, TreeStore>| Ok(view.get_provider(&provider)?.map(|entry| entry.record_index));
        self.node.prove_found_record(&self.create_reader(Lookup), Consistency::Linearizable, find_index).await
    }

    async fn prove_progress(&self, queries: Vec<ProgressQuery>) -> Result<Vec<Option<SignedProgress>>, LedgerError> {
        // A node that is not current cannot tell a provider from a client.
        self.node.get_current_replica()?;
        self.node.progress_quotas.admit_queries(self.budget.as_ref(), queries.len())?;
        self.node.prove_progress(&self.create_reader(Lookup), queries).await
    }

    async fn prove_epoch(&self, bucket: BucketId, epoch: u32) -> Result<Option<RecordProof>, LedgerError> {
        self.node.prove_epoch(&self.create_reader(Lookup), bucket, epoch).await
    }

    async fn prove_anchor(&self, provider: ProviderId, root: Digest) -> Result<Option<RecordProof>, LedgerError> {
        self.node
            .prove_immutable_record(&self.create_reader(Report), move |view| view.find_anchor(&provider, &root))
            .await
    }

    async fn prove_case(&self, case: Digest) -> Result<Option<RecordProof>, LedgerError> {
        self.node
            .prove_found_record(&self.create_reader(Report), Consistency::Linearizable, move |view| {
                view.find_case(&case)
            })
            .await
    }

    async fn list_verdicts(&self, from_index: u64) -> Result<Vec<FeedRecord>, LedgerError> {
        self.node
            .query_state(&self.create_reader(Report), Consistency::Linearizable, move |view| {
                view.list_verdicts(from_index)
            })
            .await
    }

    async fn query_market(&self, query: MarketQuery) -> Result<MarketAnswer, LedgerError> {
        self.node.configure_ledger().await?;
        if matches!(query, MarketQuery::Time) {
            return self.read_ledger_time().await.map(MarketAnswer::Time);
        }
        self.node
            .query_state(&self.create_reader(Report), Consistency::Linearizable, move |view| {
                view.answer_market_query(&query)
            })
            .await
    }

    async fn get_audit_status(
        &self,
        provider: ProviderId,
        bucket: Option<BucketId>,
    ) -> Result<AuditStatus, LedgerError> {
        self.node
            .query_state(&self.create_reader(Lookup), Consistency::Linearizable, move |view| {
                view.get_audit_status(&provider, bucket)
            })
            .await
    }

    fn follow(&self, provider: ProviderId, from_index: u64) -> BoxStream<'static, Result<FeedBatch, LedgerError>> {
        let mut reader = self.create_reader(Report);
        if let ReadClass::Provider = reader.class {
            reader.class = ReadClass::Feed;
        }
        stream_feed(self.node.clone(), reader, provider, from_index)
    }

    async fn get_status(&self) -> Result<LedgerStatus, LedgerError> {
        Ok(self.node.create_status())
    }

    fn get_membership_number(&self) -> u32 {
        self.node.peers.get_known().membership.get_number()
    }

    fn get_membership(&self) -> MembershipStatus {
        self.node.create_membership_status()
    }

    fn handle_membership_report(&self, membership: &Membership) {
        if let Err(error) = self.node.peers.learn_membership(membership) {
            tracing::debug!(%error, "a caller reported an invalid configuration");
        }
    }
}
