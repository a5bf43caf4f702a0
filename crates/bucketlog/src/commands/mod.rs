//! One function per command.

mod access;
mod archive;
pub mod audit;
mod cluster;
mod demo;
pub mod devices;
pub mod disks;
mod dispute;
mod entries;
mod evidence;
pub mod files;
mod import;
pub mod init;
pub mod market;
mod members;
mod migrate;
mod node;
pub mod relay;
mod switch;

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use bucketlog::files::read_bounded;
use bucketlog_client::{Error as ClientError, ImportOptions, Refusal};
use bucketlog_proof::policy::KeyAccess;
use bucketlog_vault::Keys;
use bucketlog_vault::files::FileError;
use futures::future::OptionFuture;
use procfs::process::Process;
use tokio::runtime::Builder;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::timeout;

use crate::arguments::{Command, LedgerCommand, ProviderCommand};
use crate::context::Context;

const MAX_WORKER_THREADS: usize = 8;
/// Bounds the delay that [`explain_unavailability`] adds when the ledger is unavailable too.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(2);

pub fn run_command(context: &Context, command: Command) -> Result<()> {
    check_standard_streams(context, &command)?;
    match command {
        Command::Demo => block_on(demo::run_demo(context)),
        Command::Cluster { dir, command } => block_on(cluster::run_cluster_command(context, dir, command)),
        Command::Provider(ProviderCommand::Init { node, operator_key }) => {
            node::init_provider(context, &node, operator_key)
        }
        Command::Provider(ProviderCommand::RestoreJournal { config }) => node::restore_journal(context, &config),
        Command::Provider(ProviderCommand::Run { config }) => bucketlog::node::run_provider_node(&config),
        Command::Provider(ProviderCommand::Disk(command)) => block_on(disks::run_disk_command(context, command)),
        Command::Provider(ProviderCommand::Operator(command)) => {
            block_on(market::run_operator_command(context, command))
        }
        Command::Ledger(LedgerCommand::Init { node, join }) => node::init_ledger_node(context, &node, join),
        Command::Ledger(LedgerCommand::Members) => block_on(members::list_members(context)),
        Command::Ledger(LedgerCommand::NetworkFile) => block_on(members::print_network_file(context)),
        Command::Ledger(LedgerCommand::Add { node, options }) => {
            block_on(members::consent_to_change(context, None, Some(node), &options))
        }
        Command::Ledger(LedgerCommand::Remove { key, options }) => {
            block_on(members::consent_to_change(context, Some(key), None, &options))
        }
        Command::Ledger(LedgerCommand::Replace { key, node, options }) => {
            block_on(members::consent_to_change(context, Some(key), Some(node), &options))
        }
        Command::Ledger(LedgerCommand::Withdraw { config }) => block_on(members::withdraw_consent(context, &config)),
        Command::Ledger(LedgerCommand::Genesis { nodes, window, market }) => {
            node::print_genesis(nodes, window, market.into_config())
        }
        Command::Ledger(LedgerCommand::Run { config }) => bucketlog::node::run_ledger_node(&config),
        Command::Ledger(LedgerCommand::Resume { config, accept_data_loss }) => {
            block_on(node::resume_ledger(context, &config, accept_data_loss))
        }
        Command::Relay(options) => relay::run_relay(context, options),
        Command::Init { providers, request, .. } if request.request => {
            block_on(market::print_bucket_request(context, providers, request))
        }
        Command::Init { pair: Some(code), device, .. } => block_on(init::pair_bucket(context, &code, &device)),
        Command::Init { providers, recover: false, device, .. } => {
            block_on(init::create_bucket(context, providers, &device))
        }
        Command::Init { recover: true, bucket_index, device, .. } => {
            block_on(init::recover_bucket(context, bucket_index, &device))
        }
        Command::Devices { command } => block_on(devices::run_device_command(context, command)),
        Command::RecoveryKey { password_file } => devices::print_recovery_key(context, &password_file),
        Command::Files(command) => block_on_threads(files::run_file_command(context, command)),
        Command::Append { file, receipt } => block_on(entries::append_file(context, &file, receipt.as_deref())),
        Command::Read { sequence, provider } => block_on(entries::read_entry(context, sequence, provider)),
        Command::Head => block_on(entries::print_head(context)),
        Command::Prove { sequence } => block_on(evidence::prove_entry(context, sequence)),
        Command::Verify { file } => evidence::verify_file(context, &file),
        Command::Migrate(options) => block_on(migrate::migrate_bucket(context, options)),
        Command::Continuity { epoch } => block_on(migrate::prove_continuity(context, epoch)),
        Command::Export { file, allow_missing, salvage } => {
            let options = bucketlog_client::ExportOptions {
                allows_missing_tail: allow_missing,
                allows_lost_entries: allow_missing,
                is_salvage: salvage,
            };
            block_on_threads(archive::export_bucket(context, &file, options))
        }
        Command::Import { file, providers, max_cost, roll_back, allow_missing, source_network, term, request } => {
            // The phrase recovers the last successor of bucket 0.
            let options = ImportOptions {
                primaries: providers,
                max_cost,
                is_rollback: roll_back,
                term_ms: term,
                replaced_index: Some(0),
            };
            block_on_threads(import::import_archive(
                context,
                &file,
                options,
                allow_missing,
                source_network.as_deref(),
                request,
            ))
        }
        Command::Market(command) => block_on(market::run_market_command(context, command)),
        Command::Receipts { export_dir } => block_on(evidence::list_receipts(context, export_dir.as_deref())),
        Command::Dispute { evidence_dir } => block_on(dispute::dispute_receipts(context, &evidence_dir)),
        Command::Audit(options) => block_on_threads(audit::audit_bucket(context, options)),
        Command::Grant { key, auditor: true, .. } => block_on(access::grant_auditor(context, key)),
        Command::Switch { bucket_index } => block_on(switch::switch_bucket(context, bucket_index)),
        Command::Key => access::print_key(context),
        Command::Grant { key, read_only: true, .. } => block_on(access::grant_key(context, key, KeyAccess::Read)),
        Command::Grant { key, delete: true, .. } => block_on(access::grant_key(context, key, KeyAccess::Delete)),
        Command::Grant { key, .. } => block_on(access::grant_key(context, key, KeyAccess::Write)),
        Command::Revoke { key } => block_on(access::revoke_key(context, key)),
        Command::Grants => block_on(access::list_grants(context)),
        Command::Join { invitation, owner } => block_on(access::join_bucket(context, invitation, owner)),
    }
}

