//! The command line's grammar. Doc comments here are the `--help` text.

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use bucketlog::cluster::{MAX_PROVIDERS, MAX_RELAYS};
use bucketlog::files::check_public_address;
use bucketlog_proof::limits::MAX_LEDGER_NODES;
use bucketlog_proof::{LedgerNode, Primaries, ProviderId, PublicKey};
use clap::builder::RangedU64ValueParser;
use clap::{Args, Parser, Subcommand};

use crate::commands::files::FileCommand;
use crate::commands::market::{MarketCommand, MarketOptions, OperatorCommand, RequestOptions};
use crate::context::Context;

const MAX_DURATION: Duration = Duration::from_secs(24 * 60 * 60);

const EXIT_CODES: &str = "Exit codes: 0 success, 1 other error, 2 usage, 3 verification failed or a provider is at \
                          fault, 4 unavailable and worth retrying.";

/// Stores encrypted data with independent providers, and proves what they promised.
#[derive(Parser)]
#[command(name = "bucketlog", version, after_help = EXIT_CODES)]
pub struct Arguments {
    #[command(flatten, next_help_heading = "Global options")]
    pub context: Context,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    /// Start a temporary cluster, show each promise on it, and clean up
    Demo,
    /// Run a cluster of processes on this machine
    Cluster {
        /// The cluster's directory [default: ~/.local/share/bucketlog/cluster]
        #[arg(long, global = true, value_name = "DIR")]
        dir: Option<PathBuf>,
        #[command(subcommand)]
        command: ClusterCommand,
    },
    /// Configure or run a provider, and manage its stake, offer and earnings
    #[command(subcommand)]
    Provider(ProviderCommand),
    /// Configure or run a ledger node, or write a genesis file
    #[command(subcommand)]
    Ledger(LedgerCommand),
    /// Run the WebSocket relay for browsers in the foreground until SIGTERM
    Relay(crate::commands::relay::RelayOptions),
    /// Create a bucket and its recovery phrase, or enroll this device in an existing one
    Init {
        /// The bucket's three primaries [default: active providers of three operators]
        #[arg(long, value_name = "ID,ID,ID", value_parser = parse_primaries, conflicts_with = "recover")]
        providers: Option<Primaries>,
        #[command(flatten)]
        request: RequestOptions,
        #[command(flatten)]
        device: crate::commands::init::DeviceOptions,
        /// Enroll with the code that `devices pair` shows on another device
        #[arg(long, value_name = "CODE", conflicts_with_all = ["providers", "recover", "request"])]
        pair: Option<bucketlog_vault::files::pairing::PairingCode>,
        /// Enroll with the recovery phrase from stdin; this also removes a phrase that the profile stores
        #[arg(long, conflicts_with = "request")]
        recover: bool,
        /// Recover this bucket of the phrase; each import adds one [default: the last complete one]
        #[arg(long, value_name = "N", requires = "recover")]
        bucket_index: Option<u32>,
    },
    /// List this user's devices, pair a new one, or revoke one
    Devices {
        #[command(subcommand)]
        command: Option<crate::commands::devices::DeviceCommand>,
    },
    /// Encrypt the recovery phrase from stdin under a password, for `init --recover --password-file`
    RecoveryKey {
        /// A file with the password, of at least 12 characters
        #[arg(long, value_name = "FILE")]
        password_file: PathBuf,
    },
    #[command(flatten)]
    Files(FileCommand),
    /// Encrypt one blob of up to 1 MiB and return when it is saved
    Append {
        /// The plaintext; `-` is stdin
        file: PathBuf,
        /// Also write the leader's signed receipt to this file, for `verify`
        #[arg(long, value_name = "FILE")]
        receipt: Option<PathBuf>,
    },
    /// Write an entry's verified plaintext to stdout
    Read {
        /// The entry's sequence number, from 0
        sequence: u64,
        /// Read from this primary only, without failover
        #[arg(long, value_name = "ID")]
        provider: Option<ProviderId>,
    },
    /// Show the bucket's fresh, verified checkpoint
    Head,
    /// Write a self-contained proof that an entry is saved to stdout
    Prove {
        /// The entry's sequence number, from 0
        sequence: u64,
    },
    /// Check a proof, receipt, evidence file or archive offline, with the genesis file alone
    Verify {
        /// The file to check; `-` is stdin
        file: PathBuf,
    },
    /// Move the bucket to other providers while writes continue, and save the continuity proof
    Migrate(MigrateOptions),
    /// Write the proof that a migration continued the bucket's history exactly to stdout
    Continuity {
        /// The epoch that the migration started [default: the active one]
        epoch: Option<u32>,
    },
    /// Write the whole bucket, as ciphertext with its proof, to one archive; resumes when repeated
    Export {
        /// The archive to create, or an earlier archive of this bucket to replace
        file: PathBuf,
        /// Succeed even if some saved entries are damaged or absent on every reachable primary
        #[arg(long)]
        allow_missing: bool,
        /// As the owner, read the copies of recovering and former primaries too, without the ledger; never fresh
        #[arg(long)]
        salvage: bool,
    },
    /// Copy an archive into a new bucket and switch the profile to it; resumes when repeated
    Import {
        /// The archive; a profile without keys reads its recovery phrase from stdin
        file: PathBuf,
        /// Copy only the archive, and leave all later changes behind in the current bucket
        #[arg(long)]
        roll_back: bool,
        /// Leave out the archive's damaged blobs
        #[arg(long)]
        allow_missing: bool,
        /// The genesis file of the network that the archive must be of. An archive from another key needs it on an unknown network
        #[arg(long, value_name = "FILE")]
        source_network: Option<PathBuf>,
        /// Pay for this long, such as 30d, and only for the copied bytes [default: the current bucket's term and plan]
        #[arg(long, value_name = "DURATION", value_parser = crate::commands::market::parse_term)]
        term: Option<u64>,
        /// Fail if the new bucket's plan and term cost more
        #[arg(long, value_name = "CREDITS")]
        max_cost: Option<bucketlog_proof::Credits>,
        #[command(flatten)]
        request: RequestOptions,
        /// The new bucket's three primaries [default: active providers of three operators]
        #[arg(long, value_name = "ID,ID,ID", value_parser = parse_primaries)]
        providers: Option<Primaries>,
    },
    #[command(flatten)]
    Market(MarketCommand),
    /// List the kept receipts of writes that are not known to be saved
    Receipts {
        /// Also write each receipt to a file in this directory, for `verify`
        #[arg(long, value_name = "DIR")]
        export_dir: Option<PathBuf>,
    },
    /// Dispute the receipts that were not honored within 30 s, and write the evidence files
    Dispute {
        /// Where the evidence files go
        #[arg(long, value_name = "DIR", default_value = "evidence")]
        evidence_dir: PathBuf,
    },
    /// Check that each primary holds the bucket, and obtain evidence against one that does not
    Audit(crate::commands::audit::AuditOptions),
    /// Show this profile's public key, for `grant`; creates it if necessary
    Key,
    /// Let another profile's key use the bucket, and print its invitation
    Grant {
        /// The output of `bucketlog key` on the other profile
        key: PublicKey,
        /// Allow reads but no appends
        #[arg(long)]
        read_only: bool,
        /// Allow only audits: the key gets ciphertext, and no invitation with which to decrypt it
        #[arg(long, conflicts_with = "read_only")]
        auditor: bool,
        /// Also allow permanent deletion, by `rm` and `gc`
        #[arg(long, conflicts_with_all = ["read_only", "auditor"])]
        delete: bool,
    },
    /// Use the bucket that has replaced this profile's, after an import on another device
    Switch {
        /// Select this bucket instead; the owner thus undoes an import for all devices
        #[arg(long, value_name = "N")]
        bucket_index: Option<u32>,
    },
    /// End another key's access to the bucket
    Revoke { key: PublicKey },
    /// List the keys that have access to the bucket
    Grants,
    /// Use the bucket of an invitation from `grant`
    Join {
        /// The invitation; `-` is stdin
        invitation: String,
        /// The expected owner, as that profile's `key` prints it [default: the owner of this profile's bucket]
        #[arg(long, value_name = "KEY")]
        owner: Option<PublicKey>,
    },
}

