//! Carries out changes of the ledger's nodes, and tells this node whether it is one of them.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_proof::membership::{ConfigurationChange, NodeSignature, count_majority};
use bucketlog_proof::{DirectVerifier, Member, Membership, PublicKey, Signature, SignatureVerifier, SignedDigest};
use bucketlog_rpc::ledger::{MembershipChange, MembershipStatus};
use bucketlog_rpc::{LedgerError, probe_node};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use openraft::EntryPayload;
use openraft::raft::Precondition;
use openraft::type_config::alias::LogIdOf;
use tokio::time::{sleep, timeout};

use super::read_barrier::wait_until_applied;
use super::replica::Replica;
use super::resignation::resign_leadership;
use super::{Node, Phase};
use crate::raft::messages::Request;
use crate::raft::network::Peer;
use crate::raft::reconfiguration::{Step, plan_step};
use crate::raft::roster::{NodeSet, Roster};
use crate::raft::types::{LogId, NodeIndex, RaftTypes};
use crate::state::{Command, MembershipCommand, MembershipState, Summary};

const STEP_INTERVAL: Duration = Duration::from_millis(100);
/// A step whose leader has been deposed may never get its result.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(500);
const PEER_POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Node {
    /// Returns [`NodeIndex::MAX`] until the ledger has approved this node.
    pub(super) fn get_index(&self) -> NodeIndex {
        self.index.get().copied().unwrap_or(NodeIndex::MAX)
    }

    /// Takes this node's index from `nodes`, if they include it. A key's index never changes.
    pub(super) fn learn_index(&self, nodes: &[Member]) {
        if let Some(node) = nodes.iter().find(|node| node.key == self.key.public_key()) {
            self.peers.clock.set_own_index(*self.index.get_or_init(|| node.index));
        }
    }

    /// Lists the nodes that may send Raft requests to this one.
    pub(super) fn list_nodes(&self) -> Vec<Member> {
        let (nodes, last_id) = match &*self.phase.read() {
            Phase::Running(replica) => (replica.list_nodes(), replica.log.get_bounds().1),
            Phase::Starting(report, _) => (report.nodes.clone(), report.last_id),
            Phase::Closed | Phase::Retired => (Vec::new(), LogId::default()),
        };
        self.peers.list_nodes(&nodes, last_id)
    }

    pub(super) fn is_ledger_node(&self, key: &PublicKey) -> bool {
        self.peers.get_known().membership.find_node(key).is_some()
            || self.list_nodes().iter().any(|node| node.key == *key)
    }

    /// Returns the connections to `nodes`, without this one.
    pub(super) fn connect_peers(&self, nodes: &[Member]) -> Vec<Peer> {
        nodes.iter().filter(|node| node.key != self.key.public_key()).map(|node| self.peers.get_peer(node)).collect()
    }

    pub(super) fn list_peers(&self) -> Vec<Peer> {
        self.connect_peers(&self.list_nodes())
    }

    pub(super) fn create_membership_status(&self) -> MembershipStatus {
        let replica = self.get_replica();
        let applied = replica.as_ref().map(|replica| replica.publisher.get_state());
        applied.iter().for_each(|applied| self.peers.adopt_state(&applied.summary));
        let state = applied.and_then(|applied| applied.summary.membership.clone());
        let consents = state.iter().flat_map(|state| state.consents.clone());
        MembershipStatus {
            membership: self.peers.get_known().membership.clone(),
            consents: consents.collect(),
            has_begun: state.is_some_and(|state| state.has_begun),
            participants: self.list_nodes(),
            is_current: replica.is_some_and(|replica| replica.is_current()),
        }
    }

    /// Commits the consent of `sender`, which TLS has authenticated. Only the leader can.
    pub(super) async fn commit_consent(
        &self,
        sender: PublicKey,
        change: Option<MembershipChange>,
    ) -> Result<(), LedgerError> {
        let replica = self.get_leader_replica()?;
        self.initialize_membership(&replica).await?;
        replica.propose_command(Command::Membership(MembershipCommand::Consent { sender, change })).await?.1?;
        Ok(())
    }

    /// Returns configuration 0.
    pub(super) fn get_initial_membership(&self) -> Membership {
        Membership { nodes: self.genesis.list_initial_nodes(), ..Membership::default() }
    }

    /// Stores configuration 0, unless the state has one.
    async fn initialize_membership(&self, replica: &Replica) -> Result<(), LedgerError> {
        self.configure_ledger().await?;
        if replica.publisher.get_state().summary.membership.is_none() {
            let command =
                MembershipCommand::Initialize { membership: self.get_initial_membership(), retired_keys: Vec::new() };
            replica.propose_command(Command::Membership(command)).await?.1?;
        }
        Ok(())
    }

    /// Signs the change that has begun by entry `applied_index`. No other change can get its number.
    pub(super) async fn sign_change(&self, replica: &Replica, applied_index: u64) -> io::Result<Signature> {
        wait_until_applied(&replica.raft, applied_index).await?;
        let state = replica.publisher.get_state().summary.membership.clone();
        let state = state.filter(|state| state.restored.is_none());
        let change = state.and_then(|state| Some((state.get_begun_change()?, state.current.get_number() + 1)));
        let (change, number) = change.ok_or_else(|| io::Error::other("no change of the ledger's nodes has begun"))?;
        Ok(self.key.sign_digest(&change.hash_message(&self.network, number)))
    }

    /// Returns true if `status` shows that the ledger no longer needs this node.
    fn is_retired_in(&self, status: &MembershipStatus) -> bool {
        let key = self.key.public_key();
        status.is_current
            && status.participants.iter().all(|node| node.key != key)
            && self.peers.get_known().membership.list_retired_nodes(&self.genesis).iter().any(|node| node.key == key)
    }
}

