//! The marketplace: accounts, providers' listings, and buckets' agreements.
//!
//! Every credit that was issued is in a balance, a stake, earnings or escrow, held as a deposit, or burned.
//!
#![cfg_attr(doc, doc = include_str!("README.md"))]

mod accounts;
mod agreements;
mod escrow;
mod held_refunds;
mod leases;
mod lineage;
mod listings;
mod manager_terms;
mod purchases;
mod reductions;
mod replacement;
mod reservations;
mod rotation;
mod shares;
mod statements;
mod successors;
mod write_debts;

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::dispute::DISPUTE_WINDOW_MS;
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::market::{
    Account, Ineligibility, MarketAction, MarketAnswer, MarketConfig, MarketOperation, MarketQuery,
    RENEWAL_NONCE_WINDOW,
};
use bucketlog_proof::{BucketId, Credits, Digest, ProviderId, PublicKey};
use humantime::format_duration;

pub use self::accounts::Supply;
pub(super) use self::agreements::{InitialPurchase, PriceLimit, encode_agreement_key, get_max_repair_cost};
pub use self::held_refunds::USAGE_REPORT_TIMEOUT_MS;
pub(super) use self::reservations::encode_reservation_key;
pub(super) use self::successors::encode_successor_key;
use super::allowances::Allowance;
use super::store::{Table, TableId};
use super::{ApplyError, Ledger, Outcome, Rejection, Store, StoreError, Summary, View, split_error};

/// What an operation burns once its account's allowance, or the network's allowance of new accounts, is used up.
pub const OPERATION_FEE: Credits = Credits(100_000);

const CONFIG: Table<(), MarketConfig> = Table::new(TableId::MarketConfig);
/// The digest of each completed operation, by account and nonce.
const OPERATIONS: Table<(PublicKey, u64), Digest> = Table::new(TableId::MarketOperations);

/// The market's parameters. They come from the Raft log, so nodes agree on them even if their genesis files differ.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MarketSummary {
    /// A test network's parameters until `is_configured`. A node configures its ledger before any transaction.
    pub config: Arc<MarketConfig>,
    pub is_configured: bool,
}

impl Default for MarketSummary {
    fn default() -> Self {
        Self { config: Arc::new(MarketConfig::for_test_network()), is_configured: false }
    }
}

impl MarketSummary {
    pub(super) fn load(store: &impl Store) -> Result<Self, StoreError> {
        Ok(CONFIG
            .get(store, &())?
            .map_or_else(Self::default, |config| Self { config: config.into(), is_configured: true }))
    }
}