#[derive(Args)]
#[command(group = clap::ArgGroup::new("destination").required(true))]
pub struct MigrateOptions {
    /// The three new primaries, which may include current ones
    #[arg(long, value_name = "ID,ID,ID", value_parser = parse_primaries, group = "destination")]
    pub to: Option<Primaries>,
    /// Move to the providers at which the bucket costs least, after showing the saving
    #[arg(long, group = "destination")]
    pub cheapest: bool,
    /// Move to the providers with the lowest latency from this machine, after showing the gain and the cost
    #[arg(long, group = "destination")]
    pub fastest: bool,
    /// With --cheapest or --fastest: show the comparison, and do not move
    #[arg(long, conflicts_with_all = ["to", "cancel", "no_wait", "proof"])]
    pub dry_run: bool,
    /// Abort the migration that is in progress
    #[arg(long, group = "destination", conflicts_with_all = ["no_wait", "proof"])]
    pub cancel: bool,
    /// Return once the ledger has the request; the providers continue by themselves
    #[arg(long, conflicts_with = "proof")]
    pub no_wait: bool,
    /// Write the continuity proof to this file [default: a file in the profile]
    #[arg(long, value_name = "FILE")]
    pub proof: Option<PathBuf>,
}

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Create or resume the cluster, and return when it is ready
    Up(ClusterShape),
    /// List the nodes and their processes
    Status,
    /// Start one node
    Start {
        /// Such as provider-0, ledger-0 or relay-0
        name: String,
    },
    /// Stop one node
    Stop {
        /// Such as provider-0, ledger-0 or relay-0
        name: String,
    },
    /// Stop all nodes and keep their data
    Down,
}

