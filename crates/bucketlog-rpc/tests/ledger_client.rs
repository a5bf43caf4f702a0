//! Failover of `LedgerClient` across scripted nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bucketlog_proof::market::MarketConfig;
use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_proof::{
    AnchorRecord, BatchPosition, BucketId, Digest, Genesis, LedgerNode, NetworkId, Operation, ProviderId,
    ProviderRecord, PublicKey, Record, RecordProof, RoundValue, SigningKey, Transaction, encode,
};
use bucketlog_rpc::ledger::{
    BucketEntry, FeedBatch, FeedRecord, LedgerStatus, Outcome, ProviderEntry, create_ledger_server,
};
use bucketlog_rpc::{
    LedgerClient, LedgerError, LedgerService, Routes, TlsIdentity, bind_listener, connect, proto, serve,
};
use futures::stream::{self, BoxStream, StreamExt};

const BUCKET: BucketId = BucketId([1; 32]);

#[derive(Clone, Copy, PartialEq)]
enum Behavior {
    Leader,
    Redirect(u32),
    Reject,
    /// Reports overload to its first call.
    Overloaded,
    /// Accepts calls and never answers.
    Silent,
    /// Closes every connection.
    Dead,
}

struct ScriptedNode {
    behavior: Behavior,
    call_count: AtomicUsize,
}

impl ScriptedNode {
    async fn answer_call<T>(&self, value: T) -> Result<T, LedgerError> {
        let is_first_call = self.call_count.fetch_add(1, Ordering::Relaxed) == 0;
        match self.behavior {
            Behavior::Overloaded if is_first_call => Err(LedgerError::Overloaded("the queue is full".into())),
            Behavior::Leader | Behavior::Overloaded => Ok(value),
            Behavior::Redirect(index) => Err(LedgerError::NotLeader { leader_index: Some(index) }),
            Behavior::Reject => Err(LedgerError::Rejected("invalid\nrequest".into())),
            Behavior::Silent | Behavior::Dead => std::future::pending().await,
        }
    }
}

impl LedgerService for ScriptedNode {
    async fn submit(&self, _: Transaction) -> Result<Outcome, LedgerError> {
        self.answer_call(Outcome::Applied).await
    }

    async fn get_bucket(&self, _: BucketId) -> Result<Option<BucketEntry>, LedgerError> {
        self.answer_call(None).await
    }

    async fn list_providers(&self) -> Result<Vec<ProviderRecord>, LedgerError> {
        self.answer_call(Vec::new()).await
    }

    async fn get_provider(&self, _: ProviderId) -> Result<Option<ProviderEntry>, LedgerError> {
        self.answer_call(None).await
    }

    async fn prove_record(&self, _: u64) -> Result<Option<RecordProof>, LedgerError> {
        self.answer_call(None).await
    }

    async fn lookup_bucket(&self, _: BucketId) -> Result<Option<bucketlog_proof::BucketLookup>, LedgerError> {
        self.answer_call(None).await
    }

    async fn prove_provider(&self, _: ProviderId) -> Result<Option<RecordProof>, LedgerError> {
        self.answer_call(None).await
    }

    async fn prove_progress(
        &self,
        _: Vec<bucketlog_proof::ProgressQuery>,
    ) -> Result<Vec<Option<bucketlog_proof::SignedProgress>>, LedgerError> {
        self.answer_call(Vec::new()).await
    }

    async fn prove_bucket(&self, _: BucketId) -> Result<Option<RecordProof>, LedgerError> {
        self.answer_call(None).await
    }

    async fn get_audit_status(
        &self,
        _: ProviderId,
        _: Option<BucketId>,
    ) -> Result<bucketlog_rpc::ledger::AuditStatus, LedgerError> {
        Err(LedgerError::Rejected("the script has no audits".into()))
    }

    async fn prove_case(&self, _: Digest) -> Result<Option<RecordProof>, LedgerError> {
        self.answer_call(None).await
    }

    async fn query_market(&self, _: MarketQuery) -> Result<MarketAnswer, LedgerError> {
        self.answer_call(MarketAnswer::Agreement(None)).await
    }

