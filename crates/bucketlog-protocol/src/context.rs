//! The state that all buckets of a shard share.

use std::cell::RefCell;
use std::sync::Arc;

use bucketlog_proof::authenticator::WriterSecret;
use bucketlog_proof::{
    BucketId, CachingVerifier, MigrationStep, NetworkId, PathCache, ProviderId, RoundValue, SignatureVerifier,
    SignedDigest, Statement, StatementSignature, Support, VerifyError,
};
use foldhash::HashMap;

use crate::api::{AppendReply, Refusal};
use crate::attempts::{AttemptClass, AttemptCounts};
use crate::bucket::{AwaitedPeers, Equivocations, StalledUsage};
use crate::catch_up::RetryTime;
use crate::delayed_checkpoints::DelayedCheckpoints;
use crate::fetch_window::UnsyncedCopies;
use crate::peers::PeerTable;
use crate::pool::Pool;
use crate::queue::EntryQueue;
use crate::receipt_clock::ReceiptClock;
use crate::round::Round;
use crate::send_window::{SendWindows, Transmission, TransmissionStatus};
use crate::storage::JournalSequence;
use crate::stragglers::{SUMMARY_INTERVAL_US, StragglerDetector, StragglerSummary};
use crate::timing::{OUT_OF_SPACE_US, Timeouts};
use crate::{
    Identity, Message, Now, Output, Pending, RequestToken, ShardConfig, ShardStatistics, Storage, StorageError,
};

const RECENT_SIGNATURE_COUNT: usize = 64;

/// Why a handler stopped.
#[derive(Debug, thiserror::Error)]
pub(crate) enum HandlerError {
    /// A peer's message is invalid. It is dropped.
    #[error(transparent)]
    Invalid(#[from] VerifyError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// Memory that buckets hold for unsaved entries.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    pub queued_entries: usize,
    pub queued_bytes: usize,
    /// Blob bytes of candidates that came from peers.
    pub candidate_bytes: usize,
    /// Bytes of unverified proposals for rounds that this primary cannot join yet.
    pub early_proposal_bytes: usize,
    pub attempts: AttemptCounts,
    pub read_ahead_count: usize,
    pub stalled: StalledUsage,
}

impl Usage {
    /// Replaces one bucket's share of the total.
    pub fn replace_share(&mut self, old: Self, new: Self) {
        self.queued_entries = self.queued_entries + new.queued_entries - old.queued_entries;
        self.queued_bytes = self.queued_bytes + new.queued_bytes - old.queued_bytes;
        self.candidate_bytes = self.candidate_bytes + new.candidate_bytes - old.candidate_bytes;
        self.early_proposal_bytes = self.early_proposal_bytes + new.early_proposal_bytes - old.early_proposal_bytes;
        self.attempts.replace_share(old.attempts, new.attempts);
        self.read_ahead_count = self.read_ahead_count + new.read_ahead_count - old.read_ahead_count;
        self.stalled.replace_share(old.stalled, new.stalled);
    }
}

pub(crate) struct Context<S> {
    pub config: ShardConfig,
    pub identity: Identity,
    pub writer_secret: WriterSecret,
    pub storage: S,
    pub verifier: Arc<CachingVerifier>,
    path_cache: RefCell<PathCache>,
    /// Some of the valid statement signatures, indexed by their first byte. A hit takes no lock of `verifier`.
    recent_signatures: RefCell<Box<[Option<SignedDigest>; RECENT_SIGNATURE_COUNT]>>,
    pub peers: PeerTable,
    pub stragglers: StragglerDetector,
    pub straggler_summary: Arc<StragglerSummary>,
    summary_expiry_us: u64,
    pub is_ledger_connected: bool,
    pub is_ledger_late: bool,
    pub is_feed_behind: bool,
    /// Like [`crate::peers::Peer::has_confirmed_disk`].
    pub has_ledger_confirmed_disk: bool,
    /// When the link to the ledger last came up.
    pub ledger_connected_us: u64,
    pub now: Now,
    pub receipt_clock: ReceiptClock,
    /// Each has no candidate.
    pub spare_rounds: Pool<Box<Round>>,
    /// Each is empty.
    pub spare_queues: Pool<EntryQueue>,
    /// Equals the default. Each update of a bucket reuses its lists.
    pub spare_pending: Pending,
    pub outputs: Vec<Output>,
    /// The lowest `max_previous_incarnation` among each recovering bucket's accepted claims. The ledger's answer may
    /// come after the attempt has ended and the bucket has left memory.
    pub accepted_claims: HashMap<BucketId, u32>,
    pub equivocations: Equivocations,
    /// Statements to sign, each once the journal is durable up to its sequence number.
    pub unsigned: Vec<(JournalSequence, Statement)>,
    /// Like `unsigned`, for a vote and its locked co-signature, which are signed as sibling leaves.
    pub unsigned_pairs: Vec<(JournalSequence, [Statement; 2])>,
    pub delayed_checkpoints: DelayedCheckpoints,
    /// Migration steps to post, each once the journal is durable up to its sequence number.
    pub unsent_steps: Vec<(JournalSequence, MigrationStep)>,
    /// The latest time at which storage had capacity.
    capacity_us: u64,
    last_nonce: u64,
    pub unsynced_copies: UnsyncedCopies,
    pub usage: Usage,
    pub awaited_peers: AwaitedPeers,
    pub dropped_forwards: crate::dropped_forwards::DroppedForwards,
    pub statistics: ShardStatistics,
    pub timeouts: Timeouts,
}

impl<S: Storage> Context<S> {
    pub fn new(
        config: ShardConfig,
        identity: Identity,
        storage: S,
        verifier: Arc<CachingVerifier>,
        windows: SendWindows,
        stragglers: StragglerDetector,
    ) -> Self {
        Self {
            timeouts: Timeouts::new(&config),
            path_cache: RefCell::default(),
            recent_signatures: Box::new([None; _]).into(),
            writer_secret: WriterSecret::derive(&identity.key, &identity.network),
            config,
            identity,
            storage,
            verifier,
            peers: PeerTable::new(windows),
            stragglers,
            straggler_summary: Arc::default(),
            summary_expiry_us: 0,
            is_ledger_connected: false,
            is_ledger_late: false,
            is_feed_behind: false,
            has_ledger_confirmed_disk: false,
            ledger_connected_us: 0,
            now: Now { monotonic_us: 0, unix_ms: 0 },
            receipt_clock: ReceiptClock::default(),
            spare_rounds: Pool::default(),
            spare_queues: Pool::default(),
            spare_pending: Pending::default(),
            outputs: Vec::new(),
            accepted_claims: HashMap::default(),
            equivocations: Equivocations::default(),
            unsigned: Vec::new(),
            unsigned_pairs: Vec::new(),
            delayed_checkpoints: DelayedCheckpoints::default(),
            unsent_steps: Vec::new(),
            capacity_us: 0,
            last_nonce: 0,
            unsynced_copies: UnsyncedCopies::default(),
            usage: Usage::default(),
            awaited_peers: AwaitedPeers::default(),
            dropped_forwards: Default::default(),
            statistics: ShardStatistics::default(),
        }
    }