#[derive(Args)]
pub struct ClusterShape {
    /// The number of providers [default: 6]
    #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<usize>::from(3..=MAX_PROVIDERS as u64))]
    pub providers: Option<usize>,
    /// The number of ledger nodes [default: 5]
    #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<usize>::from(1..=MAX_LEDGER_NODES as u64))]
    pub ledger_nodes: Option<usize>,
    /// The length of a leader's window [default: 60s]
    #[arg(long, value_name = "DURATION", value_parser = parse_window)]
    pub window: Option<NonZeroU64>,
    /// The number of relays for browsers [default: 2]
    #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<usize>::from(0..=MAX_RELAYS as u64))]
    pub relays: Option<usize>,
    /// Use consecutive ports from N, two for each node and relay [default: free ones from 12000 to 31999]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: Option<u16>,
}

#[derive(Subcommand)]
pub enum ProviderCommand {
    /// Create a provider's key and configuration file for the network of --network
    Init {
        #[command(flatten)]
        node: NodeOptions,
        /// The operator's secret key, which is created if missing. Use one key for all of your providers
        /// [default: DIR/operator.key]
        #[arg(long, value_name = "FILE")]
        operator_key: Option<PathBuf>,
    },
    /// Run a provider in the foreground until SIGTERM
    Run {
        #[arg(long, value_name = "FILE", default_value = "provider.toml")]
        config: PathBuf,
    },
    /// After the loss of data_directory, write its journal again from the copies on the bulk disks. The provider must be stopped
    RestoreJournal {
        #[arg(long, value_name = "FILE", default_value = "provider.toml")]
        config: PathBuf,
    },
    #[command(flatten)]
    Disk(crate::commands::disks::DiskCommand),
    #[command(flatten)]
    Operator(OperatorCommand),
}

