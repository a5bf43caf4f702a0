//! Reads of the market's state. Unlike records, the answers carry no proof.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use super::{
    AccountStatement, Delegation, FaultRecord, Limits, MarketConfig, Offer, PeriodicJob, Plan, Prices, Purchase,
    Renewal, ReplacementState,
};
use crate::migration::{AbortReason, BucketCountsByRole};
use crate::{
    BucketId, BucketRecord, Credits, MigrationRecord, Primaries, ProviderId, ProviderRecord, ProviderStatus, PublicKey,
};

/// The most buckets in one [`MarketQuery::Buckets`].
pub const MAX_SUMMARIES_PER_QUERY: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MarketQuery {
    Account(PublicKey),
    Agreement(BucketId),
    Listings,
    /// What this account would pay for this purchase now. Its `max_cost` is ignored.
    Cost(PublicKey, Purchase),
    /// The provider's buckets that it may close. The first page has `from_index` 0.
    ExpiredBuckets {
        provider: ProviderId,
        from_index: u64,
    },
    /// The ledger time, in which paid terms and the deadlines of receipts count.
    Time,
    /// What this renewal by this account would do to each of its buckets now. Its `max_cost` is ignored.
    Renewal(PublicKey, Renewal),
    /// One page of the buckets that match the filter, in the order of their IDs, from this ID on.
    AccountBuckets(BucketFilter, BucketId),
    /// Buckets beyond the first [`MAX_SUMMARIES_PER_QUERY`] get no answer.
    Buckets(Vec<BucketId>),
    /// What replaces the pruned part of this provider's feed for these buckets, with the same limit.
    MissedRecords(ProviderId, Vec<BucketId>),
    /// The latest checkpoint of the bucket that was posted individually.
    PostedCheckpoint(BucketId),
    /// Like `AccountBuckets`, and with its answer, but only the buckets that the account has agreed to pay for.
    AcceptedBuckets(BucketFilter, BucketId),
    /// The state of this bucket's replacement, with its agreement at the same instant.
    Replacement(BucketId),
    /// Whether this provider's incarnations after this one have claimed the buckets in which they voted.
    LaterIncarnations(ProviderId, u32),
    /// Whether no successor of this owner's buckets has to be inferred. See [`super::LineageRecord`].
    HasRecordedLineage(PublicKey),
    /// This account's payments since the start of the day that contains this ledger time.
    Statement(PublicKey, u64),
    /// The part of this deleted bucket's refund that waits for its primaries to report its written bytes.
    HeldRefund(BucketId),
    /// The ledger time at which this account's latest lease of this job ends, or 0.
    LeaseEnd(PublicKey, PeriodicJob),
    Listing(ProviderId),
    /// The ledger time until which this account has paid its share of this open bucket, or else 0.
    PrepaidUntil(PublicKey, BucketId),
    /// This owner's devices.
    Devices(PublicKey),
    /// The owner of which this key is or was a device.
    DeviceOwner(PublicKey),
    /// The messages of the pairing with this channel, by step.
    PairingMessages(u32),
    /// The managers that this owner's keys have appointed since its first device.
    Appointments(PublicKey),
    /// This bucket's manager, if that has agreed to pay for it.
    AcceptedManager(BucketId),
    /// The ledger time before which no payment is recorded, or 0 if all are.
    StatementStart,
    /// The members that this bucket's owner has registered. The answer is `None` if it has never registered any.
    Members(BucketId),
    /// The buckets that have registered this user as a member, other than deleted ones.
    MemberBuckets(PublicKey),
    /// The first buckets of the latest shared folders that this owner or device has accepted.
    Acceptances(PublicKey),
    /// How much of the ledger time from the first value to the second was an outage, which counts toward no deadline.
    /// Only outages within the dispute window are included.
    Downtime(u64, u64),
    /// Like `Devices`, unless an accepted loss may have undone a revocation that providers have yet to restore.
    ConfirmedDevices(PublicKey),
    /// The time of the latest accepted loss, unless this provider has confirmed its restoration.
    UnrestoredLoss(ProviderId),
    /// The bucket that this one has last replaced, unless that precedes rule version 5.
    LastPredecessor(BucketId),
    /// Whether an accepted loss may have given up the enrollment of a device of this owner that still has access.
    MayOmitDevices(PublicKey),
}