    async fn list_verdicts(&self, _: u64) -> Result<Vec<FeedRecord>, LedgerError> {
        self.answer_call(Vec::new()).await
    }

    async fn prove_epoch(&self, _: BucketId, _: u32) -> Result<Option<RecordProof>, LedgerError> {
        self.answer_call(None).await
    }

    async fn prove_anchor(&self, _: ProviderId, _: Digest) -> Result<Option<RecordProof>, LedgerError> {
        self.answer_call(None).await
    }

    /// The leader sends two records and ends the stream. A follower has an empty history. Others are silent.
    fn follow(&self, _: ProviderId, index: u64) -> BoxStream<'static, Result<FeedBatch, LedgerError>> {
        let build_record = |index| {
            let value = RoundValue { bucket: BUCKET, epoch: 0, round: index, proposal: Digest([0; 32]) };
            FeedRecord { index, time_ms: 0, record: Record::Decision(value) }
        };
        let (records, next_index) = match self.behavior {
            Behavior::Leader => (vec![build_record(index), build_record(index + 1)], index + 2),
            Behavior::Redirect(_) => (Vec::new(), 0),
            _ => return stream::pending().boxed(),
        };
        stream::iter([Ok(FeedBatch { records, next_index, is_current: true, is_pruned: false })]).boxed()
    }

    async fn get_status(&self) -> Result<LedgerStatus, LedgerError> {
        self.answer_call(LedgerStatus::default()).await
    }
}

fn start_nodes(behaviors: &[Behavior]) -> (LedgerClient, Vec<Arc<ScriptedNode>>) {
    let keys: Vec<_> = behaviors.iter().map(|_| SigningKey::generate()).collect();
    let listeners: Vec<_> = keys.iter().map(|_| bind_listener(([127, 0, 0, 1], 0).into()).unwrap()).collect();
    let addresses = listeners.iter().map(|listener| listener.local_addr().unwrap().to_string());
    let ledger_nodes = keys.iter().zip(addresses).map(|(key, address)| LedgerNode { key: key.public_key(), address });
    let genesis = Genesis {
        ledger_nodes: ledger_nodes.collect(),
        market: MarketConfig::for_test_network(),
        ..Genesis::default()
    };
    let mut nodes = Vec::new();
    for ((&behavior, key), listener) in behaviors.iter().zip(&keys).zip(listeners) {
        let node = Arc::new(ScriptedNode { behavior, call_count: AtomicUsize::new(0) });
        let (identity, routes) =
            (TlsIdentity::new(key, genesis.network_id()), Routes::new(create_ledger_server(node.clone())));
        tokio::spawn(async move {
            while behavior == Behavior::Dead && listener.accept().await.is_ok() {}
            serve(&listener, &identity, routes).await
        });
        nodes.push(node);
    }
    let client = LedgerClient::new(&TlsIdentity::generate(genesis.network_id()), &genesis);
    (client.with_timeout(Duration::from_secs(60)), nodes)
}

fn sign_transaction() -> Transaction {
    Transaction::sign(Operation::SubmitRounds(Vec::new()), &SigningKey::generate(), &NetworkId([0; 32]))
}

#[tokio::test]
async fn call_passes_dead_and_silent_nodes_and_follows_a_redirect() {
    use Behavior::*;
    let (client, nodes) = start_nodes(&[Dead, Silent, Redirect(4), Silent, Leader]);
    assert_eq!(client.submit(&sign_transaction()).await, Ok(Outcome::Applied));
    assert_eq!(nodes[4].call_count.load(Ordering::Relaxed), 1);
    assert_eq!(client.get_bucket(BUCKET).await, Ok(None));
    assert_eq!(nodes[4].call_count.load(Ordering::Relaxed), 2);
}

#[tokio::test]
async fn transaction_is_repeated_at_an_overloaded_leader() {
    let (client, nodes) = start_nodes(&[Behavior::Overloaded, Behavior::Redirect(0)]);
    assert_eq!(client.submit(&sign_transaction()).await, Ok(Outcome::Applied));
    assert_eq!(nodes[0].call_count.load(Ordering::Relaxed), 2);
}

