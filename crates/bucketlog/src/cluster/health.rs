//! Observes a starting node through its HTTP address and its log.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{Node, Process};
use crate::files::read_bounded;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const LOG_TAIL_BYTES: usize = 4096;
const MAX_RESPONSE_BYTES: u64 = 4096;
const LOG_TAIL_LINES: usize = 5;

/// A node's answer to `GET /health`, in order of progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Unreachable,
    NotReady,
    /// The provider serves, but some of its buckets are stuck.
    Degraded,
    Ready,
    /// The ledger has removed the node, so there is nothing to wait for.
    Retired,
}

impl Node {
    pub async fn check_health(&self) -> Health {
        self.to_process().check_health().await
    }

    /// Returns true if this ledger node waits because every node's data directory is a copy.
    pub async fn has_only_copied_disks(&self) -> bool {
        self.to_process().fetch_health_page().await.is_some_and(|page| page.contains(bucketlog_ledger::COPIED_DISKS))
    }
}

impl Process {
    pub async fn check_health(&self) -> Health {
        match self.fetch_health_page().await {
            Some(response) if response.is_empty() => Health::Unreachable,
            Some(response) if response.starts_with("HTTP/1.0 200") => Health::Ready,
            Some(response) if response.contains("\ndegraded: ") => Health::Degraded,
            Some(response) if response.contains(bucketlog_ledger::RETIREMENT) => Health::Retired,
            Some(_) => Health::NotReady,
            None => Health::Unreachable,
        }
    }

    async fn fetch_health_page(&self) -> Option<String> {
        let request = async {
            let mut stream = TcpStream::connect(self.http_address).await?;
            stream.write_all(b"GET /health HTTP/1.0\r\n\r\n").await?;
            let mut response = String::new();
            stream.take(MAX_RESPONSE_BYTES).read_to_string(&mut response).await?;
            io::Result::Ok(response)
        };
        tokio::time::timeout(REQUEST_TIMEOUT, request).await.ok()?.ok()
    }

    /// Returns the log's path and last lines, for an error message.
    pub(super) fn describe_log(&self) -> String {
        let read_tail = || {
            let mut file = File::open(self.log_file())?;
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES as u64)))?;
            read_bounded(file, LOG_TAIL_BYTES)
        };
        let tail = String::from_utf8_lossy(&read_tail().unwrap_or_default()).into_owned();
        let lines: Vec<&str> = tail.lines().collect();
        let last_lines = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n  ");
        format!("{} ends with:\n  {last_lines}", self.log_file().display())
    }
}