/// Keeps each peer's latest report and round trip current, and this node's index. Returns once this node is retired.
pub async fn poll_peers(node: &Node) {
    loop {
        let poll_peer = async |peer: Peer| {
            let (report, status) = node.peers.poll_peer(&peer).await;
            node.learn_index(report.as_ref().map_or(&[], |report| &report.nodes));
            status.is_some_and(|status| node.is_retired_in(&status))
        };
        let (results, ()) =
            tokio::join!(join_all(node.list_peers().into_iter().map(poll_peer)), sleep(PEER_POLL_INTERVAL));
        if results.contains(&true) {
            return;
        }
    }
}

/// Takes the steps of each approved change while this node leads. Fails if it leads with a log that lacks a signed change.
pub async fn reconfigure_ledger(node: &Node, replica: &Replica) -> io::Result<Infallible> {
    let mut previous_error = None;
    loop {
        sleep(STEP_INTERVAL).await;
        let applied = replica.publisher.get_state();
        node.peers.adopt_state(&applied.summary);
        let (applied_id, vote) = (applied.id, replica.log.get_bounds().0.vote);
        let (rosters, summary) = (replica.list_rosters_of(&applied), applied.summary.clone());
        drop(applied);
        if !replica.is_leader() || (applied_id.term, applied_id.leader) != (vote.term, vote.candidate) {
            continue;
        }
        let known = node.peers.get_known();
        let is_unlogged = is_configuration_unlogged(&summary, &known.membership);
        if is_unlogged {
            check_accepted_loss(node, replica, &known.membership).await?;
        }
        let [(roster_id, roster)] = &rosters[..] else { continue };
        let Some(state) = summary.membership.clone() else {
            if known.membership.get_number() > 0 {
                _ = timeout(STEP_TIMEOUT, node.initialize_membership(replica)).await;
            }
            continue;
        };
        let step = if is_unlogged {
            replica.publisher.get_state().summary.has_recently_accepted_loss().then_some(Step::ExtendLoss)
        } else if state.can_restore(&known.membership) {
            Some(Step::Restore)
        } else if *roster_id == LogId::default() && state.current.get_number() > 0 {
            // Release 0.4 resumed without a roster in the log, so each node took it from its own genesis file.
            Some(Step::AppendRoster((**roster).clone()))
        } else {
            plan_step(&state, roster, node.get_index())
        };
        let Some(step) = step else { continue };
        let take_step = async {
            match &step {
                Step::AppendRoster(next) => append_roster(node, replica, (*roster_id, roster), next, applied_id).await,
                Step::Begin(nodes) => begin_change(node, replica, &state, nodes).await,
                Step::Certify => certify_change(node, replica, &state, applied_id.index).await,
                Step::Restore => propose_step(replica, MembershipCommand::Restore(known.membership.clone())).await,
                Step::ExtendLoss => {
                    propose_step(replica, MembershipCommand::ExtendLoss(known.membership.get_number())).await
                }
                Step::Republish => propose_step(replica, MembershipCommand::Republish).await,
                Step::Resign => resign_leadership(replica).await,
            }
        };
        let result = timeout(STEP_TIMEOUT, take_step).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        let error = result.err().map(|error| error.to_string());
        match &error {
            None => tracing::info!(step = step.get_name(), "took a step in a change of the ledger's nodes"),
            Some(reason) if error != previous_error => tracing::warn!(reason, "a change of the ledger's nodes waits"),
            Some(_) => {}
        }
        if error.is_some() {
            sleep(RETRY_DELAY).await;
        }
        previous_error = error;
    }
}

fn is_configuration_unlogged(summary: &Summary, membership: &Membership) -> bool {
    membership.get_number() > summary.get_certified_number().max(summary.get_accepted_number())
}

