//! `provider disks` and `provider drain-disk`, which run on the provider's machine.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use bucketlog::node::NodeSetup;
use bucketlog_provider::ProviderConfig;
use bucketlog_store::platform::NativePlatform;
use bucketlog_store::{DiskState, DiskStatus, set_draining};
use bytesize::ByteSize;
use clap::Subcommand;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::context::Context;
use crate::output::format_table;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: u64 = 1 << 20;

#[derive(Subcommand)]
pub enum DiskCommand {
    /// Show the state and use of each disk of the provider that runs on this machine
    Disks {
        #[arg(long, value_name = "FILE", default_value = "provider.toml")]
        config: PathBuf,
    },
    /// Move all data off one of extra_data_directories, while the provider serves
    DrainDisk {
        directory: PathBuf,
        /// Let the directory take blobs again
        #[arg(long)]
        cancel: bool,
        #[arg(long, value_name = "FILE", default_value = "provider.toml")]
        config: PathBuf,
    },
}

pub async fn run_disk_command(context: &Context, command: DiskCommand) -> Result<()> {
    let load_config = |path: &Path| NodeSetup::<ProviderConfig>::load(path).map(|setup| setup.config);
    match command {
        DiskCommand::Disks { config } => print_disks(context, &fetch_disks(&load_config(&config)?).await?),
        DiskCommand::DrainDisk { directory, cancel, config } => {
            drain_disk(context, &load_config(&config)?, &directory, !cancel)
        }
    }
}

async fn fetch_disks(config: &ProviderConfig) -> Result<Vec<DiskStatus>> {
    let request = async {
        let (mut stream, mut response) = (TcpStream::connect(config.http_address).await?, String::new());
        stream.write_all(b"GET /disks HTTP/1.0\r\n\r\n").await?;
        stream.take(MAX_RESPONSE_BYTES).read_to_string(&mut response).await?;
        let (head, body) = response.split_once("\r\n\r\n").unwrap_or((&response, ""));
        ensure!(head.starts_with("HTTP/1.0 200"), "it answers {:?}", head.lines().next().unwrap_or_default());
        Ok(serde_json::from_str(body)?)
    };
    let result = tokio::time::timeout(REQUEST_TIMEOUT, request).await.map_err(anyhow::Error::from).flatten();
    result.with_context(|| {
        format!("the provider at http_address {} is not serving; start it, or see its log", config.http_address)
    })
}

fn print_disks(context: &Context, disks: &[DiskStatus]) -> Result<()> {
    let format_row = |disk: &DiskStatus| {
        let state = json!(disk.state).as_str().unwrap_or_default().to_owned();
        let [free, journal, bulk, live, missing] =
            [disk.available_bytes, disk.journal_bytes, disk.bulk_bytes, disk.live_bytes, disk.missing_bytes]
                .map(|byte_count| ByteSize(byte_count).to_string());
        let directory =
            if disk.state == DiskState::Removed { "-".into() } else { disk.directory.display().to_string() };
        [directory, state, free, journal, bulk, live, missing, disk.error_count.to_string()]
    };
    let header = ["DIRECTORY", "STATE", "FREE", "JOURNAL", "BULK", "LIVE", "MISSING", "ERRORS"];
    let mut text = format_table(header, disks.iter().map(format_row));
    let has_target = disks.iter().skip(1).any(|disk| disk.state == DiskState::Healthy);
    for disk in disks {
        let [pending_bytes, unknown_bytes] = [disk.pending_bytes, disk.unknown_bytes].map(ByteSize);
        let notes = [
            disk.error.clone(),
            (disk.pending_bytes > 0).then(|| format!("{pending_bytes} are being moved to the extra directories")),
            (disk.unknown_bytes > 0)
                .then(|| format!("{unknown_bytes} in bulk/ are damaged or of another data_directory; the latter are deleted after the recovery")),
            (disk.state == DiskState::Draining && !has_target)
                .then(|| "it needs another extra directory with free space".into()),
        ];
        text.extend(notes.into_iter().flatten().map(|note| format!("\n{}: {note}", disk.directory.display())));
    }
    context.print_result(json!({ "disks": serde_json::to_value(disks)? }), &text)
}

fn drain_disk(context: &Context, config: &ProviderConfig, directory: &Path, is_draining: bool) -> Result<()> {
    let path = directory.canonicalize().with_context(|| format!("cannot open {}", directory.display()))?;
    // Another of the directories may be on a disk that hangs, so paths are compared as written first.
    let extra_directories = &config.extra_data_directories;
    let is_configured = extra_directories.iter().any(|other| [directory, &path].contains(&other.as_path()))
        || extra_directories.iter().any(|other| other.canonicalize().is_ok_and(|other| other == path));
    ensure!(is_configured, "{} is not one of extra_data_directories, which are {extra_directories:?}", path.display());
    ensure!(
        !is_draining || extra_directories.len() > 1,
        "{} is the only one of extra_data_directories; first add a directory for its data",
        path.display()
    );
    set_draining(&NativePlatform, &path, is_draining).with_context(|| format!("cannot change {}", path.display()))?;
    let text = match is_draining {
        true => {
            "The directory is being drained. Once `bucketlog provider disks` shows it as drained, remove it from \
                 extra_data_directories and restart the provider."
        }
        false => "The directory takes blobs again.",
    };
    context.print_result(json!({ "directory": path.display().to_string(), "is_draining": is_draining }), text)
}