    pub fn set_time(&mut self, now: Now) {
        if self.now.monotonic_us == 0 || self.storage.has_free_space() {
            self.capacity_us = now.monotonic_us;
        }
        self.now = now;
        self.timeouts.expire_samples(now.monotonic_us);
        if now.monotonic_us >= self.summary_expiry_us {
            self.peers.set_straggler_flags(&self.straggler_summary, false);
            self.straggler_summary = self.stragglers.lock().get_summary(now.monotonic_us);
            self.peers.set_straggler_flags(&self.straggler_summary, true);
            self.summary_expiry_us = now.monotonic_us + SUMMARY_INTERVAL_US;
        }
    }

    /// Returns a value that this shard has not returned before.
    pub fn create_nonce(&mut self) -> u64 {
        self.last_nonce = self.now_us().max(self.last_nonce + 1);
        self.last_nonce
    }

    pub fn is_out_of_space(&self) -> bool {
        self.now_us() > self.capacity_us + OUT_OF_SPACE_US
    }

    pub fn may_start_attempt(&self, class: AttemptClass) -> bool {
        self.usage.attempts.has_capacity(class, self.config.max_catch_up_count)
    }

    pub fn now_us(&self) -> u64 {
        self.now.monotonic_us
    }

    /// Returns the estimated ledger time, which dates proposals and ends paid terms.
    pub fn get_ledger_time_ms(&self) -> u64 {
        self.receipt_clock.get_time_ms(self.now)
    }

    /// Returns this provider's incarnation at the feed's current position.
    pub fn get_feed_incarnation(&self) -> u32 {
        self.peers.get(&self.identity.key.public_key()).incarnation
    }

