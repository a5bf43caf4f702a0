//! The grammar of the marketplace's commands. Doc comments here are the `--help` text.

use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, anyhow, ensure};
use bucketlog_client::{Goal, MoveOptions};
use bucketlog_proof::market::MAX_TERM_MS;
use bucketlog_proof::{BucketId, Credits, ProviderId, PublicKey};
use bytesize::ByteSize;
use clap::{Args, Subcommand, ValueEnum, value_parser};

use super::daemon::DaemonOptions;
use crate::arguments::parse_duration;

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
    /// Extend the paid term of the vault and its shared folders, or change a quota or write allowance
    Fund {
        #[command(flatten)]
        options: FundOptions,
        /// Pay only for this shared folder, whose plan is separate from the vault's
        #[arg(long, value_name = "REMOTE")]
        folder: Option<bucketlog_vault::files::VaultPath>,
    },
    /// Show, set or revoke the account that may move, audit and renew the bucket
    Manager {
        #[command(subcommand)]
        command: Option<ManagerCommand>,
    },
    /// Have all providers delete one of this profile's buckets for good, and refund its escrow
    DeleteBucket {
        /// The whole ID, as printed by `status`
        bucket: BucketId,
        /// Allow the current bucket, which is the one that the recovery phrase restores
        #[arg(long)]
        current: bool,
    },
    /// Show an account's balance, send credits, or pay for and manage other people's buckets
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
    /// Name the key that can take over this account if its own key is lost or stolen. It cannot be changed
    NameSuccessor {
        /// The successor's key file, which is created if it is missing. Keep it offline
        file: PathBuf,
    },
    /// Take over the credits and buckets of the account that has named this key as its successor, and retire its key
    TakeOver {
        /// That account, as printed by `bucketlog account`
        predecessor: PublicKey,
    },
    /// Create and pay for the buckets of requests from `init --request` and `import --request`
    CreateBuckets {
        /// One request on each line; `-` is stdin
        file: PathBuf,
        /// The largest quota to buy for an import [default: the network's initial quota]
        #[arg(long, value_name = "SIZE", value_parser = parse_size)]
        max_quota: Option<u64>,
        /// The most that one bucket's initial plan may cost per month [default: twice its cost at the median price]
        #[arg(long, value_name = "CREDITS")]
        max_monthly_cost: Option<Credits>,
    },
    /// Pay for some of the buckets that this account created or manages
    Fund {
        /// One bucket ID on each line; `-` is stdin
        file: PathBuf,
        #[command(flatten)]
        options: FundOptions,
    },
    /// List the buckets that this account pays for or manages, with their expiry, use and health
    Buckets {
        /// Only those whose paid term ends within this time, such as 7d
        #[arg(long, value_name = "DURATION", value_parser = parse_term)]
        expiring_within: Option<u64>,
        /// Only those on this provider
        #[arg(long, value_name = "ID")]
        provider: Option<ProviderId>,
        /// Omit the used bytes, which take a request to each bucket's providers
        #[arg(long)]
        no_usage: bool,
    },
    /// Show what this account has paid and received on each day, with its opening and closing balance
    Statement {
        /// The first day, in UTC, such as 2027-01-01 [default: 30 days that end with --to]
        #[arg(long, value_name = "DATE", value_parser = parse_date)]
        from: Option<u64>,
        /// The last day [default: today]
        #[arg(long, value_name = "DATE", value_parser = parse_date)]
        to: Option<u64>,
    },
    /// Run a daemon that renews, moves and audits this account's buckets, and takes sign-ups and receipts over HTTP
    Run(DaemonOptions),
    /// Pay for all buckets that this account created or manages; resumes when repeated
    Renew {
        /// Only those whose paid term ends within this time [default: 99% of --term; all with --quota or --writes]
        #[arg(long, value_name = "DURATION", value_parser = parse_term)]
        expiring_within: Option<u64>,
        /// Skip the buckets in this file, one ID on each line, so that they expire
        #[arg(long, value_name = "FILE")]
        except: Option<PathBuf>,
        #[command(flatten)]
        options: FundOptions,
    },
    /// Challenge one provider for random bytes of this account's buckets, and obtain evidence if it fails
    Audit(ProviderAuditOptions),
    /// Move the buckets that this account manages to better providers; resumes when repeated
    Rebalance(RebalanceArguments),
}

#[derive(Subcommand)]
pub enum ManagerCommand {
    /// Let an account move, audit and renew the bucket. It cannot read, write or delete
    Set {
        /// The manager, as printed by its `bucketlog account`
        manager: PublicKey,
        #[command(flatten)]
        operators: OperatorOptions,
    },
    /// End the manager's role, and abort its open migration or report that it may finish
    Revoke,
}