/// Rejects a `-` that would name a file, or stdin while that has the recovery phrase.
fn check_standard_streams(context: &Context, command: &Command) -> Result<()> {
    let (input, output) = match command {
        Command::Files(files::FileCommand::Put { local, .. }) => (Some(local), None),
        Command::Append { file, receipt } => (Some(file), receipt.as_ref()),
        Command::Export { file, .. } => (None, Some(file)),
        Command::Migrate(options) => (None, options.proof.as_ref()),
        _ => (None, None),
    };
    let [is_stdin, is_stdout] = [input, output].map(|path| path.is_some_and(|path| path == Path::new("-")));
    ensure!(
        !(is_stdin && context.use_phrase),
        "--use-phrase reads stdin, so the contents must be in a file instead of `-`"
    );
    ensure!(!is_stdout, "this command cannot write its file to stdout; pass a path, such as `./-`, instead of `-`");
    Ok(())
}

const LOST_DEVICE: &str = "the ledger has lost this device's enrollment; run `bucketlog init --recover`, or \
                               `bucketlog import --use-phrase` if it has lost the bucket too";

/// Returns `error`, or the cause that only the ledger shows.
pub fn explain_error(context: &Context, error: anyhow::Error) -> anyhow::Error {
    let is_refused = matches!(
        error.downcast_ref(),
        Some(ClientError::Refused { refusal: Refusal::Unauthorized, .. } | ClientError::LedgerRejected(_))
    );
    let find_cause = async {
        let client = context.create_transient_client()?;
        let keys = context.get_profile()?.load_keys(client.network_id())?.filter(Keys::is_device);
        let Some(keys) = keys.filter(|_| !context.use_phrase) else { return Ok(None) };
        let set = timeout(AGREEMENT_TIMEOUT, client.get_device_set(keys.owner_key())).await??;
        if set.is_some_and(|set| set.find_device(&keys.device_key()).is_some()) {
            return Ok(None);
        }
        let account = timeout(AGREEMENT_TIMEOUT, client.get_account_key(keys.device_key())).await??;
        Ok(Some(if account == keys.owner_key() {
            FileError::DeviceRevoked.to_string()
        } else {
            LOST_DEVICE.to_owned()
        }))
    };
    if is_refused && let Ok(Some(cause)) = block_on(find_cause) {
        return anyhow::anyhow!("{cause} ({error:#})");
    }
    explain_unavailability(context, error)
}

