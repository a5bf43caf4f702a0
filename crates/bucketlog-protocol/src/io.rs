//! A shard's inputs and outputs.

use bucketlog_proof::market::{AgreementRecord, Limits};
use bucketlog_proof::recovery::BucketClaim;
use bucketlog_proof::{
    Authenticators, BucketId, BucketRecord, Entry, HashedRange, MigrationRecord, MigrationStep, ProviderId,
    ProviderRecord, RoundValue, SignedCheckpoint, SignedEntry, Submission,
};

use crate::Message;
use crate::api::{AppendReply, FetchRequest, FetchResponse, Refusal};
use crate::relay::{RelayInput, RelayOutput};

/// The current time on two clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// Drives timeouts. It never decreases.
    pub monotonic_us: u64,
    /// Selects the leader's window. It may be wrong.
    pub unix_ms: u64,
}

/// Routes a reply back to its request. The shard does not interpret it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestToken {
    pub connection_id: u64,
    pub request_id: u64,
}

/// The refusal of an append, which a record that the feed has yet to deliver would make false.
#[derive(Clone, Debug)]
pub struct UnconfirmedRefusal {
    pub(crate) token: RequestToken,
    /// Its blob is empty unless it is a policy.
    pub(crate) entry: Entry,
    pub(crate) refusal: Refusal,
}

/// An input that names a bucket goes to the shard that owns the bucket. Other inputs go to every shard.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "the large variants are the frequent ones")]
pub enum Input {
    /// A client's write, not yet verified. A primary that does not lead forwards it.
    Append {
        token: RequestToken,
        entry: SignedEntry,
        authenticators: Authenticators,
    },
    /// Asks for [`Output::RoundReached`] once the stored checkpoint has reached `min_round` and, if `is_fresh`, covers
    /// every round that this primary has voted in or knows to be decided.
    AwaitRound {
        token: RequestToken,
        bucket: BucketId,
        min_round: u64,
        is_fresh: bool,
    },
    /// A client's latest checkpoint, not yet verified. After its proposer has failed, no primary may have it.
    Checkpoint(Box<SignedCheckpoint>),
    /// A step of a relayed fresh read.
    Relay(RelayInput),
    /// A message from the authenticated provider `sender`.
    Message {
        sender: ProviderId,
        message: Message,
    },
    /// The result of [`Output::Fetch`]: `None` if it failed.
    Fetched {
        peer: ProviderId,
        request: FetchRequest,
        response: Option<Box<FetchResponse<HashedRange>>>,
    },
    /// Bytes of fetches have arrived from `peer`. It lists the first request and the age of each open call.
    FetchProgress {
        peer: ProviderId,
        call_ages_us: Vec<(FetchRequest, u64)>,
    },
    /// Whether the link to `peer` is up. Links are initially down.
    PeerLink {
        peer: ProviderId,
        is_connected: bool,
    },
    /// A secret that only this provider and `peer` know. It replaces the previous one.
    LinkSecret {
        peer: ProviderId,
        secret: crate::LinkSecret,
    },
    /// Whether the ledger has a leader that this provider can reach. It is initially unreachable.
    LedgerLink {
        is_connected: bool,
    },
    /// A recent reading of the ledger's clock, by which proposals are dated. One in 10 s is enough.
    LedgerTime {
        time_ms: u64,
    },
    /// The readings so far are from peers, who could backdate receipts with them. The shard only votes and forwards until
    /// the next [`Self::LedgerTimeBound`].
    UnconfirmedTime,
    /// The ledger has answered `time_ms` to a query that was sent after `request_us`, on the shard's monotonic clock.
    LedgerTimeBound {
        time_ms: u64,
        request_us: u64,
    },
    /// A provider record from the ledger's feed. Records of the feed arrive in order, and this one must already be
    /// durable together with everything that the earlier ones wrote. After a restart, the stored ones come first.
    Provider(ProviderRecord),
    /// A bucket record from the ledger's feed. A repeated record has no effect.
    Bucket(BucketRecord),
    /// Like [`Self::Bucket`], with the limits of the [`Self::Agreement`] that follows. One journal record then has both.
    PaidBucket(BucketRecord, Limits),
    /// The answer to [`Output::Locate`]: the active epoch, and the target of the open migration.
    Located(BucketRecord, Option<Box<BucketRecord>>),
    /// A migration record from the ledger's feed. A repeated record has no effect.
    Migration(MigrationRecord),
    /// A bucket's paid limits, from the ledger's feed. The latest record applies.
    Agreement(AgreementRecord),
    Devices(bucketlog_proof::devices::DeviceRecord),
    /// The answer to [`Output::ConfirmFeed`]. `is_confirmed` is false if the ledger or the feed has timed out.
    FeedConfirmed {
        refusal: Box<UnconfirmedRefusal>,
        is_confirmed: bool,
    },
    /// A ledger decision, from the feed or from the answer to a submission.
    Decision(RoundValue),
    /// The ledger has accepted this [`Output::Claim`].
    Claimed(BucketClaim),
    /// Names a bucket that, at startup, has pending state or needs recovery.
    Resume(BucketId),
}