#[derive(Args)]
pub struct OperatorOptions {
    /// The operators to which the manager may move the bucket [default: those that have a staked provider now]
    #[arg(long, value_name = "KEY,...", value_delimiter = ',', requires = "manager")]
    pub operators: Option<Vec<PublicKey>>,
    /// Let the manager move the bucket to any operator, also a future one
    #[arg(long, conflicts_with = "operators", requires = "manager")]
    pub any_operator: bool,
}

/// The options of `init` and `import` for a bucket that another account pays for.
#[derive(Args)]
pub struct RequestOptions {
    /// Print a request with which a payer creates the bucket; afterwards repeat the command without this option
    #[arg(long)]
    pub request: bool,
    /// With --request: let this account move, audit and renew the bucket [default: for `import`, as before]
    #[arg(long, value_name = "ACCOUNT", requires = "request")]
    pub manager: Option<PublicKey>,
    #[command(flatten)]
    pub operators: OperatorOptions,
}

#[derive(Args)]
pub struct ProviderAuditOptions {
    /// The provider, as listed by `bucketlog providers`
    pub provider: ProviderId,
    /// The random bytes to check, for 0.001 credits each: 459 find a 1% loss with 99% probability
    #[arg(long, value_name = "N", default_value_t = 459, value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub samples: u32,
    /// Where to write the evidence of each failure, for `verify`
    #[arg(long, value_name = "DIR", default_value = "evidence")]
    pub evidence_dir: PathBuf,
    /// Show the number of buckets and the cost, and challenge nothing
    #[arg(long)]
    pub dry_run: bool,
}

#[derive(Args)]
pub struct RebalanceArguments {
    /// What to improve. Buckets always leave the providers that are avoided for their track record
    #[arg(long, value_enum, default_value_t = Criterion::Record)]
    pub by: Criterion,
    /// Further providers that all buckets leave
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    pub exclude: Vec<ProviderId>,
    /// Move at most this many buckets
    #[arg(long, value_name = "N")]
    pub limit: Option<usize>,
    /// Raise no bucket's cost per month above this
    #[arg(long, value_name = "CREDITS")]
    pub max_monthly_cost: Option<Credits>,
    /// The most migrations that are open at once
    #[arg(long, value_name = "N", default_value_t = MoveOptions::default().concurrency as u16, value_parser = value_parser!(u16).range(1..=1024))]
    pub concurrency: u16,
    /// How long to wait for one bucket. Its migration continues afterwards
    #[arg(long, value_name = "DURATION", default_value = "10min", value_parser = parse_duration)]
    pub move_timeout: Duration,
    /// Show the moves, and start none
    #[arg(long)]
    pub dry_run: bool,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Criterion {
    /// Only leave the avoided providers
    Record,
    /// Also move to the cheapest quarter of the providers
    Price,
    /// Also move to the quarter with the lowest latency from this machine
    Latency,
}

impl Criterion {
    pub fn to_goal(self) -> Option<Goal> {
        match self {
            Self::Record => None,
            Self::Price => Some(Goal::Cheapest),
            Self::Latency => Some(Goal::Fastest),
        }
    }
}

#[derive(Args)]
#[command(group = clap::ArgGroup::new("plan").multiple(true))]
pub struct FundOptions {
    /// Pay until this long from now, such as 90d or 1year [default: 30d without --quota and --writes]
    #[arg(long, value_name = "DURATION", value_parser = parse_term)]
    pub term: Option<u64>,
    /// Raise the quota to this size, such as 50GiB
    #[arg(long, group = "plan", value_name = "SIZE", value_parser = parse_size)]
    pub quota: Option<u64>,
    /// Raise the monthly write allowance to this size [default: twice --quota]
    #[arg(long, group = "plan", value_name = "SIZE", value_parser = parse_size)]
    pub writes: Option<u64>,
    /// Also lower a larger plan to these sizes, as far as the bucket's use allows, and refund the savings
    #[arg(long, requires = "plan", conflicts_with = "dry_run")]
    pub lower: bool,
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

/// Returns the milliseconds from the Unix epoch to the start of the day.
fn parse_date(text: &str) -> Result<u64> {
    let time = humantime::parse_rfc3339(&format!("{}T00:00:00Z", text.trim()));
    let time = time.map_err(|_| anyhow!("expected a date, such as 2027-01-31"))?;
    Ok(u64::try_from(time.duration_since(UNIX_EPOCH)?.as_millis())?)
}
