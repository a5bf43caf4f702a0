//! What a driver passes to the core, and what it gets back.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::audit::Challenge;
use bucketlog_proof::{
    BucketLookup, Checkpoint, Digest, EntryHeader, EntryProof, Frontier, Policy, ProviderId, Receipt, SignedCheckpoint,
    SignedEntry, SigningKey, VerifiedCheckpoint, WriterKey,
};
use bucketlog_protocol::device::{EntryKey, ProveResponse};

use crate::{BucketState, KnownCheckpoint, LogEntry, OperationError, Peaks, Prefix};

/// The core's settings. None of them affects which answers are accepted.
#[derive(Clone, Copy, Debug)]
pub struct CoreConfig {
    /// The time without progress after which an append fails.
    pub append_timeout: Duration,
    /// The same for any other operation.
    pub read_timeout: Duration,
    /// The shortest wait for a primary before the next one is tried.
    pub min_failover_timeout: Duration,
    /// The time between the fresh reads with which a subscription checks its source.
    pub subscription_check_interval: Duration,
    /// The longest random wait before a subscription reconnects, so that idle devices leave a provider's capacity for
    /// handshakes to those that write. Any other operation connects at once, and ends the wait.
    pub max_resubscribe_delay: Duration,
    /// Opens a connection to each new leader, instead of having the connected primary forward appends.
    pub is_following_leader: bool,
}

/// The current time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// A monotonic clock with any origin. All timeouts use it.
    pub elapsed: Duration,
    /// Milliseconds since the Unix epoch. It ranks the leaders and dates receipts.
    pub unix_ms: u64,
}

/// A number from 1 to [`Self::MAX`] that the driver has not used before. Appends are resent in the order of their IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OperationId(pub u64);

impl OperationId {
    /// The core's own operations have higher IDs.
    pub const MAX: Self = Self((1 << 47) - 1);
}

/// One connection of the core. An ID is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    pub(crate) provider_index: usize,
    pub(crate) generation: u64,
}

/// A request of the application.
#[derive(Clone)]
pub struct Operation {
    /// The state that the answer must extend, and that it updates.
    pub bucket: Arc<BucketState>,
    /// Signs read grants and requests for writer keys.
    pub key: SigningKey,
    /// The providers that may serve it.
    pub target: Target,
    /// What to do.
    pub task: Task,
    /// Verifies signatures one by one, without the cache.
    pub is_uncached: bool,
}

/// The providers that may serve an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// Any primary, with failover.
    Primaries,
    /// The same, starting at this primary unless it is avoided.
    StartingAt(ProviderId),
    /// Only this primary, with retries.
    Pinned(ProviderId),
    /// One attempt at this provider, which need not be a primary.
    Once(ProviderId),
}

/// The kinds of operations.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum Task {
    /// Ends with [`Answer::Saved`].
    Append {
        /// The entry to save.
        entry: SignedEntry,
        /// An append that this one must not overtake, even if it is shorter.
        predecessor: Option<OperationId>,
    },
    /// Ends with [`Answer::Read`], at a checkpoint that extends the known ones.
    Read(Query),
    /// The same, at a checkpoint that also includes every write that was saved before the operation started.
    FreshRead(Query),
    /// Yields [`Event::Entries`] until it fails or is cancelled.
    Subscribe {
        /// The sequence number of the next entry to yield.
        next_sequence: u64,
    },
    /// Ends with [`Answer::Proof`].
    Prove {
        /// The entry to prove.
        entry: EntryKey,
        /// Prefers the first checkpoint with the entry, whose anchor proves the earliest time, unless its epoch stays unknown.
        is_earliest: bool,
    },
    /// Ends with [`Answer::Policy`].
    GetPolicy {
        /// The round that the provider must have reached.
        min_round: u64,
    },
    /// Ends with [`Answer::Samples`].
    Sample(Box<Challenge>),
    /// Ends with [`Answer::ClaimQueued`].
    ClaimPossession {
        /// The round that the provider must have reached.
        min_round: u64,
    },
    /// Ends with [`Answer::FetchCounters`].
    GetFetchCounters {
        /// The primary whose fetches are counted.
        peer: ProviderId,
    },
    /// Ends with [`Answer::WriterKey`], which the bucket's state then uses. It needs [`Target::Once`] or [`Target::Pinned`].
    GetWriterKey,
    /// Ends with [`Answer::Location`].
    Locate {
        /// `None` selects the active epoch.
        epoch: Option<u32>,
    },
}

/// What to read. The default reads only the checkpoint.
#[derive(Clone, Copy, Debug, Default)]
pub struct Query {
    /// The first entry to return, if the checkpoint has it.
    pub first_sequence: u64,
    /// The most entries to return.
    pub max_count: u64,
    /// The round that the checkpoint must reach, in addition to those of the known ones.
    pub min_round: u64,
}