impl Input {
    /// Returns the bucket whose shard handles the input, or `None` if every shard does.
    pub fn get_bucket(&self) -> Option<BucketId> {
        match self {
            Self::Append { entry, .. } => Some(entry.entry.header.bucket),
            Self::Message { message, .. } => Some(message.bucket()),
            Self::AwaitRound { bucket, .. } | Self::Resume(bucket) => Some(*bucket),
            Self::Checkpoint(signed) => Some(signed.checkpoint.bucket),
            Self::Relay(input) => Some(input.bucket()),
            Self::Fetched { request, .. } => Some(request.bucket),
            Self::Bucket(record) | Self::PaidBucket(record, _) | Self::Located(record, _) => Some(record.bucket),
            Self::Migration(record) => Some(record.bucket()),
            Self::Agreement(record) => Some(record.bucket),
            Self::Devices(record) => Some(record.bucket),
            Self::FeedConfirmed { refusal, .. } => Some(refusal.entry.header.bucket),
            Self::Claimed(claim) => Some(claim.bucket),
            Self::Decision(value) => Some(value.bucket),
            Self::PeerLink { .. }
            | Self::FetchProgress { .. }
            | Self::LinkSecret { .. }
            | Self::LedgerLink { .. }
            | Self::LedgerTime { .. }
            | Self::UnconfirmedTime
            | Self::LedgerTimeBound { .. }
            | Self::Provider(_) => None,
        }
    }
}

#[derive(Debug)]
pub enum Output {
    Reply {
        token: RequestToken,
        reply: AppendReply,
    },
    RoundReached {
        token: RequestToken,
        result: Result<(), Refusal>,
    },
    Relay(RelayOutput),
    Send {
        peer: ProviderId,
        message: Message,
        /// Present if the message has entries. The driver records its end, or drops it with the message.
        transmission: Option<crate::Transmission>,
    },
    /// Asks `peer` to run [`crate::api::read_range`]. The driver answers with [`Input::Fetched`].
    Fetch {
        peer: ProviderId,
        request: FetchRequest,
        /// An estimate of all that the log lacks, by which the driver batches and orders fetches. 0 if unknown.
        missing_bytes: usize,
    },
    /// Withdraws a fetch whose call has not begun. One that is in transit is still answered.
    CancelFetch {
        peer: ProviderId,
        request: FetchRequest,
    },
    /// Submits a round to the ledger. The driver may drop it; the shard repeats it.
    Submit(Box<Submission>),
    /// Posts a migration step to the ledger. The driver may drop it; the shard repeats it.
    Migrate(MigrationStep),
    /// Posts a claim of the current incarnation to the ledger. The driver may drop it; the shard repeats it.
    Claim(BucketClaim),
    /// Asks the ledger for a bucket's active epoch, as an [`Input::Located`]. The answer for a closed bucket is its
    /// [`MigrationRecord::Closed`]. The driver may drop it.
    Locate(BucketId),
    /// Asks the ledger for the size of its history, and answers with [`Input::FeedConfirmed`] once the feed's records below
    /// that size are applied. The driver must answer.
    ConfirmFeed(Box<UnconfirmedRefusal>),
    /// A new checkpoint of `bucket` is readable, or the provider has left the bucket.
    Committed {
        bucket: BucketId,
    },
}
