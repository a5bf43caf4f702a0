//! The marketplace's parameters, operations and records.

mod faults;
mod management;
mod offer;
mod query;
mod replacement;
mod statement;

use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::faults::{Cause, CauseCount, FaultRecord};
pub use self::management::{
    Appointment, Delegation, DelegationRequest, MAX_DELEGATED_OPERATORS, ManagementOperation, SignUpRequest,
};
pub use self::offer::{MAX_REGION_BYTES, Offer, Prices};
pub use self::query::{
    Account, Agreement, BucketFilter, BucketPage, BucketSummaries, BucketSummary, ExpiredBuckets, Finances,
    Ineligibility, Listing, MAX_SUMMARIES_PER_QUERY, MarketAnswer, MarketQuery, MissedRecords, RenewalQuote,
    TrackRecord,
};
pub use self::replacement::{LineageRecord, Replacement, ReplacementState, ReplacementStep};
pub use self::statement::{AccountStatement, MAX_STATEMENT_DAYS, PaymentKind, PaymentTotals, StatementDay};
use crate::{BucketId, Credits, ProviderId, PublicKey, VerifyError};

pub const GIB: u64 = 1 << 30;
pub const DAY_MS: u64 = 86_400_000;
/// The month in which prices are quoted.
pub const MONTH_MS: u64 = 30 * DAY_MS;
/// The longest that a bucket can be paid in advance, and the longest period in a [`MarketConfig`].
pub const MAX_TERM_MS: u64 = 120 * MONTH_MS;
/// The largest quota, and the largest monthly write allowance: 1 PiB.
pub const MAX_PLAN_BYTES: u64 = 1 << 50;

/// A [`MarketAction::Renew`] may take any unused one of its account's next this many nonces, so that several can be in
/// flight.
pub const RENEWAL_NONCE_WINDOW: u64 = 16;

/// The most buckets in one [`MarketAction::LowerPlans`].
pub const MAX_REDUCTIONS_PER_TRANSACTION: usize = 1024;

/// The economic parameters in the genesis file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MarketConfig {
    /// The first balance of every account. A positive value makes this a test network, on which registration also
    /// stakes `min_stake` and publishes a default offer.
    pub test_credits: Credits,
    /// Further initial balances. Without test credits, these are all the credits that ever exist.
    pub allocations: Vec<Allocation>,
    /// The stake that a provider needs to accept buckets.
    pub min_stake: Credits,
    /// What a provider pays for each round that the ledger decides on its submission.
    pub decision_fee: Credits,
    /// The highest storage price and the highest write price of any offer.
    pub max_price: Credits,
    /// What the payer of a new bucket buys, for `initial_term_ms`.
    pub initial_plan: Plan,
    pub initial_term_ms: u64,
    /// Escrow is paid to providers in whole periods of this length.
    pub billing_period_ms: NonZeroU32,
    /// How long providers keep a bucket, read-only, after its paid term.
    pub grace_period_ms: u64,
    /// How long an exiting provider's stake can be slashed after its last bucket has left.
    pub unbonding_period_ms: u64,
    /// How long a provider may be offline before its buckets move to others.
    pub repair_delay_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Allocation {
    pub account: PublicKey,
    pub credits: Credits,
}

/// A network without credits, which is enough for a verifier.
impl Default for MarketConfig {
    fn default() -> Self {
        Self::with_allocations(Vec::new())
    }
}

impl MarketConfig {
    /// Returns the default parameters of a network whose only credits are `allocations`.
    pub fn with_allocations(allocations: Vec<Allocation>) -> Self {
        Self {
            test_credits: Credits::ZERO,
            allocations,
            min_stake: Credits::from_whole(1000),
            decision_fee: Credits(1000),
            max_price: Credits::from_whole(1),
            initial_plan: Plan { quota_bytes: GIB, monthly_write_bytes: 2 * GIB },
            initial_term_ms: MONTH_MS,
            billing_period_ms: NonZeroU32::new(3_600_000).expect("the period is positive"),
            grace_period_ms: MONTH_MS,
            unbonding_period_ms: 7 * DAY_MS,
            repair_delay_ms: 30 * 60_000,
        }
    }

    /// Returns the parameters of a test network, on which nothing needs funding and time scales are short.
    pub fn for_test_network() -> Self {
        Self {
            test_credits: Credits::from_whole(1_000_000_000),
            initial_plan: Plan { quota_bytes: 100 * GIB, monthly_write_bytes: 500 * GIB },
            billing_period_ms: NonZeroU32::new(10_000).expect("the period is positive"),
            unbonding_period_ms: 10_000,
            repair_delay_ms: 5 * 60_000,
            ..Self::with_allocations(Vec::new())
        }
    }

