//! Appends entries. Ciphertext is sent only under a key that a request of the last 2 s has shown to be current.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use bucketlog_client::{Error, POLICY_LEASE, Refusal, Source, UnavailableCause};
use bucketlog_proof::{Digest, EntryKind, Policy, encode};
use bucketlog_runtime::time::{Instant, SystemTime, sleep};
use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::BoxFuture;
use rangemap::RangeSet;
use tokio::sync::watch;

use super::catalog::RecordOutcome;
use super::envelope::{BodyKind, Link, MAX_RECORD_BYTES, PACK_BYTES, compress_bytes};
use super::error::{FileError, Result};
use super::record::{Operation, Record};
use super::replica::Replica;
use super::vault::Shared;
use super::{Author, LogHead, StoredEntry, Timestamp, Vault, pack_cipher};

/// An append that has waited this long checks for a successor of the bucket, and repeats that at this interval.
const APPEND_CHECK_INTERVAL: Duration = Duration::from_secs(3);

/// The start of a request after which the replica had every policy entry that was saved before.
#[derive(Clone, Copy)]
pub(super) struct KeyConfirmation {
    /// The monotonic clock stops while the device is suspended, and the other one can be set, so both must agree.
    request_time: (Instant, SystemTime),
    pub policy_hash: Option<Digest>,
}

impl KeyConfirmation {
    pub fn start() -> Self {
        Self { request_time: (Instant::now(), SystemTime::now()), policy_hash: None }
    }

    fn get_age(&self) -> Duration {
        self.request_time.0.elapsed().max(self.request_time.1.elapsed().unwrap_or(Duration::MAX))
    }
}

/// The entries that this handle appended and has not replayed, so that replay downloads none of them.
#[derive(Default)]
pub(super) struct OwnEntries {
    pub metadata: BTreeMap<u64, StoredEntry>,
    pub data: RangeSet<u64>,
}

impl OwnEntries {
    pub fn remove_below(&mut self, log_size: u64) {
        self.metadata = self.metadata.split_off(&log_size);
        self.data = self.data.iter().filter(|run| run.end > log_size).cloned().collect();
    }
}

impl Vault {
    /// Confirms the file key in advance, so that a write in the next second takes one round trip.
    ///
    /// Call it on every keystroke. It sends a request only if the last confirmation is over a second old.
    pub async fn prepare_write(&self) -> Result<()> {
        self.0.key_lock.run_request(|| !self.0.is_recent(POLICY_LEASE / 2), self.refresh().map_ok(drop)).await
    }

    /// Calls [`Self::refresh`] unless a write may use the key as it is.
    pub(super) async fn refresh_if_stale(&self) -> Result<()> {
        if self.0.is_recent(POLICY_LEASE) { Ok(()) } else { self.prepare_write().await }
    }

    /// Lets newly granted keys decrypt the files. Call it after a grant; otherwise the next write does it.
    ///
    /// It appends no key while the log has none but the first, which an invitation carries. It also
    /// stores a snapshot if one is due, because the new device does not rely on those of other granted keys.
    pub async fn share_file_key(&self) -> Result<()> {
        self.refresh().await?;
        // A deletion may have removed the only metadata entry with the owner key.
        if self.0.encrypt_with(|state, _| state.keyring.has_rotated() || state.last_deletion.is_some()) {
            self.confirm_key().await?;
        }
        self.store_snapshot_if_due().await;
        Ok(())
    }

    /// Returns the file keys, sealed to the policy's members, for their [`super::VaultOptions::file_keys`]. It replaces
    /// [`Self::share_file_key`] while the bucket is full or unpaid.
    pub async fn seal_file_keys(&self) -> Result<Bytes> {
        self.refresh().await?;
        Ok(self.0.state.read().keyring.encrypt_full_share(Link::default())?)
    }

    /// Returns once exactly the current policy's members hold the file key, after replacing it if necessary.
    pub(super) async fn confirm_key(&self) -> Result<()> {
        self.confirm_policy().await?;
        if self.0.encrypt_with(|state, _| state.keyring.is_shared() && !state.keyring.is_unlisted_device()) {
            return Ok(());
        }
        let _guard = self.0.key_lock.lock().await;
        loop {
            if self.0.state.read().keyring.is_unlisted_device() {
                Box::pin(self.list_own_device()).await?;
            }
            let Some(blob) = self.0.encrypt_with(|state, link| state.keyring.encrypt_share(link))? else {
                return Ok(());
            };
            self.append_blob(blob, true).await?;
        }
    }

