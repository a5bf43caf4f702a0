//! The grammar of the marketplace's commands. Doc comments here are the `--help` text.

use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use bucketlog_proof::market::MAX_TERM_MS;
use bucketlog_proof::{Credits, ProviderId, PublicKey};
use bytesize::ByteSize;
use clap::{Args, Subcommand};

#[derive(Subcommand)]
pub enum MarketCommand {
    /// Compare the providers' prices, capacity, track record and measured latency
    Providers,
    /// Show where the bucket is, what it costs, its last checkpoint and its last audit
    Status {
        /// Also post the checkpoint to the ledger, whose explorer then shows it to anyone
        #[arg(long)]
        publish: bool,
    },
    /// Extend the bucket's paid term, or raise its quota or write allowance
    Fund(FundOptions),
    /// Show an account's balance, send credits, or pay for other people's buckets
    Account {
        /// A key file, such as operator.key; `account` alone creates a missing one [default: the profile's key]
        #[arg(long, global = true, value_name = "FILE")]
        key_file: Option<PathBuf>,
        #[command(subcommand)]
        command: Option<AccountCommand>,
    },
}

#[derive(Subcommand)]
pub enum AccountCommand {
    /// Send credits to another account
    Transfer {
        /// The recipient, as printed by `bucketlog account`
        recipient: PublicKey,
        /// The number of credits, such as 12.5
        amount: Credits,
    },
    /// Create and pay for the buckets of requests from `init --request`
    CreateBuckets {
        /// One request on each line; `-` is stdin
        file: PathBuf,
    },
    /// Pay for buckets that this account created
    Fund {
        /// One bucket ID on each line; `-` is stdin
        file: PathBuf,
        #[command(flatten)]
        options: FundOptions,
    },
}

#[derive(Args)]
pub struct FundOptions {
    /// Pay until this long from now, such as 90d or 1year [default: 30d without --quota and --writes]
    #[arg(long, value_name = "DURATION", value_parser = parse_term)]
    pub term: Option<u64>,
    /// Raise the quota to this size, such as 50GiB
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub quota: Option<u64>,
    /// Raise the monthly write allowance to this size
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub writes: Option<u64>,
    /// Fail if the total cost is higher
    #[arg(long, value_name = "CREDITS")]
    pub max_cost: Option<Credits>,
    /// The most to pay for one bucket and month [default: the payer's plan at the prices that it has accepted]
    #[arg(long, value_name = "CREDITS")]
    pub max_monthly_cost: Option<Credits>,
    /// Show the cost, and pay nothing
    #[arg(long)]
    pub dry_run: bool,
}

#[derive(Subcommand)]
pub enum OperatorCommand {
    /// Show the provider's offer, stake, earnings and buckets
    Status(ProviderSelector),
    /// Add credits from the operator's account to the provider's stake
    Stake {
        /// The number of credits
        amount: Credits,
        #[command(flatten)]
        selector: ProviderSelector,
    },
    /// Publish or change the provider's offer. An omitted option keeps its value
    Offer {
        #[command(flatten)]
        options: OfferOptions,
        #[command(flatten)]
        selector: ProviderSelector,
    },
    /// Move the provider's earnings to the operator's account
    Withdraw {
        /// The number of credits [default: all earnings]
        amount: Option<Credits>,
        #[command(flatten)]
        selector: ProviderSelector,
    },
    /// Delete, at all three primaries, the provider's buckets that have stayed unpaid through their grace period
    Prune {
        /// Count the buckets, and delete none
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        selector: ProviderSelector,
    },
    /// Leave the network for good. Keep the provider running until its buckets have moved
    Exit(ProviderSelector),
    /// Return the stake to the operator's account, after `exit` and the unbonding period
    Unstake(ProviderSelector),
}

impl OperatorCommand {
    pub fn selector(&self) -> &ProviderSelector {
        match self {
            Self::Status(selector) | Self::Exit(selector) | Self::Unstake(selector) => selector,
            Self::Stake { selector, .. }
            | Self::Offer { selector, .. }
            | Self::Withdraw { selector, .. }
            | Self::Prune { selector, .. } => selector,
        }
    }
}

#[derive(Args)]
pub struct ProviderSelector {
    /// The provider's configuration file, which also names the network
    #[arg(long, value_name = "FILE", default_value = "provider.toml")]
    pub config: PathBuf,
    /// The provider's ID, on the network of --network. Use it where the configuration file is not available
    #[arg(long, value_name = "ID", conflicts_with = "config")]
    pub id: Option<ProviderId>,
    /// The operator's secret key [default: operator.key beside the configuration file]
    #[arg(long, value_name = "FILE", env = "BUCKETLOG_OPERATOR_KEY")]
    pub operator_key: Option<PathBuf>,
}

#[derive(Args)]
pub struct OfferOptions {
    /// The price of one GiB of quota for 30 days
    #[arg(long, value_name = "CREDITS")]
    pub storage_price: Option<Credits>,
    /// The price of one GiB of write allowance
    #[arg(long, value_name = "CREDITS")]
    pub write_price: Option<Credits>,
    /// The highest sum of the buckets' quotas, such as 4TiB. 0 stops new buckets
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub capacity: Option<u64>,
    /// Where the provider is, in up to 64 bytes
    #[arg(long, value_name = "TEXT")]
    pub region: Option<String>,
}

/// Returns bytes.
pub fn parse_size(text: &str) -> Result<u64> {
    let size = text.trim().parse::<ByteSize>();
    size.map(|size| size.as_u64()).map_err(|_| anyhow!("expected a size, such as 500MB or 4TiB"))
}

/// Returns milliseconds.
pub fn parse_term(text: &str) -> Result<u64> {
    ensure!(!text.trim_end().ends_with(['m', 'M']), "the unit `m` is ambiguous; write days, such as 90d, or `months`");
    let term_ms = u64::try_from(humantime::parse_duration(text)?.as_millis()).ok();
    term_ms.filter(|term_ms| *term_ms <= MAX_TERM_MS).ok_or_else(|| anyhow!("expected a duration of at most 3600d"))
}
