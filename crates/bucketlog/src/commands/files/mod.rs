//! `put`, `get`, `ls`, `history`, `mv`, `rm`, `gc`, `sync` and `serve`.

mod listing;
pub mod shares;
mod streams;
mod sync;
mod transfer;
mod webdav;

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use bucketlog_client::{Source, UnavailableCause};
use bucketlog_proof::{BucketId, NetworkId};
use bucketlog_vault::Profile;
use bucketlog_vault::files::{Conflict, FileError, LocalCopy, Namespace, Skipped, Vault, VaultOptions, VaultPath};
use clap::Subcommand;
use clap::builder::{OsStringValueParser, TypedValueParser};
use serde_json::{Value, json};

use super::SignalGuard;
use super::archive::{ArchiveSession, open_archive};
use super::switch::run_on_current_bucket;
use crate::context::{Context, Session};
use crate::output::{format_count, print_diagnostic};
use crate::progress::create_byte_bar;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// The longest wait for an interrupted restore to remove its partial files.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Subcommand)]
pub enum FileCommand {
    /// Store a file or directory tree; repeat it to resume or to store changes
    Put {
        /// The file or directory to store; `-` is stdin
        local: PathBuf,
        /// Its path in the bucket [default: the name of LOCAL]
        #[arg(value_parser = OsStringValueParser::new().try_map(parse_put_target))]
        remote: Option<PutTarget>,
    },
    /// Restore a file or directory tree
    Get {
        /// The path in the bucket; `/` is everything
        #[arg(value_parser = create_path_parser())]
        remote: VaultPath,
        /// The file or directory to create or update; `-` is stdout
        local: PathBuf,
        /// Restore the state as of this version, from `history`
        #[arg(long, value_name = "N")]
        version: Option<u64>,
        /// Start at this byte of the file; LOCAL must be `-`
        #[arg(long, value_name = "N")]
        offset: Option<u64>,
        /// Print at most this many bytes; LOCAL must be `-`
        #[arg(long, value_name = "N")]
        length: Option<u64>,
    },
    /// Rename or move a file or directory in the bucket, and keep its history
    Mv {
        /// The path in the bucket
        #[arg(value_parser = create_path_parser())]
        source: VaultPath,
        /// Its new path, or the directory to move it into
        #[arg(value_parser = OsStringValueParser::new().try_map(parse_put_target))]
        destination: PutTarget,
    },
    /// List files and directories, without downloading their contents
    Ls {
        /// The path in the bucket
        #[arg(value_parser = create_path_parser(), default_value = "/")]
        remote: VaultPath,
        /// List only this many levels below REMOTE [default: all]
        #[arg(long, value_name = "N")]
        depth: Option<usize>,
        /// List the state as of this version, from `history`
        #[arg(long, value_name = "N")]
        version: Option<u64>,
    },
    /// List every version of a file, or of all files in a tree
    History {
        /// The path in the bucket
        #[arg(value_parser = create_path_parser(), default_value = "/")]
        remote: VaultPath,
    },
    /// Permanently delete a file or tree with all its versions, and free the space
    Rm {
        /// The path in the bucket
        #[arg(value_parser = create_path_parser())]
        remote: VaultPath,
        /// Keep the versions restorable with `get --version`; they occupy space until `gc`
        #[arg(long)]
        keep_history: bool,
        /// Continue although file metadata is lost, and accept that loss permanently
        #[arg(long, conflicts_with = "keep_history")]
        allow_missing: bool,
    },
    /// Permanently delete old versions, and free the space
    Gc {
        /// The tree whose old versions are deleted
        #[arg(value_parser = create_path_parser(), default_value = "/")]
        remote: VaultPath,
        /// The number of old versions of each file to keep [default: all]
        #[arg(long, value_name = "N")]
        keep: Option<u32>,
        /// Also delete the data of interrupted uploads; one that is still running then repeats its work
        #[arg(long)]
        unfinished: bool,
        /// Continue although file metadata is lost, and accept that loss permanently
        #[arg(long)]
        allow_missing: bool,
    },
    /// Exchange changes between a directory and the bucket, and keep both versions of a conflict
    Sync {
        /// The local directory, which is created if missing
        directory: PathBuf,
        /// The directory in the bucket
        #[arg(value_parser = create_path_parser(), default_value = "/")]
        remote: VaultPath,
        /// Keep running until interrupted
        #[arg(long)]
        watch: bool,
    },
    #[command(flatten)]
    Share(shares::ShareCommand),
    /// Serve the files to other programs on this machine, until interrupted
    #[command(subcommand)]
    Serve(ServeCommand),
}