/// Why the ledger refused to move credits.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MarketRejection {
    #[error(
        "account {account} has {balance} credits, but {required} are required; have credits sent to it with \
         `bucketlog account transfer`"
    )]
    InsufficientBalance { account: PublicKey, balance: Credits, required: Credits },
    #[error("nonce {actual} is not the account's next nonce, {expected}; nothing was done, so repeat the operation")]
    WrongNonce { expected: u64, actual: u64 },
    #[error("an import or a switch has fenced bucket {bucket}; its owner must repeat that command with this release")]
    PendingCommit { bucket: BucketId },
    #[error("provider {provider} belongs to operator {operator}; use that operator's key")]
    WrongOperator { provider: ProviderId, operator: PublicKey },
    #[error("provider {provider} cannot take the bucket: {reason}; `bucketlog providers` lists the others")]
    Ineligible { provider: ProviderId, reason: Ineligibility },
    #[error(
        "primary {provider} cannot hold the larger plan: {reason}; buy less, or first move the bucket with `bucketlog \
         migrate --to` to others that `bucketlog providers` lists"
    )]
    PlanTooLarge { provider: ProviderId, reason: Ineligibility },
    #[error("price {price} exceeds the network's max_price of {max_price} credits; choose a lower one")]
    PriceTooHigh { price: Credits, max_price: Credits },
    #[error("the provider's earnings are {earnings} credits, less than {requested}; omit the amount to withdraw all")]
    InsufficientEarnings { earnings: Credits, requested: Credits },
    #[error("the stake is locked until the provider has left; start with `bucketlog provider exit`")]
    NotExiting,
    #[error("the provider still holds buckets; keep it running until `bucketlog provider status` shows none")]
    StillHoldsBuckets,
    #[error("the stake is locked for the rest of the unbonding period; repeat this in {}", format_duration(Duration::from_secs(*remaining_seconds)))]
    Unbonding { remaining_seconds: u64 },
    #[error(
        "bucket {bucket} was deleted after its grace period or by its owner; create another with `bucketlog import` or \
         a new --profile"
    )]
    Closed { bucket: BucketId },
    #[error("only the payer, the owner and the manager of bucket {bucket} can pay for it; use the key of one of them")]
    NotPayer { bucket: BucketId },
    #[error("bucket {bucket} would be paid for more than 120 months; choose a shorter term")]
    TermTooLong { bucket: BucketId },
    #[error("the purchase costs {cost} credits, more than its max_cost of {max_cost}; check the providers' offers")]
    CostTooHigh { cost: Credits, max_cost: Credits },
    #[error(
        "bucket {bucket} would cost {monthly_cost} credits a month, above the limit of {limit}; move it to cheaper \
         providers, or accept that with --max-monthly-cost"
    )]
    MonthlyCostTooHigh { bucket: BucketId, monthly_cost: Credits, limit: Credits },
    #[error("another account is the payer of bucket {bucket}, so its manager must pass --max-monthly-cost")]
    MonthlyLimitRequired { bucket: BucketId },
    #[error("the delegation has version {actual}, but the owner has since signed version {current}")]
    OutdatedDelegation { current: u32, actual: u32 },
    #[error(
        "the target now costs {monthly_cost} credits a month, above the planned limit of {limit}; plan the move again"
    )]
    TargetAboveLimit { monthly_cost: Credits, limit: Credits },
    #[error("the target costs {monthly_cost} credits a month, and a manager may raise the cost only to {limit}")]
    TargetTooExpensive { monthly_cost: Credits, limit: Credits },
    #[error("bucket {bucket} is listed twice")]
    RepeatedBucket { bucket: BucketId },
    #[error("the account already has the successor {successor}, which cannot be changed")]
    SuccessorExists { successor: PublicKey },
    #[error("key {key} belongs or belonged to an account that rotates its keys; use a new key as the successor")]
    UsedSuccessor { key: PublicKey },
    #[error("account {predecessor} has not named this key as its successor")]
    NotSuccessor { predecessor: PublicKey },
    #[error("this key is retired; use the key of account {current}, which has taken over")]
    RetiredKey { current: PublicKey },
    #[error("only the payer and the owner of bucket {bucket} can lower its plan; use the key of one of them")]
    ReductionNotAllowed { bucket: BucketId },
    #[error("another account has paid for part of the term of bucket {bucket}, so only its owner can lower its plan")]
    SharedEscrow { bucket: BucketId },
    #[error("the job's previous lease has not ended, or end_ms is not within the next 30 days")]
    LeaseUnavailable,
}

impl Summary {
    /// Returns the number of the billing period that contains ledger time.
    fn get_billing_period(&self) -> u64 {
        self.clock.time_ms / u64::from(self.market.config.billing_period_ms.get())
    }
}

impl From<MarketRejection> for ApplyError {
    fn from(rejection: MarketRejection) -> Self {
        Rejection::from(rejection).into()
    }
}

impl<S: Store> Ledger<S> {
    pub(super) fn configure_market(&mut self, config: &MarketConfig) -> Outcome {
        if !self.summary.market.is_configured {
            CONFIG.put(&mut self.store, &(), config);
            self.summary.market = MarketSummary { config: Arc::new(config.clone()), is_configured: true };
        }
        Outcome::Applied
    }