#[derive(Subcommand)]
pub enum LedgerCommand {
    /// Create a ledger node's key and configuration file, and print its public identity
    Init {
        #[command(flatten)]
        node: NodeOptions,
        /// Prepare the node to join the running ledger of --network
        #[arg(long)]
        join: bool,
    },
    /// List the ledger's nodes, and their operators' consent to a change
    Members,
    /// Write the genesis file with the ledger's current nodes to stdout
    NetworkFile,
    /// Consent to adding a node. It joins once a majority of the nodes' operators has consented
    Add {
        /// The node's identity, as printed by `ledger init --join`
        #[arg(value_name = "KEY@HOST:PORT", value_parser = parse_ledger_node)]
        node: LedgerNode,
        #[command(flatten)]
        options: ConsentOptions,
    },
    /// Consent to removing a node
    Remove {
        /// The node's key, as listed by `ledger members`
        key: PublicKey,
        #[command(flatten)]
        options: ConsentOptions,
    },
    /// Consent to replacing a node with another. With the same key, it changes the node's address
    Replace {
        /// The old node's key, as listed by `ledger members`
        key: PublicKey,
        /// The new node's identity
        #[arg(value_name = "KEY@HOST:PORT", value_parser = parse_ledger_node)]
        node: LedgerNode,
        #[command(flatten)]
        options: ConsentOptions,
    },
    /// Withdraw this node's consent to a change that has not begun
    Withdraw {
        /// The configuration file of your ledger node
        #[arg(long, value_name = "FILE", default_value = "ledger.toml")]
        config: PathBuf,
    },
    /// Write the genesis file of a new network to stdout
    Genesis {
        /// Each node's identity, as printed by `ledger init`
        #[arg(required = true, value_name = "KEY@HOST:PORT", value_parser = parse_ledger_node)]
        nodes: Vec<LedgerNode>,
        /// The length of a leader's window
        #[arg(long, value_name = "DURATION", value_parser = parse_window, default_value = "60s")]
        window: NonZeroU64,
        #[command(flatten)]
        market: MarketOptions,
    },
    /// Run a ledger node in the foreground until SIGTERM
    Run {
        #[arg(long, value_name = "FILE", default_value = "ledger.toml")]
        config: PathBuf,
    },
    /// Resume a stopped ledger without its missing nodes. Asserts that no running node's disk was restored or rolled back
    Resume {
        /// The configuration file of any ledger node
        #[arg(long, value_name = "FILE", default_value = "ledger.toml")]
        config: PathBuf,
        /// Resume although a majority of the nodes lost their data, so that committed records may be missing
        #[arg(long)]
        accept_data_loss: bool,
    },
}

#[derive(Args)]
pub struct ConsentOptions {
    /// The configuration file of your ledger node, whose key gives the consent
    #[arg(long, value_name = "FILE", default_value = "ledger.toml")]
    pub config: PathBuf,
    /// Return only once the change is complete
    #[arg(long)]
    pub wait: bool,
}

#[derive(Args)]
pub struct NodeOptions {
    /// The directory for the node's key, configuration file and data
    #[arg(long, value_name = "DIR", default_value = ".")]
    pub dir: PathBuf,
    /// The address at which other machines reach this node
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_public_address)]
    pub advertise: String,
    /// The address to bind [default: all interfaces and the advertised port; a loopback address as advertised]
    #[arg(long, value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// The address of /health and /metrics, in plain HTTP [default: 127.0.0.1 and the listening port plus 1]
    #[arg(long, value_name = "IP:PORT")]
    pub http: Option<SocketAddr>,
}

pub fn parse_duration(text: &str) -> Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    ensure!((Duration::from_millis(1)..=MAX_DURATION).contains(&duration), "expected a duration from 1ms to 24h");
    Ok(duration)
}

/// Returns milliseconds.
fn parse_window(text: &str) -> Result<NonZeroU64> {
    Ok(u64::try_from(parse_duration(text)?.as_millis())?.try_into()?)
}

fn parse_primaries(text: &str) -> Result<Primaries> {
    let ids = text.split(',').map(str::parse).collect::<Result<Vec<ProviderId>, _>>()?;
    let [a, b, c] = ids.try_into().ok().context("expected three provider IDs, as listed by `bucketlog providers`")?;
    ensure!(a != b && b != c && a != c, "the three provider IDs must differ");
    Ok(Primaries([a, b, c]))
}

fn parse_public_address(text: &str) -> Result<String> {
    check_public_address(text.trim()).map(|()| text.trim().to_owned())
}

fn parse_ledger_node(text: &str) -> Result<LedgerNode> {
    let (key, address) = text.split_once('@').context("expected KEY@HOST:PORT, as printed by `ledger init`")?;
    Ok(LedgerNode { key: key.parse()?, address: parse_public_address(address)? })
}
