//! Bucketlog's signed formats and their verifiers. This crate performs no I/O.

pub mod checkpoint;
pub mod credits;
pub mod encoding;
pub mod entry;
pub mod error;
pub mod file;
pub mod genesis;
pub mod ids;
pub mod keys;
pub mod limits;
pub mod market;
pub mod migration;
pub mod mmr;
pub mod policy;
pub mod proposal;
pub mod range;
pub mod record;
pub mod statement;
pub mod transaction;

pub use checkpoint::{Checkpoint, SignedCheckpoint, VerifiedCheckpoint};
pub use credits::Credits;
pub use encoding::{Canonical, decode, encode};
pub use entry::{Entry, EntryHeader, EntryKind, Leaf, SignedEntry, WriterSignature};
pub use error::VerifyError;
pub use file::{AnchorProof, FileSummary, ProofFile, ReceiptFile, verify_file};
pub use genesis::{Genesis, LedgerNode, WindowConfig};
pub use ids::{BucketId, Digest, NetworkId, ProviderId, PublicKey, Signature, WriteId};
pub use keys::{CachingVerifier, DirectVerifier, SignatureVerifier, SignedDigest, SigningKey};
pub use migration::{MigrationRecord, MigrationStep};
pub use mmr::{Frontier, InclusionPath, MerkleTree, NodeId};
pub use policy::{Policy, ReadGrant};
pub use proposal::{Proposal, Receipt, RoundValue, Support, SupportKind};
pub use range::{EntryProof, LogPosition, LogRange};
pub use record::{AnchorRecord, BucketRecord, Primaries, ProviderRecord, ProviderStatus, Record, RecordProof};
pub use statement::{BatchPosition, SignedBatch, Statement, StatementSignature};
pub use transaction::{BucketRequest, Operation, Submission, Transaction};