/// The answer to the [`MarketQuery`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MarketAnswer {
    Account(Account),
    Agreement(Option<Box<Agreement>>),
    Listings(Vec<Listing>),
    /// The cost, or the reason for which the ledger would reject the purchase.
    Cost(Result<Credits, String>),
    ExpiredBuckets(ExpiredBuckets),
    Time(u64),
    /// Each bucket's quote, or the reason for which the ledger would reject it.
    Renewal(Vec<Result<RenewalQuote, String>>),
    AccountBuckets(BucketPage),
    Buckets(BucketSummaries),
    MissedRecords(MissedRecords),
    PostedCheckpoint(Option<crate::Checkpoint>),
    Replacement(Option<Box<(ReplacementState, Agreement)>>),
    LaterIncarnations(crate::recovery::LaterIncarnations),
    HasRecordedLineage(bool),
    Statement(AccountStatement),
    HeldRefund(Credits),
    LeaseEnd(u64),
    Listing(Option<Box<Listing>>),
    PrepaidUntil(u64),
    Devices(Option<Box<crate::devices::DeviceSet>>),
    DeviceOwner(Option<PublicKey>),
    PairingMessages(Vec<Vec<u8>>),
    Appointments(Vec<super::Appointment>),
    AcceptedManager(Option<PublicKey>),
    StatementStart(u64),
    Members(Option<Vec<PublicKey>>),
    MemberBuckets(Vec<BucketId>),
    Acceptances(Vec<BucketId>),
    Downtime(u64),
    /// The devices, or the reason for which they are not confirmed yet.
    ConfirmedDevices(Result<Option<Box<crate::devices::DeviceSet>>, String>),
    UnrestoredLoss(Option<u64>),
    LastPredecessor(Option<BucketId>),
    MayOmitDevices(bool),
}

/// Records that have no effect on a provider that has missed nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MissedRecords {
    pub records: Vec<MigrationRecord>,
    /// The provider must first apply its feed up to this index.
    pub history_size: u64,
}

/// Selects buckets that are not deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketFilter {
    /// The buckets' payer or manager.
    pub account: PublicKey,
    /// One of their primaries.
    pub provider: Option<ProviderId>,
    /// A ledger time before which their paid terms end.
    pub expires_before_ms: Option<u64>,
}

