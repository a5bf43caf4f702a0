//! The classes of calls that [`super::admission`] keeps from delaying each other.

use bucketlog_proof::audit::AuditOperation;
use bucketlog_proof::dispute::DisputeOperation;
use bucketlog_proof::market::ManagementOperation;
use bucketlog_proof::recovery::RecoveryOperation;
use bucketlog_proof::{MigrationOperation, Operation};

/// A transaction that names more buckets than this for a client is a bulk transaction.
const MAX_REGULAR_BUCKET_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionClass {
    /// Heartbeats, and what a provider must send to avoid a slash. They share a queue, because a challenge's deadline
    /// runs only while its provider's heartbeats arrive.
    Liveness,
    Rounds,
    MigrationSteps,
    DisputeAnswers,
    Client,
    Bulk,
}

pub struct ClassLimits {
    pub name: &'static str,
    /// The most items that wait or are active.
    pub item_count: usize,
    /// The most items that are being verified, committed or applied. When applying is the bottleneck, the
    /// classes' throughputs are in this proportion, so rounds, for which writes wait, get by far the most.
    pub active_item_count: usize,
}

#[derive(Clone, Copy, Debug)]
pub enum ReadClass {
    /// Any read by a provider, for which a write, a read or a recovery may wait.
    Provider,
    /// The pages of a provider's feed that is catching up.
    Feed,
    /// A client's lookup of a bucket or provider.
    Lookup,
    /// A client's reads of evidence, feeds, the marketplace and the explorer. These get a quarter of the cores.
    Report,
}

impl TransactionClass {
    pub const ALL: [Self; 6] =
        [Self::Liveness, Self::Rounds, Self::MigrationSteps, Self::DisputeAnswers, Self::Client, Self::Bulk];

    /// Returns the class of `operation` and the number of its items.
    pub fn classify_operation(operation: &Operation) -> (Self, usize) {
        let classify_buckets =
            |count| (if count > MAX_REGULAR_BUCKET_COUNT { Self::Bulk } else { Self::Client }, count);
        match operation {
            Operation::SubmitRounds(submissions) => (Self::Rounds, submissions.len()),
            Operation::CreateBuckets(requests) | Operation::CreateBucketsWithLimit(requests, _) => {
                classify_buckets(requests.len())
            }
            Operation::Market(operation) => classify_buckets(operation.action.buckets().len()),
            Operation::Management(ManagementOperation::Delegate { requests, .. }) => classify_buckets(requests.len()),
            Operation::Management(ManagementOperation::DeleteBucket(_)) => (Self::Client, 1),
            Operation::Migration(MigrationOperation::Request(requests)) => classify_buckets(requests.len()),
            Operation::Migration(MigrationOperation::RequestWithLimits(items)) => classify_buckets(items.len()),
            Operation::Migration(MigrationOperation::Report(steps)) => (Self::MigrationSteps, steps.len()),
            Operation::Migration(MigrationOperation::Restore(_)) => (Self::MigrationSteps, 1),
            Operation::Audit(AuditOperation::OpenChallenges(requests)) => (Self::Client, requests.len()),
            Operation::Dispute(DisputeOperation::Open(disputes)) => (Self::Client, disputes.len()),
            Operation::Dispute(DisputeOperation::Answer(answers)) => (Self::DisputeAnswers, answers.len()),
            Operation::Dispute(DisputeOperation::Testify(testimonies)) => (Self::DisputeAnswers, testimonies.len()),
            Operation::Dispute(_) => (Self::DisputeAnswers, 1),
            Operation::Recovery(RecoveryOperation::ClaimBuckets { claims, .. }) => (Self::MigrationSteps, claims.len()),
            Operation::Recovery(RecoveryOperation::DeclareIncarnation { .. }) => (Self::Liveness, 1),
            Operation::Recovery(_) => (Self::MigrationSteps, 1),
            Operation::PostCheckpoint(_) | Operation::Devices(_) => (Self::Client, 1),
            Operation::ReportReachability { .. }
            | Operation::RegisterProvider(_)
            | Operation::PostAnchor(_)
            | Operation::Audit(_) => (Self::Liveness, 1),
        }
    }

    pub fn get_limits(self) -> ClassLimits {
        let (name, item_count, active_item_count) = match self {
            Self::Liveness => ("heartbeats and challenge answers", 16_384, 1024),
            Self::Rounds => ("submissions", 65_536, 24_576),
            Self::MigrationSteps => ("migration steps", 16_384, 512),
            Self::DisputeAnswers => ("dispute answers", 16_384, 256),
            Self::Client => ("client transactions", 8192, 128),
            // Their verification takes longer than their commit, so the number of proposals is limited instead.
            Self::Bulk => ("bulk requests", 1 << 20, 1 << 20),
        };
        ClassLimits { name, item_count, active_item_count }
    }
}