#[tokio::test]
async fn call_escapes_nodes_that_redirect_to_each_other_or_to_a_dead_node() {
    use Behavior::*;
    for behaviors in [
        [Redirect(1), Redirect(0), Redirect(0), Leader, Redirect(0)],
        [Dead, Redirect(0), Redirect(0), Redirect(0), Leader],
        [Silent, Redirect(0), Redirect(0), Redirect(9), Leader],
    ] {
        let (client, _) = start_nodes(&behaviors);
        assert_eq!(client.submit(&sign_transaction()).await, Ok(Outcome::Applied));
        assert_eq!(client.list_providers().await, Ok(Vec::new()));
    }
}

#[tokio::test]
async fn slow_leader_gets_one_call_and_the_timeout_is_reported() {
    use Behavior::*;
    let (client, nodes) = start_nodes(&[Silent, Redirect(0), Redirect(0)]);
    let error = client.with_timeout(Duration::from_secs(1)).get_bucket(BUCKET).await.unwrap_err();
    assert!(matches!(&error, LedgerError::Unavailable(reason) if reason.starts_with("timed out after 1s")), "{error}");
    assert!(nodes[0].call_count.load(Ordering::Relaxed) <= 1);
}

#[tokio::test]
async fn slow_upload_is_sent_to_one_node_only() {
    let (client, nodes) = start_nodes(&[Behavior::Silent, Behavior::Redirect(0)]);
    let client = client.with_timeout(Duration::from_secs(1)).with_upload_time(Duration::from_secs(3600));
    let result = tokio::time::timeout(Duration::from_secs(2), client.submit(&sign_transaction())).await;
    assert_eq!((result.ok(), nodes[1].call_count.load(Ordering::Relaxed)), (None, 0));
}

#[tokio::test]
async fn rejection_is_final_and_printable() {
    let (client, nodes) = start_nodes(&[Behavior::Reject]);
    assert_eq!(client.prove_record(0).await, Err(LedgerError::Rejected("invalid request".into())));
    assert_eq!(nodes[0].call_count.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn anchor_of_a_provider_that_cannot_read_the_feed_is_rejected() {
    let (identity, key) = (TlsIdentity::generate(NetworkId([0; 32])), SigningKey::generate());
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let channel = connect(&identity, &listener.local_addr().unwrap().to_string(), identity.public_key());
    let node = Arc::new(ScriptedNode { behavior: Behavior::Leader, call_count: AtomicUsize::new(0) });
    tokio::spawn(async move { serve(&listener, &identity, Routes::new(create_ledger_server(node))).await });
    let submit_as_release_0_4 = async |transaction: &Transaction| {
        let request = proto::SubmitRequest { transaction: encode(transaction).into(), ..Default::default() };
        let result = proto::ledger_client::LedgerClient::new(channel.clone()).submit(request).await;
        result.map(drop).map_err(LedgerError::from)
    };
    let position = BatchPosition { incarnation: 0, boot_id: 0, journal_sequence: 0 };
    let record = AnchorRecord { provider: key.public_key(), position, checkpoint_count: 0, root: Digest([0; 32]) };
    let anchor = Transaction::sign(Operation::PostAnchor(record), &key, &NetworkId([0; 32]));

    let result = submit_as_release_0_4(&anchor).await;
    assert!(matches!(&result, Err(LedgerError::Rejected(reason)) if reason.contains("upgrade it")), "{result:?}");
    assert_eq!(submit_as_release_0_4(&sign_transaction()).await, Ok(()));
    assert_eq!(start_nodes(&[Behavior::Leader]).0.submit(&anchor).await, Ok(Outcome::Applied));
}

#[tokio::test]
async fn feed_has_no_gap_or_repeat_across_nodes() {
    use Behavior::*;
    let (client, _) = start_nodes(&[Leader, Dead, Redirect(0), Silent]);
    let mut batches = client.follow(PublicKey([0; 32]), 5);
    let mut indexes = Vec::new();
    while indexes.len() < 3 {
        let batch = batches.next().await.unwrap();
        assert_eq!(batch.is_current, !batch.records.is_empty(), "only the leader is current");
        indexes.extend(batch.records.iter().map(|record| record.index));
        assert_eq!(batch.next_index, 5 + indexes.len() as u64);
    }
    assert_eq!(indexes, [5, 6, 7]);
}
