//! Checks of what providers signed.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{ViolationKind, Violations};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum StatementKind {
    Vote,
    Checkpoint,
}

/// A statement that left a provider. Hashes are truncated, because a long run records tens of millions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SignedStatement {
    pub bucket: [u8; 8],
    pub kind: StatementKind,
    pub epoch: u32,
    pub round: u64,
    pub provider_index: u16,
    pub incarnation: u32,
    /// The checkpoint's size, or 0 for a vote.
    pub size: u64,
    /// The checkpoint's root, or the digest of the proposal.
    pub digest: [u8; 8],
}

/// Checks the statements that honest providers signed for one bucket.
pub fn check_statements(statements: &[SignedStatement], violations: &mut Violations) {
    let mut votes = BTreeMap::new();
    let mut checkpoints_by_round = BTreeMap::new();
    let mut roots_by_size = BTreeMap::new();
    for statement in statements {
        let SignedStatement { kind, epoch, round, provider_index, incarnation, size, digest, .. } = *statement;
        let is_consistent = match kind {
            StatementKind::Vote => {
                *votes.entry((provider_index, incarnation, epoch, round)).or_insert(digest) == digest
            }
            StatementKind::Checkpoint => {
                *checkpoints_by_round.entry((epoch, round)).or_insert((size, digest)) == (size, digest)
                    && *roots_by_size.entry(size).or_insert(digest) == digest
            }
        };
        if !is_consistent {
            let description = format!(
                "provider-{provider_index} in incarnation {incarnation} signed a conflicting {kind:?} \
                 for epoch {epoch}, round {round}"
            );
            violations.add(ViolationKind::Equivocation, description);
        }
    }
}