#[derive(Clone, Subcommand)]
pub enum ServeCommand {
    /// Serve WebDAV, for file managers, rclone and restic
    Webdav(webdav::WebDavOptions),
}

#[derive(Clone)]
pub struct PutTarget {
    path: VaultPath,
    /// True if the argument ends with `/`, so that a file goes into `path` even if that does not exist yet.
    is_directory: bool,
}

fn create_path_parser() -> impl TypedValueParser<Value = VaultPath> {
    OsStringValueParser::new().try_map(parse_path)
}

fn parse_path(text: OsString) -> Result<VaultPath> {
    // An unset shell variable must not select the whole bucket.
    ensure!(!text.is_empty(), "the path is empty; `/` is the bucket's root");
    Ok(VaultPath::parse(text)?)
}

fn parse_put_target(text: OsString) -> Result<PutTarget> {
    Ok(PutTarget { is_directory: text.as_encoded_bytes().ends_with(b"/"), path: parse_path(text)? })
}

pub async fn run_file_command(context: &Context, mut command: FileCommand) -> Result<()> {
    if let FileCommand::Share(command) = &mut command {
        command.read_stdin()?;
    }
    let is_watching = matches!(command, FileCommand::Sync { watch: true, .. } | FileCommand::Serve(_));
    let result =
        run_on_current_bucket(context, async || run_on_vault(context, command.clone(), is_watching).await).await;
    result.or_else(|error| if is_watching && error.is::<super::Interrupted>() { Ok(()) } else { Err(error) })
}

async fn run_on_vault(context: &Context, command: FileCommand, is_watching: bool) -> Result<()> {
    let mut opened_archive = None;
    let namespace = match &context.archive {
        Some(path) => {
            let session = open_archive(context, path)?;
            let archive = opened_archive.insert(session.archive.allow_damage()).clone();
            let keys = session.keys.clone();
            let vault = open_archived_vault(context, ArchiveSession { archive: archive.clone(), ..session }).await?;
            Namespace::from_archive(vault, archive, keys)
        }
        None if is_watching && context.opened_bucket.get().is_some() => {
            SignalGuard::install()?.run_until_signal(sync::open_successor(context)).await?
        }
        None => open_namespace(&context.open_session().await?).await?,
    };
    let result = SignalGuard::install()?.run_until_signal(dispatch_command(context, &namespace, command)).await;
    let unreadable = namespace.list_unreadable_entries();
    if !unreadable.is_empty() {
        print_diagnostic(&format!(
            "warning: an import omitted or an application deleted possible file metadata in entries {unreadable:?}; \
             store missing or outdated files again, run `sync` on every device that uses it, and then run \
             `bucketlog gc --allow-missing`"
        ));
    }
    tokio::time::timeout(CLEANUP_TIMEOUT, namespace.close()).await.ok();
    if let [first, others @ ..] = &opened_archive.map(|archive| archive.list_skipped_entries()).unwrap_or_default()[..]
    {
        result.unwrap_or_else(|error| print_diagnostic(&format!("error: {error:#}")));
        let count = format_count(others.len() + 1, "damaged blob");
        let message = format!("files may be missing or outdated, because {count} of the archive may be file metadata");
        return Err(anyhow::Error::from(bucketlog_client::Error::EntryLost { sequence: *first }).context(message));
    }
    result
}

