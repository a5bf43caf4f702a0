//! The protocol between a device and one provider: requests, responses and their frames, free of I/O.
//!
//! It runs on any ordered byte stream. The device speaks first, and gives each request an ID that it has not used on
//! that connection. Every response carries the ID of its request. Nothing that a provider returns is verified here.
//!
#![cfg_attr(doc, doc = include_str!("README.md"))]

mod frames;
mod reads;
mod version_2;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::ChallengeAnswer;
use bucketlog_proof::authenticator::WriterKeyRequest;
use bucketlog_proof::fresh::FreshnessProof;
use bucketlog_proof::lookup::{BucketLookup, ReadNonce};
use bucketlog_proof::{
    Authenticators, BucketId, EntryProof, Policy, Receipt, SignedCheckpoint, SignedEntry, WriterKey,
};

pub use self::frames::{Decoded, FrameDecoder, FrameEncoder, MAX_CHUNK_BYTES, MAX_WHOLE_MESSAGE_BYTES};
pub use self::reads::{
    AnchorPath, EntryKey, MAX_KNOWN_SIZES, PolicyRequest, ProveRequest, ProveResponse, ReadRequest, ReadResponse,
    SampleRequest,
};
use crate::api::Refusal;

/// The most bytes that an encoded append adds to its blob.
pub const APPEND_OVERHEAD_BYTES: usize = 640;
/// The largest encoded [`Request`].
pub const MAX_REQUEST_BYTES: usize = bucketlog_proof::limits::MAX_BLOB_BYTES + APPEND_OVERHEAD_BYTES;
/// The largest encoded [`Response`].
pub const MAX_RESPONSE_BYTES: usize = 16 << 20;
/// A provider closes a connection on which no byte has moved for this long. [`Request::Ping`] prevents that.
pub const IDLE_TIMEOUT_MS: u64 = 150_000;
/// The longest [`Overload::retry_after_ms`]. A device treats a longer one as this value.
pub const MAX_RETRY_AFTER_MS: u16 = 1000;

/// A request gets exactly one response unless its description says otherwise.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Gets any number of [`Response::Acknowledged`], and then [`Response::Saved`] or a refusal.
    /// A primary that is not the leader forwards the entry, and proposes it after its own timeout.
    Append(SignedEntry, Authenticators),
    /// The range ends with the entry at which its blobs reach `max_bytes`.
    Read {
        query: ReadRequest,
        max_bytes: u32,
    },
    /// A read at a checkpoint that covers every write saved before `nonce` was generated. `query.is_fresh` is ignored.
    FreshRead {
        query: ReadRequest,
        max_bytes: u32,
        nonce: ReadNonce,
    },
    /// Gets one [`Response::Read`] at once and another after each new checkpoint, until it is refused or cancelled.
    ///
    /// A later response continues after the last entry sent, and its one consistency path starts at the previous
    /// response's checkpoint. Each response uses one unit of `credit`, and none is sent while the credit is 0.
    Subscribe {
        query: ReadRequest,
        max_bytes: u32,
        credit: u16,
    },
    /// Adds to the credit of the subscription that has this ID. It gets no response.
    Credit(u16),
    Prove(ProveRequest),
    GetPolicy(PolicyRequest),
    Sample(Box<SampleRequest>),
    /// Asks for the ledger's records of `epoch`, or of the active epoch, and of its primaries.
    Locate {
        bucket: BucketId,
        epoch: Option<u32>,
    },
    /// Supplies a checkpoint that the provider may lack because its proposer failed. It gets no response.
    Checkpoint(Box<SignedCheckpoint>),
    /// Ends the request that has this ID. It gets no response. A cancelled append may still be saved.
    Cancel,
    Ping,
    /// Asks for the provider's record of the fetches of `peer` in `bucket`.
    GetFetchCounters {
        bucket: BucketId,
        peer: bucketlog_proof::ProviderId,
    },
    /// Asks the provider to claim on the ledger that it holds `bucket`, up to `min_round` at least. The grant is that of
    /// a reader, the payer or the manager.
    ClaimPossession {
        bucket: BucketId,
        grant: bucketlog_proof::ReadGrant,
        min_round: u64,
    },
    /// Asks for the key of the writer's authenticators for this provider. That key grants no permission.
    GetWriterKey(WriterKeyRequest),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Acknowledged(Receipt),
    Saved {
        checkpoint: SignedCheckpoint,
        proof: EntryProof,
        /// The checkpoint's peaks after the one that contains the entry.
        later_peaks: Vec<bucketlog_proof::Digest>,
    },
    Read(Box<ReadResponse>),
    /// `proof` is for the provider's active epoch, which may be later than the device's.
    FreshRead {
        response: Box<ReadResponse>,
        proof: Box<FreshnessProof>,
    },
    Proof(Box<ProveResponse>),
    Policy {
        policy: Policy,
        version: u64,
    },
    Sample(Box<ChallengeAnswer>),
    /// `None` if the ledger told the provider that the bucket or the epoch does not exist.
    Location(Option<Box<BucketLookup>>),
    /// Ends the request. It is never [`Refusal::Overloaded`].
    Refused(Refusal),
    /// Ends the request.
    Overloaded(Overload),
    Pong,
    /// The total length of the chunks that have arrived on this connection. Its ID is 0.
    Received {
        chunk_byte_count: u64,
    },
    FetchCounters(crate::audit::supply::FetchCounters),
    /// The provider has queued its claim for the ledger.
    ClaimQueued,
    WriterKey(WriterKey),
}

/// A provider's unverified claim that it lacks capacity for a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[error("{cause}; retry after {retry_after_ms} ms")]
pub struct Overload {
    pub cause: OverloadCause,
    pub retry_after_ms: u16,
}

/// The limit that a request or a connection exceeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum OverloadCause {
    #[error("the node has no free connection")]
    Connections,
    #[error("the node is busy, and this address has used more than its share")]
    SourceRate,
    #[error("this connection or address has too many requests or bytes in progress")]
    Memory,
    #[error("the provider's append queue is full")]
    AppendQueue,
    #[error("the provider's read queue is full")]
    ReadQueue,
    #[error("the provider's disk is full or cannot keep up")]
    Disk,
    #[error("the provider's quota of ledger reads is used up")]
    LedgerQuota,
    #[error("the provider is saturated, and accepts few new devices")]
    NewDevices,
}

impl OverloadCause {
    pub const ALL: [Self; 8] = [
        Self::Connections,
        Self::SourceRate,
        Self::Memory,
        Self::AppendQueue,
        Self::ReadQueue,
        Self::Disk,
        Self::LedgerQuota,
        Self::NewDevices,
    ];

    /// Returns the name that gRPC refusals, `/health` and the metrics use.
    pub fn name(self) -> &'static str {
        match self {
            Self::Connections => "connections",
            Self::SourceRate => "source_rate",
            Self::Memory => "memory",
            Self::AppendQueue => "append_queue",
            Self::ReadQueue => "read_queue",
            Self::Disk => "disk",
            Self::LedgerQuota => "ledger_quota",
            Self::NewDevices => "new_devices",
        }
    }
}

impl Response {
    /// Returns true if this response ends any request, including an append or a subscription.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Refused(_) | Self::Overloaded(_))
    }
}