    /// Makes the policy list this device, which could otherwise not unseal its own key entry.
    async fn list_own_device(&self) -> Result<()> {
        self.0.log.add_own_device().await?;
        self.refresh().await?;
        if self.0.state.read().keyring.is_unlisted_device() { Err(FileError::DeviceRevoked) } else { Ok(()) }
    }

    async fn confirm_policy(&self) -> Result<()> {
        if self.0.is_key_confirmed(POLICY_LEASE) {
            return Ok(());
        }
        // After a slow reply it asks once more. If that is slow too, the link allows no more recent confirmation.
        for _ in 0..2 {
            let request = async {
                let confirmation = KeyConfirmation::start();
                self.confirm_head(confirmation, self.fetch_current_head().await?).await
            };
            self.0.key_lock.run_request(|| !self.0.is_key_confirmed(POLICY_LEASE), request).await?;
        }
        Ok(())
    }

    /// Replays the log up to `head`, unless that has the same policy as the last confirmation.
    pub(super) async fn confirm_head(&self, confirmation: KeyConfirmation, head: LogHead) -> Result<()> {
        self.check_successor(head.successor_index)?;
        self.0.record_head(&head);
        let known_hash = self.0.key_confirmation.lock().and_then(|confirmation| confirmation.policy_hash);
        if head.policy_hash.is_none() || head.policy_hash != known_hash {
            self.replay_log(head.size).await?;
        }
        self.record_confirmation(KeyConfirmation { policy_hash: head.policy_hash, ..confirmation })
    }

    /// Fails if an import has replaced the bucket.
    pub(super) fn record_confirmation(&self, mut confirmation: KeyConfirmation) -> Result<()> {
        let bucket = self.0.log.get_bucket_id();
        let successor_index = bucket.and_then(|bucket| self.0.state.read().policy().get_successor_index(&bucket));
        self.check_successor(successor_index)?;
        let mut latest = self.0.key_confirmation.lock();
        confirmation.policy_hash = confirmation.policy_hash.or(latest.and_then(|latest| latest.policy_hash));
        if latest.is_none_or(|latest| latest.request_time.0 <= confirmation.request_time.0) {
            *latest = Some(confirmation);
        }
        Ok(())
    }

    /// Fails if there is a `successor_index`, unless the options allow a replaced bucket.
    pub(super) fn check_successor(&self, successor_index: Option<u32>) -> Result<()> {
        let Some(bucket_index) = successor_index.filter(|_| !self.0.options.allows_replaced_bucket) else {
            return Ok(());
        };
        *self.0.key_confirmation.lock() = None;
        // The ledger's fence adds no entry to the log, so nothing else ends a wait for a change.
        *self.0.successor_check_time.lock() = Instant::now();
        self.0.replacement_notices.send_replace(());
        Err(FileError::BucketReplaced { bucket_index })
    }

    /// Returns a fresh head after [`Self::check_successor`].
    pub(super) async fn fetch_current_head(&self) -> Result<LogHead> {
        let result = self.0.log.fetch_head().await.map_err(FileError::from);
        self.check_successor(match &result {
            Ok(head) => head.successor_index,
            Err(FileError::BucketReplaced { bucket_index }) => Some(*bucket_index),
            Err(_) => None,
        })?;
        result
    }