    /// Executes `operation` once. A repeat succeeds without effect, so a wrong nonce means that it never took effect.
    pub(super) fn execute_market_operation(
        &mut self,
        sender: &PublicKey,
        operation: &MarketOperation,
    ) -> Result<Outcome, ApplyError> {
        let digest = hash_tagged("bucketlog/market-operation/1", operation);
        let account = self.view().load_account(sender)?;
        let completed_digest = OPERATIONS.get(&self.store, &(*sender, operation.nonce))?;
        if completed_digest == Some(digest) {
            return Ok(Outcome::Applied);
        }
        let window = if matches!(operation.action, MarketAction::Renew(_)) { RENEWAL_NONCE_WINDOW } else { 1 };
        if completed_digest.is_some() || !(account.nonce..account.nonce + window).contains(&operation.nonce) {
            return Err(MarketRejection::WrongNonce { expected: account.nonce, actual: operation.nonce }.into());
        }
        if let Some(provider) = operation.action.provider() {
            self.check_operator(sender, provider)?;
        }
        // An import takes several steps in each of the owner's buckets, and must not stop between a fence and its commit.
        let allowance_key = match &operation.action {
            MarketAction::Replace(replacement) if self.summary.rules >= super::RulesVersion::V5 => replacement.bucket.0,
            _ => sender.0,
        };
        let mut units = vec![self.check_allowance(Allowance::MarketOperations, allowance_key)?];
        if let MarketAction::Transfer { recipient, .. } | MarketAction::NameSuccessor { successor: recipient } =
            &operation.action
            && accounts::ACCOUNTS.get(&self.store, recipient)?.is_none()
        {
            units.push(self.check_allowance(Allowance::NewAccounts, [0; 32])?);
        }
        let is_free = units.iter().all(Result::is_ok) && self.has_allowance(sender, &operation.action)?;
        if !is_free {
            self.hold_credits(sender, OPERATION_FEE)?;
        }
        let result = split_error(self.execute_market_action(sender, &operation.action))?;
        if !is_free {
            self.distribute_held_credits(OPERATION_FEE, result.is_err().then_some((*sender, OPERATION_FEE)))?;
        }
        let outcome = result?;
        units.into_iter().flatten().for_each(|unit| self.spend_allowance(unit));
        OPERATIONS.put(&mut self.store, &(*sender, operation.nonce), &digest);
        let mut nonce = account.nonce;
        while OPERATIONS.get(&self.store, &(*sender, nonce))?.is_some() {
            self.schedule_row_deletion(OPERATIONS.encode_key(&(*sender, nonce)));
            nonce += 1;
        }
        self.set_nonce(sender, nonce)?;
        Ok(outcome)
    }

    /// A key costs nothing, so it has an allowance only through its credits, provider, predecessor or bucket.
    fn has_allowance(&self, sender: &PublicKey, action: &MarketAction) -> Result<bool, StoreError> {
        let view = self.view();
        if self.summary.rules < super::RulesVersion::V2
            || action.provider().is_some()
            || matches!(action, MarketAction::TakeOver { .. })
            || view.get_balance(sender)? > Credits::ZERO
        {
            return Ok(true);
        }
        let Some(bucket) = action.buckets().first() else {
            // A transfer of a positive amount fails by itself, with an error that names the amount.
            return Ok(matches!(action, MarketAction::Transfer { amount, .. } if *amount > Credits::ZERO));
        };
        Ok(view.find_active_epoch(bucket)?.is_some_and(|(record, _)| record.owner == *sender)
            || view.get_payer(bucket)? == Some(*sender))
    }