/// What the driver must do.
#[allow(missing_docs, reason = "each variant describes its fields")]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum Output {
    /// Open an authenticated byte stream to `provider`, and report it as opened or closed.
    ///
    /// With `has_receipt`, an append with an overdue receipt waits for it, and the handshake must say so.
    Connect { connection: ConnectionId, provider: ProviderId, has_receipt: bool },
    /// Write `bytes` and flush them.
    Transmit { connection: ConnectionId, bytes: Vec<u8> },
    /// Drop the connection. It needs no report.
    Close { connection: ConnectionId },
    /// Ask the ledger for the active epoch, and call [`crate::ClientCore::handle_ledger_lookup`].
    LookUpBucket { bucket: Arc<BucketState> },
    /// Store these verified records, and use their addresses. It precedes every output that depends on them.
    Located { bucket: Arc<BucketState>, lookup: Box<BucketLookup> },
    /// Store `update`, which one of the core's own reads has verified.
    Checkpoint { bucket: Arc<BucketState>, update: CheckpointUpdate },
    /// Keep `key`, which `provider` has issued to `writer`, for [`BucketState::insert_writer_key`] in a later process.
    WriterKey { writer: SigningKey, provider: ProviderId, key: WriterKey },
    /// Store `update`, and then pass `event` to the application.
    Event { operation: OperationId, event: Event, update: Option<CheckpointUpdate> },
}

/// A verified checkpoint that the stored state may lack, as arguments of
/// [`crate::KnownCheckpoints::insert_checkpoint`]. Only stored buckets have updates.
#[derive(Clone, Debug)]
pub struct CheckpointUpdate {
    /// The checkpoint. With [`OperationError::Fork`], it is the conflicting one, which is evidence.
    pub signed: Box<SignedCheckpoint>,
    /// What the answer proved about it.
    pub tree: VerifiedTree,
}

/// What an answer proves about the tree of its checkpoint.
#[derive(Clone, Debug, Default)]
pub struct VerifiedTree {
    /// Its peaks.
    pub frontier: Frontier,
    /// The trees that it extends.
    pub prefixes: Vec<Prefix>,
}

impl VerifiedTree {
    /// Returns `checkpoint`, which must be the answer's, with its peaks.
    pub fn to_known_checkpoint(&self, checkpoint: Checkpoint) -> KnownCheckpoint {
        KnownCheckpoint { checkpoint, peaks: Peaks::Verified(self.frontier.clone()) }
    }
}

/// The progress of an operation.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum Event {
    /// A verified receipt of an append. There is at most one per proposer and epoch.
    Acknowledged(Receipt),
    /// The append has taken [`crate::timing::SLOW_APPEND_DELAY`], so its receipts should be watched.
    Slow,
    /// The next entries of a subscription. Call [`crate::ClientCore::release_entries`] once they are consumed.
    Entries(Vec<LogEntry>),
    /// The last event of an operation that is not cancelled.
    Finished(Result<Answer, OperationError>),
}

/// The result of a [`Task`].
#[derive(Clone, Debug)]
pub enum Answer {
    /// The entry is saved.
    Saved(Saved),
    /// A checkpoint, and the requested entries that it has. There is at least one if it has the first.
    Read(VerifiedHead, Vec<LogEntry>),
    /// The provider that answered, and its proof. Only the anchor path is unverified.
    Proof(ProviderId, Box<ProveResponse>),
    /// One provider's unverified policy and its version.
    Policy(Policy, u64),
    /// The number of verified live samples.
    Samples(u64),
    /// The provider's unverified record of the peer's fetches in the bucket.
    FetchCounters(bucketlog_protocol::audit::supply::FetchCounters),
    /// The provider says that it will make a possession claim.
    ClaimQueued,
    /// The provider that answered, and the key that it has issued. A wrong one only makes that provider verify signatures.
    WriterKey(ProviderId, WriterKey),
    /// Verified records, or a provider's unverified claim that there are none.
    Location(Option<Box<BucketLookup>>),
    /// The result of [`crate::ClientCore::start_ping`].
    RoundTrip(Duration),
}

/// The verified proof that an entry is saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Saved {
    /// The entry's index in the log.
    pub sequence: u64,
    /// The entry's header.
    pub header: EntryHeader,
    /// A checkpoint that contains the entry, co-signed by two primaries.
    pub checkpoint: VerifiedCheckpoint,
    /// The entry's path to the checkpoint's root.
    pub proof: EntryProof,
}

/// A verified checkpoint of a bucket, which may be empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedHead {
    /// The log's size and root.
    pub checkpoint: Checkpoint,
    /// The same with its co-signatures, or `None` before the bucket's first round.
    pub signed: Option<SignedCheckpoint>,
    /// [`bucketlog_proof::fresh::Freshness::policy_hash`] of a fresh read, and otherwise `None`.
    pub policy_hash: Option<Digest>,
}

/// Counters since they were last taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Times that an append was sent again.
    pub retry_count: u64,
    /// Answers of providers that failed verification.
    pub invalid_reply_count: u64,
}