    /// Returns once the bucket has a successor, but not within [`APPEND_CHECK_INTERVAL`]. Concurrent calls share requests.
    async fn wait_for_replacement(&self) {
        let mut notices = self.0.replacement_notices.subscribe();
        sleep(APPEND_CHECK_INTERVAL).await;
        let poll_head = async {
            loop {
                let is_due = {
                    let (mut check_time, now) = (self.0.append_check_time.lock(), Instant::now());
                    (*check_time <= now).then(|| *check_time = now + APPEND_CHECK_INTERVAL).is_some()
                };
                if is_due {
                    self.fetch_current_head().await.ok();
                }
                sleep(APPEND_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            _ = notices.changed() => {}
            () = poll_head => {}
        }
    }

    /// Appends and replays a record, and returns its sequence number and its outcome.
    pub(super) async fn append_record(&self, operations: Vec<Operation>) -> Result<(u64, RecordOutcome)> {
        let (sequence, outcome) = self.append_record_at(operations, None).await?;
        // If the outcome is missing, another device has collected the parts, or its snapshot has replaced the record.
        Ok((sequence, outcome.ok_or(FileError::ConcurrentCollection)?))
    }

    /// Like [`Self::append_record`]. With a `log_size`, the record has no effect and no outcome if any other entry has
    /// followed that. The caller must have [confirmed the key](Self::confirm_key) before it read `log_size`.
    pub(super) async fn append_record_at(
        &self,
        operations: Vec<Operation>,
        log_size: Option<u64>,
    ) -> Result<(u64, Option<RecordOutcome>)> {
        self.append_dated_record(operations, log_size, None).await
    }

    /// Like [`Self::append_record_at`]. The record's default `time` is now.
    pub(super) async fn append_dated_record(
        &self,
        operations: Vec<Operation>,
        log_size: Option<u64>,
        time: Option<Timestamp>,
    ) -> Result<(u64, Option<RecordOutcome>)> {
        // With a `log_size`, the caller may hold the lock.
        let _guard = if log_size.is_none() { Some(self.0.append_lock.read().await) } else { None };
        let mut record = Record { device: self.0.device, time: time.unwrap_or_else(Timestamp::now), operations };
        let edit = record.find_commit_id().map(|commit| commit.edit);
        // A repeat of a removal would apply to files that were stored since.
        let is_repeatable = !record.operations.iter().any(|item| matches!(item, Operation::RemoveTree { .. }));
        let compress_record = move |shared: &Shared| {
            record.sign_if_privileged(&shared.signing_key);
            let bytes = encode(&record);
            if bytes.len() > MAX_RECORD_BYTES {
                return Err(FileError::InvalidInput(format!(
                    "the change has {} bytes of metadata, over the limit of {MAX_RECORD_BYTES}; store fewer files at once",
                    bytes.len()
                )));
            }
            Ok(compress_bytes(&bytes))
        };
        let frame = self.run_blocking(compress_record).await?;
        let mut pieces = frame.chunks(PACK_BYTES);
        let last_piece = pieces.next_back().expect("a compression frame is not empty");
        let mut parts = Vec::new();
        for piece in pieces {
            parts.push(self.append_entry(BodyKind::Part, piece).await?);
        }
        let last_sequence = log_size.map(|log_size| log_size + parts.len() as u64);
        let blob = self.encrypt_entry(BodyKind::create_record(parts, last_sequence), last_piece).await?;
        let report_receipt = || edit.into_iter().for_each(|edit| self.0.acknowledge_edit(edit));
        let sequence = self.append_observed_blob(blob, true, is_repeatable, &report_receipt).await?;
        Ok((sequence, self.0.outcomes.lock().remove(&sequence)))
    }

    /// Returns the sequence number once the entry is saved and, if it is metadata, replayed.
    pub(super) async fn append_entry(&self, body_kind: BodyKind, body: &[u8]) -> Result<u64> {
        let is_metadata = body_kind.is_metadata();
        self.append_blob(self.encrypt_entry(body_kind, body).await?, is_metadata).await
    }

    /// A pack can wait for minutes behind others on a slow link. If `policy` changes meanwhile, the pack is withdrawn
    /// and encrypted again. With `is_cached`, the saved pack is added to the cache.
    pub(super) async fn append_pack(
        &self,
        body: &[u8],
        mut policy: watch::Receiver<Policy>,
        is_cached: bool,
    ) -> Result<u64> {
        let _guard = self.0.append_lock.read().await;
        loop {
            policy.mark_unchanged();
            let blob = self.encrypt_entry(BodyKind::Pack, body).await?;
            let cached_blob = is_cached.then(|| blob.clone());
            let sequence = tokio::select! {
                biased;
                result = self.append_blob(blob, false) => result?,
                Ok(()) = policy.changed() => continue,
            };
            if let Some(blob) = cached_blob {
                self.cache_entry(self.0.to_own_entry(sequence, blob)).await;
            }
            return Ok(sequence);
        }
    }

    /// Keeps `policy` current. A failed request is left to the appends to report.
    pub(super) async fn watch_policy(&self, policy: watch::Sender<Policy>) -> Infallible {
        loop {
            sleep(POLICY_LEASE).await;
            self.confirm_policy().await.ok();
            let current = self.0.state.read().policy().clone();
            if current != *policy.borrow() {
                policy.send_replace(current);
            }
        }
    }

    /// Appends an entry that is not metadata, and keeps it in the cache.
    pub(super) async fn append_cached_entry(&self, body_kind: BodyKind, body: &[u8]) -> Result<u64> {
        let blob = self.encrypt_entry(body_kind, body).await?;
        let sequence = self.append_blob(blob.clone(), false).await?;
        self.0.cache.store_entries(&[self.0.to_own_entry(sequence, blob)]).await;
        Ok(sequence)
    }

    pub(super) async fn encrypt_entry(&self, body_kind: BodyKind, body: &[u8]) -> Result<Bytes> {
        loop {
            self.confirm_key().await?;
            let (keyring, link) = self.0.encrypt_with(|state, link| (state.keyring.clone(), link));
            if let Some((mut entry, key)) = keyring.start_entry(link, body_kind.clone(), body.len()) {
                match body_kind {
                    BodyKind::Pack => pack_cipher::append_blob(&key, body, &mut entry).await,
                    _ => key.append_blob(body, &mut entry),
                }
                return Ok(entry.into());
            }
        }
    }

    pub(super) async fn append_blob(&self, blob: Bytes, is_metadata: bool) -> Result<u64> {
        self.append_observed_blob(blob, is_metadata, true, &|| {}).await
    }

    /// Unless `is_repeatable`, an outage or an import after which `blob` may be saved is an unconfirmed change.
    async fn append_observed_blob(
        &self,
        blob: Bytes,
        is_metadata: bool,
        is_repeatable: bool,
        report_receipt: &(dyn Fn() + Sync),
    ) -> Result<u64> {
        let confirmation = KeyConfirmation::start();
        let log = &self.0.log;
        let append = match is_metadata {
            _ if std::sync::Arc::strong_count(&self.0.deletion_token) > 1 => {
                log.append_for_deletion(blob.clone(), is_metadata)
            }
            true => log.append_metadata(blob.clone(), report_receipt),
            false => log.append_cancellable(blob.clone()),
        };
        let mark_error = |error: FileError| if is_repeatable { error } else { error.mark_unavailable_as_unconfirmed() };
        let sequence = self.detect_replacement(append).await.map_err(mark_error)?;
        if is_metadata {
            let entry = self.0.to_own_entry(sequence, blob);
            self.0.own_entries.lock().metadata.insert(sequence, entry.clone());
            self.0.cache.store_entries(&[entry]).await;
            // Every entry that was saved before the request precedes this one.
            let result = self.replay_log(sequence + 1).await.and_then(|_| self.record_confirmation(confirmation));
            result.map_err(|error| if is_repeatable { error } else { error.mark_failure_after_save() })?;
        } else {
            self.0.own_entries.lock().data.insert(sequence..sequence + 1);
        }
        Ok(sequence)
    }

    pub(super) async fn delete_entries(&self, ranges: Vec<Range<u64>>) -> Result<()> {
        self.detect_replacement(self.0.log.delete_entries(ranges)).await
    }

    /// Returns the result of `append`, or [`FileError::BucketReplaced`] if an import's fence has caused its refusal.
    ///
    /// Primaries neither confirm nor refuse an entry that they have accepted before the ledger's fence. Once the bucket has
    /// a successor, such an append fails as it would at its timeout.
    pub(super) async fn detect_replacement<T>(&self, append: BoxFuture<'_, Result<T, Error>>) -> Result<T> {
        let result = tokio::select! {
            biased;
            result = append => result,
            () = Box::pin(self.wait_for_replacement()) => {
                let cause = Source::new("an import has replaced the bucket before the write was confirmed");
                Err(UnavailableCause::Application(cause).into())
            }
        };
        if let Err(
            Error::Refused { refusal, .. }
            | Error::Unavailable(bucketlog_client::UnavailableCause::UnconfirmedRefusal { refusal, .. }),
        ) = &result
            && matches!(refusal, Refusal::Unauthorized | Refusal::Fenced)
            && let Err(error @ FileError::BucketReplaced { .. }) = self.refresh().await
        {
            return Err(error);
        }
        Ok(result?)
    }
}

impl Shared {
    pub(super) fn record_head(&self, head: &LogHead) {
        if head.has_initial_policy() {
            self.unshared_size.fetch_max(head.size, std::sync::atomic::Ordering::Relaxed);
        }
    }

    fn to_own_entry(&self, sequence: u64, blob: Bytes) -> StoredEntry {
        let key = self.signing_key.public_key();
        let author = if self.initial_keyring.is_owner(&key) { Author::Owner } else { Author::Granted(key) };
        StoredEntry { sequence, kind: EntryKind::Blob, blob, author }
    }

    /// Returns false also if the log's handle has seen a later entry, such as its own revocation.
    fn is_recent(&self, max_age: Duration) -> bool {
        self.is_key_confirmed(max_age) && self.encrypt_with(|_, link| link.range.end) >= self.log.get_known_size()
    }

    fn is_key_confirmed(&self, max_age: Duration) -> bool {
        self.key_confirmation.lock().is_some_and(|confirmation| confirmation.get_age() <= max_age)
    }

    /// Calls `encrypt` with the state, and with the link of the next entry.
    pub fn encrypt_with<T>(&self, encrypt: impl FnOnce(&Replica, Link) -> T) -> T {
        let state = self.state.read();
        let mut link = state.to_link(u64::MAX);
        link.range.end = self.own_entries.lock().data.get(&link.range.end).map_or(link.range.end, |run| run.end);
        encrypt(&state, link)
    }
}