async fn dispatch_command(context: &Context, namespace: &Namespace, command: FileCommand) -> Result<()> {
    if let FileCommand::Rm { allow_missing: true, .. } | FileCommand::Gc { allow_missing: true, .. } = command {
        namespace.allow_lost_entries();
    }
    match command {
        FileCommand::Share(command) => shares::run_share_command(context, namespace, command).await,
        FileCommand::Put { local, remote } if local == Path::new("-") => {
            let remote = remote.filter(|remote| !remote.is_directory);
            streams::put_stdin(context, namespace, &remote.context("pass REMOTE, the file to store stdin as")?.path)
                .await
        }
        FileCommand::Put { local, remote } => {
            let to_path = |PutTarget { path, is_directory }| match local.file_name() {
                Some(name) if is_directory && local.is_file() => path.join(name.as_encoded_bytes()),
                _ => Ok(path),
            };
            transfer::put_tree(context, namespace, &local, remote.map(to_path).transpose()?).await
        }
        FileCommand::Get { remote, local, version, offset, length } => {
            let start = offset.unwrap_or(0);
            let range = offset.or(length).map(|_| start..start.saturating_add(length.unwrap_or(u64::MAX)));
            if local == Path::new("-") {
                return streams::print_file(context, namespace, &remote, version, range).await;
            }
            ensure!(range.is_none(), "--offset and --length print to stdout; pass `-` as LOCAL");
            transfer::get_tree(context, namespace, &remote, &local, version).await
        }
        FileCommand::Mv { source, destination } => {
            transfer::rename_tree(context, namespace, &source, destination).await
        }
        FileCommand::Ls { remote, depth, version } => {
            listing::list_tree(context, namespace, &remote, depth, version).await
        }
        FileCommand::History { remote } => listing::list_history(context, namespace, &remote).await,
        FileCommand::Rm { remote, keep_history, .. } => {
            transfer::remove_tree(context, namespace, &remote, keep_history).await
        }
        FileCommand::Gc { remote, keep, unfinished, .. } => {
            transfer::collect_garbage(context, namespace, remote, keep, unfinished).await
        }
        FileCommand::Serve(ServeCommand::Webdav(options)) => webdav::serve_webdav(context, namespace, options).await,
        FileCommand::Sync { directory, remote, watch: false } => {
            sync::sync_once(context, namespace, &directory, &remote).await
        }
        FileCommand::Sync { directory, remote, watch: true } => {
            sync::sync_continuously(context, namespace, &directory, &remote).await
        }
    }
}

pub async fn open_vault(session: &Session) -> Result<Vault> {
    let options = build_vault_options(&session.profile, &session.network, session.bucket.id())?;
    Vault::open(session.bucket.clone(), &session.keys, &session.access, options).await.map_err(convert_error)
}

/// Like [`open_vault`], but its reads succeed although an import has replaced the bucket.
pub async fn open_replaced_vault(session: &Session) -> Result<Vault> {
    let options = build_vault_options(&session.profile, &session.network, session.bucket.id())?;
    let options = VaultOptions { allows_replaced_bucket: true, ..options };
    Vault::open(session.bucket.clone(), &session.keys, &session.access, options).await.map_err(convert_error)
}

pub async fn open_namespace(session: &Session) -> Result<Namespace> {
    Ok(Namespace::new(open_vault(session).await?, session.bucket.client().clone(), session.keys.clone()))
}

pub fn build_vault_options(profile: &Profile, network: &NetworkId, bucket: BucketId) -> Result<VaultOptions> {
    let state_directory = profile.create_state_directory(network)?;
    Ok(VaultOptions {
        allows_replaced_bucket: profile.is_pinned(network),
        state_directory: Some(state_directory.with_file_name("files").join(bucket.to_string())),
        excluded_directory: Some(profile.directory().into()),
        file_keys: profile.load_file_keys(network)?,
        tree_state_directory: Some(profile.directory().join("trees")),
        store: None,
    })
}

