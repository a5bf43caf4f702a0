//! The read-only logs: an export archive, and the entries that an import copies.

use std::ops::Range;

use bucketlog_client::{Archive, DamagedEntry, Error, ImportSource, InputError};
use bucketlog_proof::fresh::hash_policy;
use bucketlog_proof::{NetworkId, Policy};
use bytes::Bytes;
use futures::future::{self, BoxFuture, FutureExt};
use futures::stream::{BoxStream, StreamExt, TryStreamExt};

use super::log::{convert_entries, convert_entry};
use super::{EntryLog, LogHead, StoredEntry};

impl EntryLog for Archive {
    fn is_archive(&self) -> bool {
        true
    }

    fn get_network_id(&self) -> Option<NetworkId> {
        Some(self.summary().network)
    }

    fn fetch_size(&self) -> BoxFuture<'_, Result<u64, Error>> {
        future::ok(self.checkpoint().size).boxed()
    }

    fn fetch_head(&self) -> BoxFuture<'_, Result<LogHead, Error>> {
        async {
            let policy_hash = self.read_policy().await.map(|(policy, version)| hash_policy(&policy, version));
            Ok(LogHead { size: self.checkpoint().size, policy_hash, successor_index: None })
        }
        .boxed()
    }

    fn fetch_policy(&self) -> BoxFuture<'_, Result<Option<Policy>, Error>> {
        self.read_policy().map(|policy| Ok(policy.map(|(policy, _)| policy))).boxed()
    }

    fn read_entries(&self, range: Range<u64>) -> BoxStream<'static, Result<StoredEntry, Error>> {
        convert_entries(self.read_range(range), self.summary().owner)
    }

    #[expect(clippy::result_large_err, reason = "a damaged entry is a value of the stream")]
    fn scan_entries(&self, range: Range<u64>) -> BoxStream<'static, Result<Result<StoredEntry, DamagedEntry>, Error>> {
        let owner = self.summary().owner;
        self.scan_range(range).map_ok(move |result| result.map(|entry| convert_entry(entry, owner))).boxed()
    }

    fn skip_damaged_metadata(&self, entry: DamagedEntry) -> Result<(), Error> {
        self.skip_entry(entry)
    }

    fn wait_for_entry(&self, _sequence: u64) -> BoxFuture<'_, Result<(), Error>> {
        refuse_change()
    }

    fn append_blob(&self, _blob: Bytes) -> BoxFuture<'_, Result<u64, Error>> {
        refuse_change()
    }

    fn delete_entries(&self, _ranges: Vec<Range<u64>>) -> BoxFuture<'_, Result<(), Error>> {
        refuse_change()
    }
}

impl EntryLog for ImportSource {
    fn is_archive(&self) -> bool {
        true
    }

    fn get_network_id(&self) -> Option<NetworkId> {
        self.get_archive().get_network_id()
    }

    fn fetch_size(&self) -> BoxFuture<'_, Result<u64, Error>> {
        self.get_extension().map_or_else(|| self.get_archive().fetch_size(), EntryLog::fetch_size)
    }

    fn read_entries(&self, range: Range<u64>) -> BoxStream<'static, Result<StoredEntry, Error>> {
        convert_entries(self.read_range(range), self.get_archive().summary().owner)
    }

    fn wait_for_entry(&self, _sequence: u64) -> BoxFuture<'_, Result<(), Error>> {
        refuse_change()
    }

    fn append_blob(&self, _blob: Bytes) -> BoxFuture<'_, Result<u64, Error>> {
        refuse_change()
    }

    fn delete_entries(&self, _ranges: Vec<Range<u64>>) -> BoxFuture<'_, Result<(), Error>> {
        refuse_change()
    }
}

fn refuse_change<T: Send + 'static>() -> BoxFuture<'static, Result<T, Error>> {
    future::err(InputError::ReadOnlyArchive.into()).boxed()
}
