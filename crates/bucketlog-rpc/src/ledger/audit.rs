//! What the ledger knows about one provider's challenges and losses.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::Digest;
use bucketlog_proof::audit::{ByteRange, Challenge, PossessionClaim, Recovery};
use bucketlog_protocol::audit::fetch_authorization::{FetchLease, FetchPermissions};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditStatus {
    /// The case and terms of each running challenge, oldest first.
    pub challenges: Vec<(Digest, Challenge)>,
    pub queued_count: u64,
    /// The declared losses in the requested bucket whose repair period has not ended.
    pub losses: Vec<ByteRange>,
    pub recovery: Option<Recovery>,
    /// The ledger uptime since the provider's last heartbeat.
    pub silence_ms: u64,
    /// True if the provider's first copy of the requested bucket is not confirmed yet.
    pub is_joining: bool,
    /// The provider's possession claims: all of them if `has_all_claims`, and else that of the requested bucket.
    pub claims: Vec<PossessionClaim>,
    /// True unless the provider has too many claims to list. A lease requires it.
    pub has_all_claims: bool,
    /// The bytes that precede the requested bucket's active epoch, if the provider has confirmed its copy of them and
    /// is not recovering from a disk loss. Until it has passed its release challenge, only a later loss counts.
    pub confirmed_byte_count: u64,
    /// The ledger time of this status.
    pub time_ms: u64,
    /// The size of the history, if a peer's release challenge awaits the provider's `ReportNoOutageSupply`.
    pub supply_report_index: Option<u64>,
}

impl From<AuditStatus> for FetchPermissions {
    fn from(AuditStatus { losses, recovery, is_joining, claims, confirmed_byte_count, .. }: AuditStatus) -> Self {
        Self { lease: FetchLease { recovery, claims }, losses, is_joining, confirmed_byte_count }
    }
}