    /// Checks the bounds that keep the ledger's arithmetic from overflowing.
    pub fn check_limits(&self) -> Result<(), VerifyError> {
        self.initial_plan.check_limits()?;
        check_bound("initial_term_ms", self.initial_term_ms, MAX_TERM_MS)?;
        check_bound("grace_period_ms", self.grace_period_ms, MAX_TERM_MS)?;
        check_bound("unbonding_period_ms", self.unbonding_period_ms, MAX_TERM_MS)
    }

    pub fn is_test_network(&self) -> bool {
        self.test_credits > Credits::ZERO
    }
}

/// What an agreement reserves at each primary.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The most bytes of blobs that are not deleted.
    pub quota_bytes: u64,
    /// The bytes that each paid month adds to [`Limits::write_limit_bytes`].
    pub monthly_write_bytes: u64,
}

impl Plan {
    /// No reduction takes a quota below this, so that holding a bucket is never free.
    pub const MIN_REDUCED_QUOTA_BYTES: u64 = 1 << 20;

    /// Returns the plan with `quota_bytes` whose write allowance fills that quota twice a month.
    pub fn for_quota(quota_bytes: u64) -> Self {
        Self { quota_bytes, monthly_write_bytes: quota_bytes.saturating_mul(2).min(MAX_PLAN_BYTES) }
    }

    /// Returns the higher value of each field.
    pub fn raise_to(self, min_plan: Self) -> Self {
        Self {
            quota_bytes: self.quota_bytes.max(min_plan.quota_bytes),
            monthly_write_bytes: self.monthly_write_bytes.max(min_plan.monthly_write_bytes),
        }
    }

    /// Returns the lower value of each field.
    pub fn lower_to(self, max_plan: Self) -> Self {
        Self {
            quota_bytes: self.quota_bytes.min(max_plan.quota_bytes),
            monthly_write_bytes: self.monthly_write_bytes.min(max_plan.monthly_write_bytes),
        }
    }

    pub fn check_limits(&self) -> Result<(), VerifyError> {
        check_bound("quota_bytes", self.quota_bytes, MAX_PLAN_BYTES)?;
        check_bound("monthly_write_bytes", self.monthly_write_bytes, MAX_PLAN_BYTES)
    }
}

fn check_bound(name: &'static str, actual: u64, limit: u64) -> Result<(), VerifyError> {
    if actual <= limit { Ok(()) } else { Err(VerifyError::LimitExceeded { name, actual, limit }) }
}

/// What has been paid for. No field decreases within an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    /// The most bytes of blobs that are not deleted.
    pub quota_bytes: u64,
    /// The most bytes ever appended, including deleted ones.
    pub write_limit_bytes: u64,
    /// The ledger time from which the bucket is read-only.
    pub paid_until_ms: u64,
}

/// Why a bucket accepts no further blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum LimitError {
    #[error("the bucket is read-only because its paid term has ended; renew it with `bucketlog fund`")]
    Unpaid,
    #[error(
        "the bucket would exceed its quota of {quota_bytes} bytes; delete data, or raise it with \
         `bucketlog fund --quota SIZE`"
    )]
    QuotaExceeded { quota_bytes: u64 },
    #[error(
        "the bucket would exceed the {write_limit_bytes} written bytes that are paid for; buy more with \
         `bucketlog fund --writes SIZE`"
    )]
    WriteLimitExceeded { write_limit_bytes: u64 },
}

impl Limits {
    /// The quota in the [`AgreementRecord`] of a bucket that has a successor. No plan has it.
    pub const REPLACED_QUOTA_BYTES: u64 = 1 << 63;

    /// Returns true if the primaries must acknowledge no further blob. They still save those that they have acknowledged.
    pub fn is_replaced(&self) -> bool {
        self.quota_bytes == Self::REPLACED_QUOTA_BYTES
    }

    /// Checks an append at `time_ms`. `live_bytes` and `written_bytes` are the bucket's totals after it.
    pub fn check_append(&self, live_bytes: u64, written_bytes: u64, time_ms: u64) -> Result<(), LimitError> {
        let Self { quota_bytes, write_limit_bytes, paid_until_ms } = *self;
        if time_ms >= paid_until_ms {
            Err(LimitError::Unpaid)
        } else if live_bytes > quota_bytes {
            Err(LimitError::QuotaExceeded { quota_bytes })
        } else if written_bytes > write_limit_bytes {
            Err(LimitError::WriteLimitExceeded { write_limit_bytes })
        } else {
            Ok(())
        }
    }
}

/// Tells a bucket's primaries its limits. The latest record applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AgreementRecord {
    pub bucket: BucketId,
    pub limits: Limits,
}

