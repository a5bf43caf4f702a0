//! What the ledger knows about one provider's challenges and losses.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::Digest;
use bucketlog_proof::audit::{ByteRange, Challenge, RecoveryKind};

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
}

/// An open recovery period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recovery {
    pub kind: RecoveryKind,
    /// The history index of the period's latest record.
    pub record_index: u64,
    /// The ledger time since which the provider may lack entries.
    pub age_ms: u64,
}
