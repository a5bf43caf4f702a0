//! A client of the whole ledger, with failover and leader redirects.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bucketlog_proof::error::check_field;
use bucketlog_proof::market::{MarketAnswer, MarketQuery};
use bucketlog_proof::{
    BucketId, BucketLookup, Digest, Genesis, Membership, ProgressQuery, ProviderId, ProviderRecord, RecordProof,
    SignedProgress, Transaction, VerifyError,
};
use bucketlog_runtime::time::{Instant, sleep_until, timeout};
use futures::stream::{self, BoxStream, FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tonic::{Response, Status};

use super::feed::{Feed, FeedCursor, FeedEvent};
use super::membership::{NodeConnections, NodeList};
use super::{
    AuditStatus, BucketEntry, FeedBatch, FeedRecord, LedgerDirectory, LedgerError, LedgerStatus, MembershipStatus,
    NodeClient, Outcome, ProviderEntry, report_malformed,
};
use crate::wire::{decode_list, decode_optional};
use crate::{Connector, SystemConnector, TlsIdentity, Wire, encode_bytes, proto};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a call waits, for each node that has not answered it, before it is also sent to another one.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// The same before any node has answered, when a call takes two more round trips for TCP and TLS.
const FIRST_HEDGE_DELAY: Duration = Duration::from_millis(700);
/// The pause after every node has failed once.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The pause after a node has reported overload.
const OVERLOAD_DELAY: Duration = Duration::from_millis(500);
/// These delays grow to this fraction of a call's age, so that retries do not multiply the load of an overloaded ledger.
const BACKOFF_DIVISOR: u32 = 5;
/// A leader that has not answered a transaction for this long counts as unreachable, and a follower forwards it.
const FORWARD_DELAY: Duration = Duration::from_secs(1);
/// How long transactions are forwarded before that leader is tried first again.
const FORWARD_PERIOD: Duration = Duration::from_secs(30);

/// Which nodes can answer a call.
#[derive(Clone, Copy, PartialEq)]
enum Target {
    Leader,
    AnyNode,
}

/// When a call that has its answer fetches the configuration that the answer announces.
#[derive(Clone, Copy, PartialEq)]
enum Fetch {
    /// A process that exits after the call has then stored it.
    BeforeReturning,
    /// A device's first write must not wait for it.
    InBackground,
}

/// Clones share connections and the choice of nodes. No method returns [`LedgerError::NotLeader`] or
/// [`LedgerError::Overloaded`].
#[derive(Clone, Debug)]
pub struct LedgerClient {
    connections: Arc<NodeConnections>,
    /// The position of the node that answered last, by [`Target`].
    preferred_positions: Arc<[AtomicUsize; 2]>,
    has_answer: Arc<AtomicBool>,
    /// The index of a leader that did not answer, and when.
    unreachable_leader: Arc<Mutex<Option<(u32, Instant)>>>,
    timeout: Duration,
    upload_time: Duration,
}

impl LedgerClient {
    /// Connects on first use. Requires a tokio runtime.
    pub fn new(identity: &TlsIdentity, genesis: &Genesis) -> Self {
        Self::with_connector(Arc::new(SystemConnector), identity, genesis)
    }

    /// Like [`Self::new`], with the TCP connections of `connector`.
    pub fn with_connector(connector: Arc<dyn Connector>, identity: &TlsIdentity, genesis: &Genesis) -> Self {
        Self::with_directory(connector, identity, Arc::new(LedgerDirectory::new(genesis)))
    }

    /// Like [`Self::with_connector`], for the nodes of `directory`, which the client keeps current.
    pub fn with_directory(
        connector: Arc<dyn Connector>,
        identity: &TlsIdentity,
        directory: Arc<LedgerDirectory>,
    ) -> Self {
        // Clients read from different nodes.
        let preferred_positions = Arc::new([0, identity.public_key().0[1]].map(|index| usize::from(index).into()));
        Self {
            connections: Arc::new(NodeConnections::new(connector, identity, directory)),
            preferred_positions,
            has_answer: Arc::default(),
            unreachable_leader: Arc::default(),
            timeout: DEFAULT_TIMEOUT,
            upload_time: Duration::ZERO,
        }
    }

    /// Returns a client whose calls, including their retries, fail after `timeout` instead of 10 s.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Returns a client that waits `upload_time` longer before a call fails, or is also sent to another node. On a slow
    /// link, the copies of a large request would otherwise keep each other from arriving.
    pub fn with_upload_time(&self, upload_time: Duration) -> Self {
        Self { upload_time, ..self.with_timeout(self.timeout + upload_time) }
    }

    pub async fn submit(&self, transaction: &Transaction) -> Result<Outcome, LedgerError> {
        let send = |mut node: NodeClient, transaction| {
            let unreachable_index = self.get_unreachable_index();
            let request = proto::SubmitRequest { transaction, unreachable_index, feed_version: super::FEED_VERSION };
            async move { node.submit(request).await }
        };
        let response = self.call_nodes(Target::Leader, Fetch::BeforeReturning, encode_bytes(transaction), send).await?;
        Outcome::from_proto(response).map_err(report_malformed)
    }

    /// Linearizable.
    pub async fn get_bucket(&self, bucket: BucketId) -> Result<Option<BucketEntry>, LedgerError> {
        let request = proto::BucketKey { bucket: encode_bytes(&bucket) };
        let response = self.call(request, |mut node, request| async move { node.get_bucket(request).await }).await?;
        response.entry.map(Wire::from_proto).transpose().map_err(report_malformed)
    }

    pub async fn list_providers(&self) -> Result<Vec<ProviderRecord>, LedgerError> {
        let send = |mut node: NodeClient, request| async move { node.list_providers(request).await };
        decode_list(self.call(proto::Empty {}, send).await?.records).map_err(report_malformed)
    }

    /// Linearizable.
    pub async fn get_provider(&self, provider: ProviderId) -> Result<Option<ProviderEntry>, LedgerError> {
        let request = proto::ProviderKey { provider: encode_bytes(&provider) };
        let response = self.call(request, |mut node, request| async move { node.get_provider(request).await }).await?;
        response.entry.map(Wire::from_proto).transpose().map_err(report_malformed)
    }

    /// Returns an unverified proof, as do the other `prove` methods.
    pub async fn prove_record(&self, index: u64) -> Result<Option<RecordProof>, LedgerError> {
        let request = proto::ProveRecordRequest { index };
        decode_proof(self.call(request, |mut node, request| async move { node.prove_record(request).await }).await?)
    }

    pub async fn prove_bucket(&self, bucket: BucketId) -> Result<Option<RecordProof>, LedgerError> {
        let request = proto::BucketKey { bucket: encode_bytes(&bucket) };
        decode_proof(self.call(request, |mut node, request| async move { node.prove_bucket(request).await }).await?)
    }

    /// Proves the record of an epoch that is or was active. After epoch 0, the next record is its activation.
    pub async fn prove_epoch(&self, bucket: BucketId, epoch: u32) -> Result<Option<RecordProof>, LedgerError> {
        let request = proto::ProveEpochRequest { bucket: encode_bytes(&bucket), epoch };
        decode_proof(self.call(request, |mut node, request| async move { node.prove_epoch(request).await }).await?)
    }

    /// Returns unverified proofs of the active epoch's record and of its primaries' records. Linearizable.
    pub async fn lookup_bucket(&self, bucket: BucketId) -> Result<Option<BucketLookup>, LedgerError> {
        let request = proto::BucketKey { bucket: encode_bytes(&bucket) };
        let send = |mut node: NodeClient, request| async move { node.lookup_bucket(request).await };
        let response = self.call_nodes(Target::AnyNode, Fetch::InBackground, request, send).await?;
        decode_optional(response.lookup).map_err(report_malformed)
    }

    /// Like [`Self::lookup_bucket`], for any epoch that is or was active.
    pub async fn lookup_epoch(&self, bucket: BucketId, epoch: u32) -> Result<Option<BucketLookup>, LedgerError> {
        let request = proto::ProveEpochRequest { bucket: encode_bytes(&bucket), epoch };
        let response = self.call(request, |mut node, request| async move { node.lookup_epoch(request).await }).await?;
        decode_optional(response.lookup).map_err(report_malformed)
    }

    /// Proves the provider's latest record. Linearizable.
    pub async fn prove_provider(&self, provider: ProviderId) -> Result<Option<RecordProof>, LedgerError> {
        let request = proto::ProviderKey { provider: encode_bytes(&provider) };
        decode_proof(self.call(request, |mut node, request| async move { node.prove_provider(request).await }).await?)
    }

    /// Returns an unverified answer to each query, or `None` if its bucket does not exist. Linearizable.
    ///
    /// The caller must be a registered provider, and sends at most [`bucketlog_proof::lookup::MAX_PROGRESS_QUERIES`].
    pub async fn prove_progress(&self, queries: &[ProgressQuery]) -> Result<Vec<Option<SignedProgress>>, LedgerError> {
        let request = proto::ProveProgressRequest { queries: encode_bytes(&queries) };
        let response =
            self.call(request, |mut node, request| async move { node.prove_progress(request).await }).await?;
        let mut answers: Vec<Option<SignedProgress>> =
            bucketlog_proof::decode(&response.answers).map_err(report_malformed)?;
        let changes = bucketlog_proof::decode(&response.changes).map_err(report_malformed)?;
        answers.iter_mut().flatten().for_each(|answer| answer.changes.clone_from(&changes));
        check_field("answer count", queries.len(), answers.len()).map(|()| answers).map_err(report_malformed)
    }

    pub async fn prove_anchor(&self, provider: ProviderId, root: Digest) -> Result<Option<RecordProof>, LedgerError> {
        let request = proto::ProveAnchorRequest { provider: encode_bytes(&provider), root: encode_bytes(&root) };
        decode_proof(self.call(request, |mut node, request| async move { node.prove_anchor(request).await }).await?)
    }

    /// Proves the latest record of the dispute, challenge or equivocation report with ID `case`. Linearizable.
    pub async fn prove_case(&self, case: Digest) -> Result<Option<RecordProof>, LedgerError> {
        let request = proto::CaseKey { id: encode_bytes(&case) };
        decode_proof(self.call(request, |mut node, request| async move { node.prove_case(request).await }).await?)
    }

    /// Returns the first verdicts, up to 1,024, whose history index is at least `from_index`. Linearizable.
    pub async fn list_verdicts(&self, from_index: u64) -> Result<Vec<FeedRecord>, LedgerError> {
        let send = |mut node: NodeClient, request| async move { node.list_verdicts(request).await };
        let response = self.call(proto::ListVerdictsRequest { from_index }, send).await?;
        response.records.into_iter().map(Wire::from_proto).collect::<Result<_, _>>().map_err(report_malformed)
    }

    /// Linearizable.
    pub async fn query_market(&self, query: &MarketQuery) -> Result<MarketAnswer, LedgerError> {
        let request = proto::QueryMarketRequest { query: encode_bytes(query) };
        let response = self.call(request, |mut node, request| async move { node.query_market(request).await }).await?;
        bucketlog_proof::decode(&response.answer).map_err(report_malformed)
    }

    /// Returns what `provider` must answer and what it may copy, with its declared losses in `bucket`. Linearizable.
    pub async fn get_audit_status(
        &self,
        provider: ProviderId,
        bucket: Option<BucketId>,
    ) -> Result<AuditStatus, LedgerError> {
        let request =
            proto::AuditStatusRequest { provider: encode_bytes(&provider), bucket: bucket.as_ref().map(encode_bytes) };
        let response =
            self.call(request, |mut node, request| async move { node.get_audit_status(request).await }).await?;
        bucketlog_proof::decode(&response.status).map_err(report_malformed)
    }

    /// Returns the status of any node that answers.
    pub async fn get_status(&self) -> Result<LedgerStatus, LedgerError> {
        self.call(proto::Empty {}, |mut node, request| async move { node.get_status(request).await }).await
    }

    /// Returns the latest nodes that this client knows. Each call keeps them current.
    pub fn get_membership(&self) -> Arc<Membership> {
        self.connections.directory.get_membership()
    }

    /// Like [`Self::get_membership`], once the directory's store has been read.
    pub async fn load_membership(&self) -> Arc<Membership> {
        self.connections.prepare_nodes().await;
        self.get_membership()
    }

    /// Asks a majority of the known nodes for a later membership, and ignores failures.
    pub async fn confirm_membership(&self) {
        self.connections.confirm_membership().await;
    }

    /// Returns the view of a current node, whose configuration is verified.
    pub async fn fetch_membership_status(&self) -> Result<MembershipStatus, LedgerError> {
        let send = |mut node: NodeClient, request| async move {
            let response = node.get_membership(request).await?;
            let (metadata, message, extensions) = response.into_parts();
            let status = self.connections.accept_status(message).await?;
            if !status.is_current {
                return Err(LedgerError::NotLeader { leader_index: None }.into());
            }
            Ok(Response::from_parts(metadata, status, extensions))
        };
        self.call(proto::Empty {}, send).await
    }

    /// Returns the status of node `node_index`, without failover.
    pub async fn get_node_status(&self, node_index: usize) -> Result<LedgerStatus, LedgerError> {
        let list = self.connections.get_nodes();
        let position = u32::try_from(node_index).ok().and_then(|index| list.find_position(index));
        let position = position.ok_or_else(|| LedgerError::Rejected(format!("no node has index {node_index}")))?;
        let mut node = list.nodes[position].1.clone();
        let response = timeout(self.timeout, node.get_status(proto::Empty {})).await;
        Ok(response.map_err(|_| self.report_timeout("no answer"))??.into_inner())
    }

    /// Streams the feed of `provider` from history index `from_index` on, without gaps or repeats across nodes.
    /// The stream never ends. It is silent while no node has a leader.
    pub fn follow(&self, provider: ProviderId, from_index: u64) -> BoxStream<'static, FeedBatch> {
        self.resume_feed(provider, FeedCursor { next_index: from_index, last_time_ms: None }, drop)
    }

    /// Like [`Self::follow`], but starts at `cursor`, and calls `report_event` while the stream is polled.
    pub fn resume_feed(
        &self,
        provider: ProviderId,
        cursor: FeedCursor,
        report_event: impl Fn(FeedEvent) + Send + 'static,
    ) -> BoxStream<'static, FeedBatch> {
        let feed = Feed::new(self.connections.clone(), provider, cursor, Box::new(report_event));
        stream::unfold(feed, |mut feed| async move { Some((feed.receive_batch().await, feed)) }).boxed()
    }

    async fn call<Q: Clone, R, F>(&self, request: Q, send: impl Fn(NodeClient, Q) -> F) -> Result<R, LedgerError>
    where
        F: Future<Output = Result<Response<R>, Status>>,
    {
        self.call_nodes(Target::AnyNode, Fetch::BeforeReturning, request, send).await
    }

    /// Sends `request` until a node answers it, and starts again whenever the ledger's nodes change.
    async fn call_nodes<Q: Clone, R, F>(
        &self,
        target: Target,
        fetch: Fetch,
        request: Q,
        send: impl Fn(NodeClient, Q) -> F,
    ) -> Result<R, LedgerError>
    where
        F: Future<Output = Result<Response<R>, Status>>,
    {
        let start_time = Instant::now();
        loop {
            let list = self.connections.prepare_nodes().await;
            let send = |node: NodeClient| {
                let call = send(node.clone(), request.clone());
                async move {
                    let result = call.await;
                    let metadata = result.as_ref().map_or_else(Status::metadata, Response::metadata);
                    if result.is_err() && self.connections.is_change_announced(metadata) {
                        self.connections.fetch_change(node.clone()).await;
                    }
                    result.map(|response| (node, response))
                }
            };
            let Some((node, response)) = self.call_listed_nodes(&list, target, start_time, send).await? else {
                continue;
            };
            if self.connections.is_change_announced(response.metadata()) {
                let connections = self.connections.clone();
                let fetch_change = async move { connections.fetch_change(node).await };
                match fetch {
                    Fetch::BeforeReturning => fetch_change.await,
                    Fetch::InBackground => drop(bucketlog_runtime::spawn(fetch_change)),
                }
            }
            return Ok(response.into_inner());
        }
    }

    /// Returns `None` once `list` is outdated. A node that is slow keeps its call while others are tried, and never has two
    /// at once, so a paused leader costs `HEDGE_DELAY` and a busy one gets no extra load.
    async fn call_listed_nodes<R, F>(
        &self,
        list: &NodeList,
        target: Target,
        start_time: Instant,
        send: impl Fn(NodeClient) -> F,
    ) -> Result<Option<R>, LedgerError>
    where
        F: Future<Output = Result<R, Status>>,
    {
        let node_count = list.nodes.len();
        let deadline = start_time + self.timeout;
        let schedule_call = |delay: Duration| Some(Instant::now() + delay.max(start_time.elapsed() / BACKOFF_DIVISOR));
        let mut calls = FuturesUnordered::new();
        let mut is_called = vec![false; node_count];
        // By node: the time from which it counts as unreachable, unless it answers.
        let mut unreachable_times = vec![None; node_count];
        let preferred_position = &self.preferred_positions[target as usize];
        let mut next_position = preferred_position.load(Ordering::Relaxed);
        let mut next_call_time = None;
        let mut failure_count = 0;
        let mut last_failure = "no answer".to_owned();
        loop {
            if next_call_time.is_none() {
                if self.get_membership().get_number() != list.number {
                    // The leader may have been unreachable only because it was not listed.
                    self.unreachable_leader.lock().take_if(|(leader, _)| list.find_position(*leader).is_none());
                    return Ok(None);
                }
                let mut positions = (0..node_count).map(|offset| (next_position + offset) % node_count);
                if let Some(position) = positions.find(|position| !is_called[*position]) {
                    is_called[position] = true;
                    unreachable_times[position].get_or_insert(Instant::now() + self.upload_time + FORWARD_DELAY);
                    next_position = position + 1;
                    let call = send(list.nodes[position].1.clone());
                    calls.push(async move { (position, call.await) });
                }
                let delay = if self.has_answer.load(Ordering::Relaxed) { HEDGE_DELAY } else { FIRST_HEDGE_DELAY };
                next_call_time = schedule_call(self.upload_time + delay * calls.len() as u32);
            }
            let (position, result) = tokio::select! {
                biased;
                Some(completion) = calls.next() => completion,
                () = sleep_until(next_call_time.map_or(deadline, |time| time.min(deadline))) => {
                    if Instant::now() >= deadline {
                        return Err(self.report_timeout(&last_failure));
                    }
                    next_call_time = None;
                    continue;
                }
            };
            is_called[position] = false;
            let (index, result) = (list.nodes[position].0.index, result.map_err(LedgerError::from));
            unreachable_times[position] = matches!(result, Err(LedgerError::Unavailable(_))).then(Instant::now);
            match result {
                Ok(response) => {
                    preferred_position.store(position, Ordering::Relaxed);
                    self.has_answer.store(true, Ordering::Relaxed);
                    self.unreachable_leader.lock().take_if(|(leader, _)| *leader == u32::from(index));
                    return Ok(Some(response));
                }
                Err(error @ LedgerError::Rejected(_)) => return Err(error),
                Err(error @ LedgerError::Overloaded(_)) => {
                    last_failure = format!("node {index}: {error}");
                    next_position = if target == Target::Leader { position } else { position + 1 };
                    next_call_time = schedule_call(OVERLOAD_DELAY);
                    continue;
                }
                // A read that followed redirects would stay with the leader.
                Err(LedgerError::NotLeader { leader_index: Some(leader) }) if target == Target::Leader => {
                    last_failure = format!("node {index} redirects to node {leader}");
                    // A leader that is joining or leaving is not listed.
                    let leader_position = list.find_position(leader);
                    let is_unreachable = leader_position
                        .is_none_or(|position| unreachable_times[position].is_some_and(|time| time <= Instant::now()));
                    if is_unreachable && self.get_unreachable_index() != Some(leader) {
                        *self.unreachable_leader.lock() = Some((leader, Instant::now()));
                        next_position = position;
                    } else if let Some(leader_position) = leader_position {
                        if is_called[leader_position] {
                            continue;
                        }
                        next_position = leader_position;
                    }
                }
                Err(LedgerError::NotLeader { .. }) => {
                    last_failure = format!("node {index} is behind or knows no leader")
                }
                Err(LedgerError::Unavailable(reason)) => last_failure = format!("node {index}: {reason}"),
            }
            failure_count += 1;
            if failure_count % node_count == 0 {
                // Two nodes may keep sending this call back and forth, so the next pass starts elsewhere.
                next_position += failure_count / node_count;
                next_call_time = schedule_call(RETRY_DELAY);
            } else {
                next_call_time = None;
            }
        }
    }

    fn get_unreachable_index(&self) -> Option<u32> {
        let (index, time) = (*self.unreachable_leader.lock())?;
        (time.elapsed() < FORWARD_PERIOD).then_some(index)
    }

    fn report_timeout(&self, last_failure: &str) -> LedgerError {
        LedgerError::Unavailable(format!("timed out after {:?}: {last_failure}", self.timeout))
    }
}

fn decode_proof(response: proto::RecordProofResponse) -> Result<Option<RecordProof>, LedgerError> {
    match decode_optional::<RecordProof>(response.proof).map_err(report_malformed)? {
        // The caller may put the proof into a file, whose verification accepts a single signature.
        Some(proof) if !proof.has_certificate() => {
            Err(report_malformed(VerifyError::SingleSigner { index: proof.index }))
        }
        proof => Ok(proof),
    }
}