    fn execute_market_action(&mut self, sender: &PublicKey, action: &MarketAction) -> Result<Outcome, ApplyError> {
        let mut outcome = Outcome::Applied;
        match action {
            MarketAction::Transfer { recipient, amount } => self.transfer_credits(sender, recipient, *amount)?,
            MarketAction::Stake { provider, amount } => self.add_stake(sender, provider, *amount)?,
            MarketAction::Exit { provider } => self.start_exit(provider)?,
            MarketAction::Unstake { provider } => self.return_stake(sender, provider)?,
            MarketAction::PublishOffer { provider, offer } => self.publish_offer(provider, offer)?,
            MarketAction::Withdraw { provider, amount } => self.withdraw_earnings(sender, provider, *amount)?,
            MarketAction::Close { provider, buckets } => self.close_buckets(provider, buckets)?,
            MarketAction::Purchase(purchase) => self.execute_purchase(sender, purchase)?,
            MarketAction::Renew(renewal) => outcome = self.execute_renewal(sender, renewal)?,
            &MarketAction::SetSuccessor { bucket, successor_index } => {
                self.set_successor(sender, bucket, successor_index)?
            }
            MarketAction::Replace(replacement) => self.advance_replacement(sender, replacement)?,
            MarketAction::RecordLineage(record) => self.record_lineage(sender, record)?,
            MarketAction::LowerPlans { buckets, max_plan } => {
                outcome = self.execute_plan_reductions(sender, buckets, *max_plan)?
            }
            &MarketAction::AcquireLease { job, end_ms } => self.acquire_lease(sender, job, end_ms)?,
            MarketAction::NameSuccessor { successor } => self.name_successor(sender, successor)?,
            MarketAction::TakeOver { predecessor } => self.take_over_account(sender, predecessor)?,
        }
        Ok(outcome)
    }

    fn check_operator(&self, sender: &PublicKey, provider: &ProviderId) -> Result<(), Rejection> {
        let operator = self.get_provider_row(provider)?.record.operator;
        if operator == *sender {
            return Ok(());
        }
        Err(MarketRejection::WrongOperator { provider: *provider, operator }.into())
    }
}