pub async fn open_archived_vault(context: &Context, session: ArchiveSession) -> Result<Vault> {
    let ArchiveSession { archive, access, keys } = session;
    let file_keys = context.get_profile()?.load_file_keys(&archive.summary().network)?;
    let options = VaultOptions { file_keys, ..VaultOptions::default() };
    Vault::open(archive, &keys, &access, options).await.map_err(convert_error)
}

/// Exposes an SDK error, which selects the exit code and the hint.
pub fn convert_error(error: FileError) -> anyhow::Error {
    match error {
        FileError::Client(error) => error.into(),
        FileError::Store(error) => bucketlog_client::Error::from(error).into(),
        FileError::Cipher(error) => error.into(),
        FileError::ConcurrentCollection
        | FileError::ChangingFolder { .. }
        | FileError::Attached { .. }
        | FileError::ShareReplaced { .. } => {
            bucketlog_client::Error::Unavailable(UnavailableCause::Application(Source::new(error))).into()
        }
        error => error.into(),
    }
}

/// Runs `operation` with a progress bar, which appears once it has bytes to transfer.
async fn show_progress<T>(
    namespace: &Namespace,
    action: &'static str,
    operation: impl Future<Output = Result<T, FileError>>,
) -> Result<T> {
    let start = namespace.get_progress();
    let update_bar = async {
        let mut bar = None;
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            let progress = namespace.get_progress();
            if progress.total_bytes > start.total_bytes {
                let bar = bar.get_or_insert_with(|| create_byte_bar(action, None));
                bar.set_length(progress.total_bytes - start.total_bytes);
                bar.set_position(progress.completed_bytes - start.completed_bytes);
            }
        }
    };
    tokio::select! {
        result = operation => result.map_err(convert_error),
        never = update_bar => never,
    }
}

/// Returns a path on one line, with bytes that are not UTF-8 as `\xNN`.
fn format_path(path: &VaultPath) -> String {
    let format_chunk = |chunk: std::str::Utf8Chunk<'_>| {
        format!("{}{}", chunk.valid().replace('\n', "\\n").replace('\t', "\\t"), chunk.invalid().escape_ascii())
    };
    if path.is_root() { "/".to_owned() } else { path.as_bytes().utf8_chunks().map(format_chunk).collect() }
}

fn describe_conflicts(conflicts: &[Conflict]) -> (Value, String) {
    let to_json = |conflict: &Conflict| json!({ "path": conflict.path.to_string(), "copy": conflict.copy.to_string() });
    let to_line = |conflict: &Conflict| {
        format!(
            "\nConflict: another version of {} is kept as {}",
            format_path(&conflict.path),
            format_path(&conflict.copy)
        )
    };
    (conflicts.iter().map(to_json).collect(), conflicts.iter().map(to_line).collect())
}

/// Prints a warning for each file in `.bucketlog-kept`, and returns them as JSON.
fn report_kept(kept: &[LocalCopy]) -> Value {
    let report = |LocalCopy { path, copy }: &LocalCopy| {
        print_diagnostic(&format!(
            "warning: the bucket cannot restore the local version of {path:?}; it is kept as {copy:?}"
        ));
        json!({ "path": path.to_string_lossy(), "copy": copy.to_string_lossy() })
    };
    kept.iter().map(report).collect()
}

/// Prints a warning for each path, and returns them as JSON.
fn report_skipped(skipped: &[Skipped]) -> Value {
    let report = |Skipped { path, reason }: &Skipped| {
        print_diagnostic(&format!("warning: skipped {path:?}: {reason}"));
        json!({ "path": path.to_string_lossy(), "reason": reason.to_string() })
    };
    skipped.iter().map(report).collect()
}

/// Fails if a path was not transferred. `error` is the transfer's first, and selects the exit code and the hint.
fn check_skipped(skipped: &[Skipped], error: Option<FileError>) -> Result<()> {
    let failure_count = skipped.iter().filter(|skipped| skipped.reason.is_failure()).count();
    let message = format!("{} failed", format_count(failure_count, "path"));
    if let Some(error) = error {
        return Err(convert_error(error).context(message));
    }
    ensure!(failure_count == 0, "{message}; fix the causes above and repeat the command");
    Ok(())
}