impl BucketFilter {
    /// Selects all buckets that `account` pays for or manages.
    pub fn new(account: PublicKey) -> Self {
        Self { account, provider: None, expires_before_ms: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketPage {
    pub buckets: Vec<BucketId>,
    /// The ID at which the next page starts, if there is one.
    pub next_bucket: Option<BucketId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketSummaries {
    /// `None` for a bucket that does not exist. Otherwise also the index of its delegation in `delegations`.
    pub summaries: Vec<Option<(BucketSummary, Option<u32>)>>,
    pub delegations: Vec<Delegation>,
}

/// Where a bucket is, and what it has paid for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketSummary {
    pub record: BucketRecord,
    pub agreement: Agreement,
    /// The version of the owner's latest delegation or revocation, or 0.
    pub delegation_version: u32,
    /// The highest epoch that was ever opened.
    pub latest_epoch: u32,
    /// The primaries of the open migration.
    pub target: Option<Primaries>,
    /// The latest epoch that was aborted.
    pub last_abort: Option<(u32, AbortReason)>,
}

/// The effect of a [`Renewal`] on one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RenewalQuote {
    pub cost: Credits,
    /// It is earlier than requested if the bucket costs more per month than the sender pays.
    pub paid_until_ms: u64,
    /// What the bucket's whole plan costs afterwards.
    pub monthly_cost: Credits,
    /// False if the renewal changes nothing.
    pub is_changed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Account {
    pub balance: Credits,
    /// The nonce of the account's next market operation.
    pub nonce: u64,
    /// The key that may take over the account, or has done so.
    pub successor: Option<PublicKey>,
    /// True once `successor` has taken over.
    pub is_retired: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExpiredBuckets {
    pub buckets: Vec<BucketId>,
    /// The `from_index` of the next page, if there is one.
    pub next_index: Option<u64>,
}

/// What a bucket has paid for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Agreement {
    /// The account that created the bucket.
    pub payer: PublicKey,
    pub plan: Plan,
    pub limits: Limits,
    /// The agreed prices, in the order of the bucket's primaries.
    pub prices: [Prices; 3],
    /// The part of the payment that the primaries have not earned yet.
    pub escrow: Credits,
    /// The ledger time until which the primaries keep the bucket.
    pub kept_until_ms: u64,
    /// True once the owner has deleted the bucket, or a primary has closed it after `kept_until_ms`. Its data is then gone.
    pub is_closed: bool,
    /// The index of the bucket that has replaced this one, or its own index while the ledger fences it.
    pub successor_index: Option<u32>,
    /// The ledger time of this answer.
    pub time_ms: u64,
}

impl Agreement {
    pub fn get_monthly_cost(&self) -> Credits {
        self.prices.iter().map(|prices| prices.get_monthly_cost(&self.plan)).sum()
    }

    /// Returns true until the bucket is deleted or its grace period has ended.
    pub fn is_kept(&self) -> bool {
        !self.is_closed && self.time_ms < self.kept_until_ms
    }

    pub fn is_paid(&self) -> bool {
        self.time_ms < self.limits.paid_until_ms
    }
}

/// A provider's offer, finances and track record.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listing {
    pub record: ProviderRecord,
    /// Stays set while the provider has another status than `Exiting`.
    pub is_exiting: bool,
    pub offer: Option<Offer>,
    pub finances: Finances,
    pub track_record: TrackRecord,
    pub faults: FaultRecord,
    /// The sum of the quotas of its buckets, including those in their grace period and those that are moving to it.
    pub reserved_bytes: u64,
    pub custody: BucketCountsByRole,
    /// What its paid buckets earn in a month.
    pub monthly_income: Credits,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Finances {
    pub stake: Credits,
    /// What the operator can withdraw.
    pub earnings: Credits,
    /// Decision fees that later earnings, or the returned stake, will pay.
    pub unpaid_fees: Credits,
    pub total_earned: Credits,
    pub total_fees: Credits,
    pub total_withdrawn: Credits,
    pub total_slashed: Credits,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct TrackRecord {
    pub registered_at_ms: u64,
    /// The times that the provider was silent for over 6.5 s, or 5 s before version 3 of the rules.
    pub outage_count: u64,
    /// The verdicts against the provider. Under version 1 of the rules, only those with a penalty were counted.
    pub verdict_count: u64,
}

/// Why a provider takes no further bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Ineligibility {
    #[error("it has not published an offer")]
    NoOffer,
    #[error("its stake of {stake} credits is below the minimum of {min_stake}")]
    LowStake { stake: Credits, min_stake: Credits },
    #[error("it has {free_bytes} bytes of free capacity, but the quota needs {required_bytes}")]
    Full { free_bytes: u64, required_bytes: u64 },
    #[error("it costs far more than the bucket's primaries")]
    TooExpensive,
    #[error("its status is {0}")]
    Status(ProviderStatus),
}

impl Offer {
    /// Checks that a provider with this offer, which has reserved `reserved_bytes`, can reserve `required_bytes` more.
    pub fn check_capacity(&self, reserved_bytes: u64, required_bytes: u64) -> Result<(), Ineligibility> {
        let free_bytes = self.capacity_bytes.saturating_sub(reserved_bytes);
        if required_bytes <= free_bytes { Ok(()) } else { Err(Ineligibility::Full { free_bytes, required_bytes }) }
    }
}

impl MarketConfig {
    /// Returns the prices at which a provider with `offer`, `stake` and `reserved_bytes` takes a bucket with `plan`.
    pub fn quote_prices(
        &self,
        offer: Option<&Offer>,
        stake: Credits,
        reserved_bytes: u64,
        plan: &Plan,
    ) -> Result<Prices, Ineligibility> {
        let offer = offer.ok_or(Ineligibility::NoOffer)?;
        if stake < self.min_stake {
            return Err(Ineligibility::LowStake { stake, min_stake: self.min_stake });
        }
        offer.check_capacity(reserved_bytes, plan.quota_bytes).map(|()| offer.prices)
    }
}

impl Listing {
    /// Returns the listing of a provider that has nothing but its registration.
    pub fn new(record: ProviderRecord) -> Self {
        Self {
            record,
            is_exiting: false,
            offer: None,
            finances: Finances::default(),
            track_record: TrackRecord::default(),
            faults: FaultRecord::default(),
            reserved_bytes: 0,
            custody: BucketCountsByRole::default(),
            monthly_income: Credits::ZERO,
        }
    }

    pub fn id(&self) -> ProviderId {
        self.record.provider
    }

    /// Returns the prices at which the provider takes a further bucket with `plan` now.
    pub fn quote_prices(&self, config: &MarketConfig, plan: &Plan) -> Result<Prices, Ineligibility> {
        if !self.record.status.accepts_buckets() {
            return Err(Ineligibility::Status(self.record.status));
        }
        config.quote_prices(self.offer.as_ref(), self.finances.stake, self.reserved_bytes, plan)
    }
}