impl<S: Store> View<'_, S> {
    pub fn answer_market_query(&self, query: &MarketQuery) -> Result<MarketAnswer, StoreError> {
        Ok(match query {
            MarketQuery::Account(key) => {
                let row = self.load_account(key)?;
                let (successor, is_retired) = (self.get_successor(key)?, self.get_current_key(key)? != *key);
                MarketAnswer::Account(Account { balance: row.balance, nonce: row.nonce, successor, is_retired })
            }
            MarketQuery::Agreement(bucket) => MarketAnswer::Agreement(self.get_agreement(bucket)?.map(Box::new)),
            MarketQuery::AccountBuckets(filter, first_bucket) => {
                MarketAnswer::AccountBuckets(self.list_account_buckets(filter, first_bucket)?)
            }
            MarketQuery::AcceptedBuckets(filter, first_bucket) => {
                MarketAnswer::AccountBuckets(self.list_accepted_buckets(filter, first_bucket)?)
            }
            MarketQuery::Buckets(buckets) => MarketAnswer::Buckets(self.summarize_buckets(buckets)?),
            MarketQuery::MissedRecords(provider, buckets) => {
                MarketAnswer::MissedRecords(self.list_missed_records(*provider, buckets)?)
            }
            MarketQuery::LaterIncarnations(provider, last_incarnation) => {
                MarketAnswer::LaterIncarnations(self.get_later_incarnations(provider, *last_incarnation)?)
            }
            MarketQuery::PostedCheckpoint(bucket) => {
                MarketAnswer::PostedCheckpoint(self.list_posted_checkpoints(bucket, 1)?.pop().map(|posted| posted.0))
            }
            MarketQuery::Replacement(bucket) => {
                let state = self.get_replacement_state(bucket)?;
                MarketAnswer::Replacement(self.get_agreement(bucket)?.map(|agreement| Box::new((state, agreement))))
            }
            MarketQuery::LastPredecessor(bucket) => {
                MarketAnswer::LastPredecessor(replacement::LAST_PREDECESSORS.get(self.store, bucket)?)
            }
            MarketQuery::HasRecordedLineage(owner) => {
                MarketAnswer::HasRecordedLineage(self.has_recorded_lineage(owner)?)
            }
            MarketQuery::Statement(account, from_ms) => MarketAnswer::Statement(self.get_statement(account, *from_ms)?),
            MarketQuery::StatementStart => MarketAnswer::StatementStart(self.get_statement_start_ms()?),
            MarketQuery::HeldRefund(bucket) => MarketAnswer::HeldRefund(self.get_held_refund(bucket)?),
            MarketQuery::LeaseEnd(account, job) => MarketAnswer::LeaseEnd(self.get_lease_end_ms(account, *job)?),
            MarketQuery::Devices(owner) => MarketAnswer::Devices(self.get_device_set(owner)?.map(Box::new)),
            MarketQuery::ConfirmedDevices(owner) => {
                let result = split_error(self.get_confirmed_device_set(owner))?.map(|set| set.map(Box::new));
                MarketAnswer::ConfirmedDevices(result.map_err(|rejection| rejection.to_string()))
            }
            MarketQuery::UnrestoredLoss(provider) => MarketAnswer::UnrestoredLoss(self.find_unrestored_loss(provider)?),
            MarketQuery::MayOmitDevices(owner) => MarketAnswer::MayOmitDevices(self.may_omit_devices(owner)?),
            MarketQuery::Appointments(owner) => MarketAnswer::Appointments(self.list_appointments(owner)?),
            MarketQuery::AcceptedManager(bucket) => {
                let manager = self.get_delegation(bucket)?.map(|delegation| delegation.manager);
                let is_unaccepted = manager.map_or(Ok(false), |key| self.is_awaiting_acceptance(bucket, &key))?;
                MarketAnswer::AcceptedManager(manager.filter(|_| !is_unaccepted))
            }
            MarketQuery::Acceptances(key) => MarketAnswer::Acceptances(self.list_acceptances(key)?),
            MarketQuery::Members(bucket) => MarketAnswer::Members(self.list_members(bucket)?),
            MarketQuery::MemberBuckets(identity) => MarketAnswer::MemberBuckets(self.list_member_buckets(identity)?),
            MarketQuery::DeviceOwner(key) => MarketAnswer::DeviceOwner(self.get_device_owner(key)?),
            MarketQuery::PairingMessages(channel) => {
                MarketAnswer::PairingMessages(self.list_pairing_messages(*channel)?)
            }
            &MarketQuery::Downtime(start_ms, end_ms) => {
                let start_ms = start_ms.max(self.summary.clock.time_ms.saturating_sub(DISPUTE_WINDOW_MS));
                MarketAnswer::Downtime(self.count_downtime_ms(start_ms..end_ms)?)
            }
            MarketQuery::Time => MarketAnswer::Time(self.summary.clock.time_ms),
            MarketQuery::Listing(provider) => MarketAnswer::Listing(self.find_listing(provider)?.map(Box::new)),
            MarketQuery::PrepaidUntil(payer, bucket) => {
                MarketAnswer::PrepaidUntil(self.get_prepaid_until_ms(payer, bucket)?)
            }
            MarketQuery::Listings => MarketAnswer::Listings(self.list_listings()?),
            &MarketQuery::ExpiredBuckets { provider, from_index } => {
                MarketAnswer::ExpiredBuckets(self.list_expired_buckets(provider, from_index)?)
            }
            MarketQuery::Cost(sender, purchase) => {
                let result = split_error(self.quote_purchase(sender, purchase))?;
                MarketAnswer::Cost(result.map_err(|rejection| rejection.to_string()))
            }
            MarketQuery::Renewal(sender, renewal) => MarketAnswer::Renewal(self.quote_renewal(sender, renewal)?),
        })
    }

    /// Adds up the credits in every row. The sum equals [`Supply::issued`]. The time is linear in the account count.
    pub fn count_credits(&self) -> Result<Credits, StoreError> {
        let supply = self.get_supply()?;
        let mut total = supply.held + supply.escrow + supply.burned;
        let (first_key, last_key) = (PublicKey([0; 32]), PublicKey([u8::MAX; 32]));
        let mut add_credits = |amount| {
            total += amount;
            ControlFlow::Continue(())
        };
        accounts::ACCOUNTS.scan(self.store, &first_key, &last_key, |account| add_credits(account.balance))?;
        listings::LISTINGS
            .scan(self.store, &first_key, &last_key, |row| add_credits(row.finances.stake + row.finances.earnings))?;
        Ok(total)
    }
}
