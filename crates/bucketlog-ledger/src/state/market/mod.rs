//! Credits: accounts, stakes, and the operations that move credits between them.
//!
//! Every credit that was issued is in a balance, in a stake, held as a deposit, or burned.

mod accounts;
mod stakes;

use std::ops::ControlFlow;
use std::sync::Arc;

use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::market::{MarketAction, MarketConfig, MarketOperation};
use bucketlog_proof::{Credits, ProviderId, PublicKey};

pub use self::accounts::Supply;
use super::store::{Table, TableId};
use super::{ApplyError, Ledger, Outcome, Rejection, Store, StoreError, View};

const CONFIG: Table<(), MarketConfig> = Table::new(TableId::MarketConfig);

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
    #[error("nonce {actual} is not the account's next nonce, {expected}; check the account before you repeat this")]
    WrongNonce { expected: u64, actual: u64 },
    #[error("provider {provider} belongs to operator {operator}; use that operator's key")]
    WrongOperator { provider: ProviderId, operator: PublicKey },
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

    /// Executes `operation` once. A repeat of the sender's latest operation succeeds without effect.
    pub(super) fn execute_market_operation(
        &mut self,
        sender: &PublicKey,
        operation: &MarketOperation,
    ) -> Result<Outcome, ApplyError> {
        let digest = hash_tagged("bucketlog/market-operation/1", operation);
        let account = self.view().load_account(sender)?;
        if account.last_operation == Some(digest) {
            return Ok(Outcome::Applied);
        }
        if operation.nonce != account.nonce {
            return Err(MarketRejection::WrongNonce { expected: account.nonce, actual: operation.nonce }.into());
        }
        match &operation.action {
            MarketAction::Transfer { recipient, amount } => self.transfer_credits(sender, recipient, *amount)?,
            MarketAction::Stake { provider, amount } => self.add_stake(sender, provider, *amount)?,
            MarketAction::Exit { provider } => {
                self.check_operator(sender, provider)?;
                self.mark_exiting(provider)?;
            }
        }
        self.update_account(sender, |account| {
            account.nonce += 1;
            account.last_operation = Some(digest);
        })?;
        Ok(Outcome::Applied)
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
    /// Adds up the credits in every row. The sum equals [`Supply::issued`]. The time is linear in the account count.
    pub fn count_credits(&self) -> Result<Credits, StoreError> {
        let supply = self.get_supply()?;
        let mut total = supply.held + supply.burned;
        let (first_key, last_key) = (PublicKey([0; 32]), PublicKey([u8::MAX; 32]));
        let mut add_credits = |amount| {
            total += amount;
            ControlFlow::Continue(())
        };
        accounts::ACCOUNTS.scan(self.store, &first_key, &last_key, |account| add_credits(account.balance))?;
        stakes::STAKES.scan(self.store, &first_key, &last_key, &mut add_credits)?;
        Ok(total)
    }
}