/// Returns `error`, or its cause if that is the deletion of the command's bucket, for which no primary answers.
fn explain_unavailability(context: &Context, error: anyhow::Error) -> anyhow::Error {
    let (Some(ClientError::Unavailable { .. }), Some(bucket)) = (error.downcast_ref(), context.opened_bucket.get())
    else {
        return error;
    };
    let fetch_agreement =
        async { Ok(timeout(AGREEMENT_TIMEOUT, context.create_transient_client()?.get_agreement(*bucket)).await??) };
    block_on(fetch_agreement)
        .ok()
        .filter(|agreement| agreement.successor_index.is_none())
        .and_then(|agreement| market::check_not_deleted(&agreement).err())
        .unwrap_or(error)
}

fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    run_on_runtime(Builder::new_current_thread(), command)
}

/// Like [`block_on`], for a command that decrypts, hashes or transfers bulk data on several cores.
fn block_on_threads(command: impl Future<Output = Result<()>>) -> Result<()> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(std::thread::available_parallelism()?.get().min(MAX_WORKER_THREADS));
    run_on_runtime(builder, command)
}

fn run_on_runtime<T>(mut builder: Builder, command: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(command);
    // Dropping the runtime would wait for a name lookup that has already timed out.
    runtime.shutdown_background();
    result
}

/// Reads up to `max_bytes + 1` bytes of `path`, or of stdin if `path` is `-`.
fn read_input(path: &Path, max_bytes: usize) -> Result<Vec<u8>> {
    read_bounded(open_input(path)?, max_bytes).with_context(|| format!("cannot read {}", path.display()))
}

/// Opens `path`, or stdin if `path` is `-`.
fn open_input(path: &Path) -> Result<Box<dyn Read>> {
    if path == Path::new("-") {
        return Ok(Box::new(std::io::stdin().lock()));
    }
    Ok(Box::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?))
}

/// The error of an operation that the named signal cancelled.
#[derive(Debug, thiserror::Error)]
#[error("interrupted by {0}")]
struct Interrupted(&'static str);

/// Catches SIGINT, SIGTERM and SIGHUP from its creation on, so that a command can clean up before it exits.
struct SignalGuard([Signal; 2], Option<Signal>);

impl SignalGuard {
    fn install() -> Result<Self> {
        // `nohup` starts a command with SIGHUP ignored, which a handler would undo.
        let ignored_mask = Process::myself().and_then(|process| process.status()).map_or(0, |status| status.sigign);
        let is_ignored = ignored_mask & (1 << (SignalKind::hangup().as_raw_value() - 1)) != 0;
        let hangup = (!is_ignored).then(|| signal(SignalKind::hangup())).transpose()?;
        Ok(Self([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?], hangup))
    }

    /// Runs `operation`, and cancels it at an await point if a signal has arrived.
    async fn run_until_signal<T>(&mut self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        let Self([interrupt, terminate], hangup) = self;
        tokio::select! {
            biased;
            result = operation => result,
            _ = interrupt.recv() => bail!(Interrupted("SIGINT")),
            _ = terminate.recv() => bail!(Interrupted("SIGTERM")),
            Some(_) = OptionFuture::from(hangup.as_mut().map(Signal::recv)) => bail!(Interrupted("SIGHUP")),
        }
    }
}
