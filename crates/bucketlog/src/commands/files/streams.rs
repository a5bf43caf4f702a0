//! `put` from stdin and `get` to stdout, in bounded memory.

use std::io::{self, IsTerminal};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use bucketlog_vault::files::{FileError, FileVersion, Namespace, VaultPath};
use futures::TryStreamExt;
use indicatif::HumanBytes;
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio_util::io::{InspectWriter, ReaderStream};

use super::{convert_error, describe_conflicts, format_path, show_progress};
use crate::context::Context;
use crate::output::write_data;

/// The most bytes of a file that `get` shows on a terminal.
const MAX_TERMINAL_BYTES: u64 = 16 << 20;
const STDIN_BUFFER_BYTES: usize = 1 << 20;

/// A command runs again after an import has replaced the bucket, and would then store only the rest of stdin.
static HAS_READ_STDIN: AtomicBool = AtomicBool::new(false);

/// Replaces the version of `remote` that is current at the start.
pub async fn put_stdin(context: &Context, namespace: &Namespace, remote: &VaultPath) -> Result<()> {
    namespace.refresh_path(remote).await.map_err(convert_error)?;
    ensure!(
        !HAS_READ_STDIN.swap(true, Ordering::Relaxed),
        "an import interrupted the upload of stdin, which cannot be read again; repeat the command"
    );
    let (base, mut byte_count) = (namespace.get_item(remote).as_ref().map(FileVersion::from), 0);
    let pieces = ReaderStream::with_capacity(tokio::io::stdin(), STDIN_BUFFER_BYTES)
        .inspect_ok(|piece| byte_count += piece.len() as u64)
        .map_err(|source| FileError::Io { path: "stdin".into(), source });
    let report = namespace.write_dated_stream(remote, pieces, None, base, None).await.map_err(convert_error)?;
    let (version, (conflicts, conflict_text)) = (report.version.number, describe_conflicts(&report.conflicts));
    let json = json!({
        "path": remote.to_string(),
        "version": version,
        "file_count": 1,
        "byte_count": byte_count,
        "conflicts": conflicts,
    });
    let text = format!("Saved {} as version {version}: {}.", format_path(remote), HumanBytes(byte_count));
    context.print_result(json, &(text + &conflict_text))
}

pub async fn print_file(
    context: &Context,
    namespace: &Namespace,
    remote: &VaultPath,
    version: Option<u64>,
    range: Option<Range<u64>>,
) -> Result<()> {
    if io::stdout().is_terminal() {
        let range = range.unwrap_or(0..u64::MAX);
        let file = namespace.read_range(remote, version, range.clone()).await.map_err(convert_error)?;
        let size = range.end.min(file.byte_count).saturating_sub(range.start);
        ensure!(size <= MAX_TERMINAL_BYTES, "{remote} has {size} bytes; redirect stdout, or name a local file");
        return write_data(&file.chunks.try_concat().await.map_err(convert_error)?);
    }
    let mut stdout = InspectWriter::new(tokio::io::stdout(), |_| *context.streams_to_stdout.get_or_init(|| ()));
    let copy_contents = async {
        if range.is_none() && namespace.find_attachment(remote).is_none() {
            match namespace.vault().stream_file(remote, version, &mut stdout).await {
                Err(FileError::NotFound { .. }) if namespace.find_attachment(remote).is_some() => {}
                result => return result,
            }
        }
        let range = range.unwrap_or(0..u64::MAX);
        let to_error = |source| FileError::Io { path: "stdout".into(), source };
        let mut chunks = namespace.read_range(remote, version, range).await?.chunks;
        while let Some(chunk) = chunks.try_next().await? {
            stdout.write_all(&chunk).await.map_err(to_error)?;
        }
        stdout.flush().await.map_err(to_error)
    };
    match show_progress(namespace, "Restoring", copy_contents).await {
        Err(error) if error.downcast_ref().is_some_and(is_broken_pipe) => Ok(()),
        result => result,
    }
}

fn is_broken_pipe(error: &FileError) -> bool {
    matches!(error, FileError::Io { source, .. } if source.kind() == io::ErrorKind::BrokenPipe)
}