/// An operation on the sender's account.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct MarketOperation {
    /// The number of market operations that the sender has completed. It prevents replay.
    pub nonce: u64,
    /// A random value. It distinguishes a retry from an equal operation that another process sends at the same time.
    pub request_id: u64,
    pub action: MarketAction,
}

/// The sender of an action that names a provider must be its operator.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum MarketAction {
    Transfer {
        recipient: PublicKey,
        amount: Credits,
    },
    Stake {
        provider: ProviderId,
        amount: Credits,
    },
    /// The provider accepts no further buckets, and its buckets move to other providers. It cannot be undone.
    Exit {
        provider: ProviderId,
    },
    /// Returns the stake of a provider that has completed its exit.
    Unstake {
        provider: ProviderId,
    },
    PublishOffer {
        provider: ProviderId,
        offer: Offer,
    },
    /// Moves earnings to the operator's balance.
    Withdraw {
        provider: ProviderId,
        /// `None` is all earnings, which fees can lower at any moment.
        amount: Option<Credits>,
    },
    /// Applies to all of its buckets or to none. Otherwise it is a [`Renewal`] without `max_monthly_cost`.
    Purchase(Purchase),
    /// Ends those of the provider's `buckets` whose grace period is over. All three primaries then delete them.
    Close {
        provider: ProviderId,
        buckets: Vec<BucketId>,
    },
    Renew(Renewal),
    /// Names the sender's bucket that replaces its `bucket`, which then turns read-only. `None` undoes that.
    ///
    /// Logs of release 0.2 have it. [`Self::Replace`] supersedes it.
    SetSuccessor {
        bucket: BucketId,
        successor_index: Option<u32>,
    },
    /// Lets `successor` take over the sender's account. It cannot be changed, so a stolen key cannot prevent that.
    NameSuccessor {
        successor: PublicKey,
    },
    /// Gives the sender the balance of `predecessor`, and its role as the payer or manager of every bucket.
    TakeOver {
        predecessor: PublicKey,
    },
    Replace(Replacement),
    RecordLineage(LineageRecord),
    /// Starts to lower each bucket's plan to `max_plan`, or to the bucket's use if that is higher. It takes effect with
    /// the bucket's next epoch. Each bucket succeeds or fails alone.
    LowerPlans {
        buckets: Vec<BucketId>,
        max_plan: Plan,
    },
    /// Succeeds only if the account's previous lease of `job` has ended. `end_ms` is a ledger time within 30 days.
    AcquireLease {
        job: PeriodicJob,
        end_ms: u64,
    },
}

/// A job that costs credits each time that it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum PeriodicJob {
    Audit,
    Rebalance,
}

impl MarketAction {
    pub fn buckets(&self) -> &[BucketId] {
        match self {
            Self::Purchase(Purchase { buckets, .. }) | Self::Close { buckets, .. } => buckets,
            Self::LowerPlans { buckets, .. } => buckets,
            Self::Renew(renewal) => &renewal.purchase.buckets,
            Self::RecordLineage(record) => std::slice::from_ref(&record.bucket),
            Self::SetSuccessor { bucket, .. } | Self::Replace(Replacement { bucket, .. }) => {
                std::slice::from_ref(bucket)
            }
            _ => &[],
        }
    }

    pub fn provider(&self) -> Option<&ProviderId> {
        match self {
            Self::Transfer { .. } | Self::Purchase(_) | Self::Renew(_) | Self::SetSuccessor { .. } => None,
            Self::NameSuccessor { .. } | Self::TakeOver { .. } | Self::Replace(_) | Self::RecordLineage(_) => None,
            Self::LowerPlans { .. } | Self::AcquireLease { .. } => None,
            Self::Stake { provider, .. }
            | Self::Exit { provider }
            | Self::Unstake { provider }
            | Self::PublishOffer { provider, .. }
            | Self::Withdraw { provider, .. }
            | Self::Close { provider, .. } => Some(provider),
        }
    }
}

/// Buys more time or a larger plan for buckets of which the sender is the payer, the owner or the manager.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Purchase {
    pub buckets: Vec<BucketId>,
    /// Each field of a bucket's plan rises to at least this value.
    pub min_plan: Plan,
    /// Each bucket's term is extended to at least this ledger time, so repeating a purchase buys nothing more.
    pub min_paid_until_ms: u64,
    /// The ledger rejects the whole purchase if it costs more.
    pub max_cost: Credits,
}

/// A purchase in which each bucket succeeds or fails alone. One fails if it takes the total past `purchase.max_cost`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Renewal {
    pub purchase: Purchase,
    /// The most that the sender pays for one bucket and month. Without it, a payer pays at most for the plan that it
    /// has chosen itself, at the prices that it has accepted before. A manager that is not the payer must set it.
    pub max_monthly_cost: Option<Credits>,
}