/// Fails if this node commits in a history that lacks `membership`, and no operator has accepted that.
async fn check_accepted_loss(node: &Node, replica: &Replica, membership: &Membership) -> io::Result<()> {
    // A deposed leader also lacks later changes, but it cannot commit. The tick also adds any outage to ledger time.
    let Ok(Ok(_)) = timeout(STEP_TIMEOUT, replica.propose_command(Command::Tick)).await else { return Ok(()) };
    let summary = &replica.publisher.get_state().summary;
    if !is_configuration_unlogged(summary, membership) || summary.has_recently_accepted_loss() {
        return Ok(());
    }
    node.voter_position.lock().take();
    node.is_superseded.store(true, Ordering::Relaxed);
    Err(io::Error::other(format!("the log predates configuration {}, so its disk is old", membership.get_number())))
}

async fn append_roster(
    node: &Node,
    replica: &Replica,
    (previous_id, previous): (LogId, &Roster),
    roster: &Roster,
    applied_id: LogId,
) -> io::Result<()> {
    // A survey needs each learner, so a node that does not exist must not become one.
    for learner in roster.nodes().iter().filter(|node| !previous.get_roles().nodes.contains(node.index)) {
        probe_member(node, learner).await?;
    }
    let preconditions = [
        Precondition::CommittedLeaderId { committed_leader_id: LogIdOf::<RaftTypes>::from(applied_id).leader_id },
        Precondition::LastMembershipLogId { last_membership_log_id: Some(previous_id.into()) },
    ];
    let result = replica.raft.append_membership(roster.into(), EntryPayload::Blank, preconditions).await;
    result.map(drop).map_err(io::Error::other)
}

/// Fails unless the ledger can continue with `nodes`.
async fn begin_change(node: &Node, replica: &Replica, state: &MembershipState, nodes: &[Member]) -> io::Result<()> {
    let get_current_index = async |peer: Peer| peer.request_report().await.ok()?.is_current.then_some(peer.index);
    let indexes = join_all(node.connect_peers(nodes).into_iter().map(get_current_index)).await;
    let current_nodes: NodeSet = indexes.into_iter().flatten().chain([node.get_index()]).collect();
    for member in nodes.iter().filter(|member| !state.current.nodes.contains(member)) {
        probe_member(node, member).await?;
        if !current_nodes.contains(member.index) {
            return Err(io::Error::other(format!("node {} has not caught up", member.index)));
        }
    }
    if !NodeSet::from_members(nodes).has_majority_in(current_nodes) {
        return Err(io::Error::other("no majority of the nodes that would remain is current"));
    }
    propose_step(replica, MembershipCommand::Begin(nodes.to_vec())).await
}

async fn certify_change(node: &Node, replica: &Replica, state: &MembershipState, applied_index: u64) -> io::Result<()> {
    let change = state.get_begun_change().expect("the step is planned only after the change has begun");
    if state.restored.is_some() {
        return propose_step(replica, MembershipCommand::Certify(change)).await;
    }
    let digest = change.hash_message(&node.network, state.current.get_number() + 1);
    let request_signature = async |member: &Member| {
        let signature = match member.key == node.key.public_key() {
            true => node.key.sign_digest(&digest),
            false => node.peers.get_peer(member).send_control(&Request::SignChange { applied_index }).await.ok()?,
        };
        DirectVerifier.verify_signature(&SignedDigest { signer: member.key, digest, signature }).ok()?;
        Some(NodeSignature { node_index: member.index, signature })
    };
    let (answers, required_count) =
        (state.current.nodes.iter().map(request_signature), count_majority(state.current.nodes.len()));
    let answers = answers.collect::<FuturesUnordered<_>>().filter_map(std::future::ready);
    let mut signatures: Vec<NodeSignature> = answers.take(required_count).collect().await;
    if signatures.len() < required_count {
        return Err(io::Error::other(format!("fewer than {required_count} nodes have signed the next configuration")));
    }
    signatures.sort_by_key(|signed| signed.node_index);
    propose_step(replica, MembershipCommand::Certify(ConfigurationChange { signatures, ..change })).await
}

/// Checks the address that callers will learn, whatever this node's genesis file says.
async fn probe_member(node: &Node, Member { index, key, address, .. }: &Member) -> io::Result<()> {
    let result = probe_node(&node.peers.identity, address, *key).await;
    result.map_err(|error| io::Error::other(format!("node {index} does not answer: {error}")))
}

async fn propose_step(replica: &Replica, command: MembershipCommand) -> io::Result<()> {
    let (_, result) = replica.propose_command(Command::Membership(command)).await.map_err(io::Error::other)?;
    result.map(drop).map_err(io::Error::other)
}
