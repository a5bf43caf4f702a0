//! A provider's interface for clients. Nothing that a provider returns is verified here.

mod client;
mod convert;

use bucketlog_proof::{SignedEntry, VerifyError};
use bucketlog_protocol::api::{AppendReply, Refusal};

pub use bucketlog_protocol::device::{
    APPEND_OVERHEAD_BYTES, AnchorPath, EntryKey, MAX_KNOWN_SIZES, PolicyRequest, ProveRequest, ProveResponse,
    ReadRequest, ReadResponse, SampleRequest,
};
pub use client::ProviderClient;
pub use convert::{encode_overload, encode_refusal};

/// The largest encoded batch of appends. A larger one fails its stream.
pub const MAX_APPEND_BATCH_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProviderError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The connection or the provider failed.
    #[error("the provider is unavailable: {0}")]
    Unavailable(String),
    /// The provider's answer cannot be decoded.
    #[error(transparent)]
    Malformed(#[from] VerifyError),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AppendRequest {
    /// Chosen by the client, and returned in every reply to this request.
    pub request_id: u64,
    pub entry: SignedEntry,
    /// Only the device protocol carries them.
    pub authenticators: bucketlog_proof::Authenticators,
    /// Asks the recipient to propose the entry itself, because the leader did not answer.
    pub is_takeover: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AppendResponse {
    pub request_id: u64,
    pub reply: AppendReply,
}