    /// Returns true if the ledger can be expected to decide a contested round.
    pub fn is_ledger_live(&self) -> bool {
        self.is_ledger_connected && !self.is_ledger_late
    }

    /// Returns true if the feed has delivered the ledger's latest records.
    pub fn has_current_feed(&self) -> bool {
        self.is_ledger_live() && !self.is_feed_behind
    }

    pub fn get_vote_timeout_us(&self) -> u64 {
        self.timeouts.get_vote_us()
    }

    pub fn get_retry_time(&self) -> RetryTime {
        RetryTime { now_us: self.now_us(), interval_us: self.get_retry_interval_us() }
    }

    pub fn get_retry_interval_us(&self) -> u64 {
        self.timeouts.get_retry_us()
    }

    pub fn verify_statement(&self, statement: &Statement, signature: &StatementSignature) -> Result<(), VerifyError> {
        signature.verify(statement, &self.identity.network, self)
    }

    /// Returns true if [`Self::verify_statement`] would succeed without a signature check.
    pub fn is_cached(&self, statement: &Statement, signature: &StatementSignature) -> bool {
        let signed = self.hash_statement(statement, signature, &self.identity.network);
        signed.is_ok_and(|signed| self.check_unless_recent(&signed, || self.verifier.is_cached(&signed)))
    }

    pub fn is_support_valid(&self, value: RoundValue, support: &Support) -> bool {
        self.verify_statement(&support.kind.to_statement(value), &support.signature).is_ok()
    }

    /// Counts and drops a peer's invalid message, and passes a storage error on.
    pub fn discard_invalid(&mut self, result: Result<(), HandlerError>) -> Result<(), StorageError> {
        match result {
            Ok(()) => Ok(()),
            Err(HandlerError::Storage(error)) => Err(error),
            Err(HandlerError::Invalid(error)) => {
                tracing::debug!(%error, "dropped an invalid message");
                self.statistics.invalid_message_count += 1;
                Ok(())
            }
        }
    }

    pub fn send_message(&mut self, peer: ProviderId, message: Message) {
        if self.peers.get(&peer).is_connected {
            self.outputs.push(Output::Send { peer, message, transmission: None });
        }
    }

    /// Sends a message with entries. It is added to the link's backlog, unless `reserved` already counts it.
    pub fn send_entries(
        &mut self,
        peer: ProviderId,
        message: Message,
        reserved: Option<Transmission>,
    ) -> TransmissionStatus {
        let key = self.peers.get_key(peer);
        if !self.peers[key].is_connected {
            return TransmissionStatus::default();
        }
        let mut transmission =
            reserved.unwrap_or_else(|| self.peers.get_window(key).reserve_bytes(message.count_entry_bytes()));
        let status = transmission.record_start(self.now_us());
        self.outputs.push(Output::Send { peer, message, transmission: Some(transmission) });
        status
    }

    pub fn send_reply(&mut self, token: RequestToken, reply: AppendReply) {
        self.outputs.push(Output::Reply { token, reply });
    }

    pub fn refuse_append(&mut self, token: RequestToken, refusal: Refusal) {
        self.statistics.refused_append_count += 1;
        self.send_reply(token, AppendReply::Refused(refusal));
    }
}

impl<S> Context<S> {
    /// Returns true if `signed` is a recent valid signature, or if `is_valid` accepts it.
    fn check_unless_recent(&self, signed: &SignedDigest, is_valid: impl FnOnce() -> bool) -> bool {
        let slot =
            &mut self.recent_signatures.borrow_mut()[usize::from(signed.signature.0[0]) % RECENT_SIGNATURE_COUNT];
        if slot.as_ref() != Some(signed) {
            if !is_valid() {
                return false;
            }
            *slot = Some(*signed);
        }
        true
    }
}

impl<S> SignatureVerifier for Context<S> {
    fn verify_signature(&self, signed: &SignedDigest) -> Result<(), VerifyError> {
        let is_valid = self.check_unless_recent(signed, || self.verifier.verify_signature(signed).is_ok());
        if is_valid { Ok(()) } else { Err(VerifyError::InvalidSignature { signer: signed.signer }) }
    }

    fn hash_statement(
        &self,
        statement: &Statement,
        signature: &StatementSignature,
        network: &NetworkId,
    ) -> Result<SignedDigest, VerifyError> {
        self.path_cache.borrow_mut().hash_statement(statement, signature, network)
    }
}
