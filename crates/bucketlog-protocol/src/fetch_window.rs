//! Plans one bucket's fetches. A long copy reads ahead from all sources in parallel, in bounded memory.

use std::collections::VecDeque;

use bucketlog_proof::{BucketId, Entry, HashedRange, ProviderId};

use crate::Output;
use crate::api::{FetchRequest, FetchResponse, MAX_RANGE_BYTES, MAX_RANGE_ENTRIES};
use crate::fetch_queue::{PROGRESS_INTERVAL_US, get_key};
use crate::peers::PeerTable;
use crate::storage::JournalSequence;
use crate::timing::SLOW_SOURCE_FACTOR;

/// The most ranges of one bucket that are in flight or wait for an earlier one.
const MAX_WINDOW_LENGTH: usize = 16;
/// A shard stops reading ahead while this many bytes that it copied are not durable, since votes wait behind them.
const MAX_UNSYNCED_COPY_BYTES: u64 = 16 << 20;
/// Smaller ranges are left to the next sync.
const MIN_SYNCED_RANGE_BYTES: u64 = 128 << 10;

pub(crate) struct FetchWindow {
    /// The peers to ask, least recently asked first.
    sources: VecDeque<Source>,
    /// They are asked again only if the last of `sources` is too slow.
    removed_sources: Vec<Source>,
    /// In order of `request.first_sequence`.
    fetches: Vec<Fetch>,
    /// Grows while responses are prompt and halves when one is not, so a copy yields to other traffic.
    max_length: usize,
}

#[derive(Clone, Copy)]
struct Source {
    peer: ProviderId,
    /// Drops to the length of a response that the peer cut short, and grows again with each full one.
    max_count: u64,
}

pub(crate) struct Fetch {
    pub peer: ProviderId,
    pub request: FetchRequest,
    /// `None` while the fetch is in flight.
    pub response: Option<Box<FetchResponse<HashedRange>>>,
    start_us: u64,
}

/// The entries that a log is known to lack.
#[derive(Clone, Copy)]
pub(crate) struct MissingRange {
    pub bucket: BucketId,
    pub first_sequence: u64,
    pub entry_count: u64,
    pub byte_count: u64,
}

impl MissingRange {
    /// Returns true if the entries do not fit one response.
    pub fn is_long(&self) -> bool {
        self.entry_count > self.get_stripe_length()
    }

    /// Returns the expected size of all responses, or 0 if the log's size is unknown.
    pub fn count_response_bytes(&self) -> usize {
        let header_bytes = self.entry_count.saturating_mul(size_of::<Entry>() as u64);
        self.byte_count.saturating_add(header_bytes).try_into().unwrap_or(usize::MAX)
    }

    /// Returns a number of entries that rarely exceeds the bytes of one response.
    fn get_stripe_length(&self) -> u64 {
        let mean_bytes = self.byte_count.checked_div(self.entry_count).unwrap_or(0).max(1);
        (MAX_RANGE_BYTES as u64 * 3 / 4 / mean_bytes).clamp(1, MAX_RANGE_ENTRIES)
    }
}

impl FetchWindow {
    pub fn new(sources: Vec<ProviderId>) -> Self {
        let sources = sources.into_iter().map(|peer| Source { peer, max_count: MAX_RANGE_ENTRIES }).collect();
        Self { sources, removed_sources: Vec::new(), fetches: Vec::new(), max_length: 1 }
    }

    /// Returns the number of ranges beyond the first.
    pub fn count_read_ahead(&self) -> usize {
        self.fetches.len().saturating_sub(1)
    }

    /// Returns the source of the earliest range that is in flight.
    pub fn get_awaited_source(&self) -> Option<ProviderId> {
        self.get_awaited_fetch().map(|fetch| fetch.peer)
    }

    /// Returns true if the awaited source has sent nothing for `timeout_us`.
    pub fn is_source_silent(&self, peers: &PeerTable, timeout_us: u64, now_us: u64) -> bool {
        let get_idle_start_us =
            |fetch: &Fetch| Some(peers.fetch_progress.get(&fetch.peer)?.get_idle_start_us(fetch.start_us));
        self.get_awaited_fetch().and_then(get_idle_start_us).is_none_or(|start_us| start_us + timeout_us <= now_us)
    }

    /// Returns true if the awaited range has taken `timeout_us` longer than several calls to another source would.
    ///
    /// A Byzantine source can send at any low rate, and only another source's rate tells that from a slow link.
    pub fn is_source_slow(&self, peers: &PeerTable, timeout_us: u64, now_us: u64) -> bool {
        let Some(fetch) = self.get_awaited_fetch() else { return false };
        let get_duration_us = |Source { peer, .. }: &Source| {
            (*peer != fetch.peer && peers.get(peer).is_connected)
                .then(|| peers.get_call_duration_us(peer, fetch.start_us))
        };
        let duration_us = self.sources.iter().filter_map(get_duration_us).min();
        let duration_us = duration_us.or_else(|| self.removed_sources.iter().filter_map(get_duration_us).min());
        let call_start_us = peers.get_call_start_us(&fetch.peer, get_key(&fetch.request));
        let start_us = fetch.start_us.max(call_start_us.unwrap_or(0));
        duration_us.is_some_and(|duration_us| start_us + timeout_us + SLOW_SOURCE_FACTOR * duration_us <= now_us)
    }

    /// Stops using `peer`, and forgets its ranges.
    pub fn remove_source(&mut self, peer: &ProviderId, outputs: &mut Vec<Output>) {
        self.retain_sources(|other| other != peer);
        self.cancel_fetches(|fetch| fetch.peer == *peer, outputs);
        self.fetches.retain(|fetch| fetch.peer != *peer);
    }

    /// Leaves the awaited ranges of `peer` to the other sources. A response that is in transit may still come first.
    pub fn bypass_source(&mut self, peer: &ProviderId, outputs: &mut Vec<Output>) {
        self.cancel_fetches(|fetch| fetch.peer == *peer, outputs);
        if self.sources.iter().all(|source| source.peer == *peer) {
            self.sources.extend(self.removed_sources.drain(..));
        }
    }

    /// Stops waiting for the fetches that `is_match` accepts.
    pub fn cancel_fetches(&mut self, is_match: impl Fn(&Fetch) -> bool, outputs: &mut Vec<Output>) {
        let cancelled = self.fetches.extract_if(.., |fetch| fetch.response.is_none() && is_match(fetch));
        outputs.extend(cancelled.map(|Fetch { peer, request, .. }| Output::CancelFetch { peer, request }));
    }

    pub fn retain_sources(&mut self, should_keep: impl Fn(&ProviderId) -> bool) {
        self.removed_sources.extend(self.sources.iter().filter(|source| !should_keep(&source.peer)));
        self.sources.retain(|source| should_keep(&source.peer));
    }

    /// Adds a fetch for the first gap, if there is one that may be fetched now.
    ///
    /// A source that is much slower than another, or whose fetch has timed out recently, is asked last.
    pub fn start_fetch(
        &mut self,
        missing: MissingRange,
        may_read_ahead: bool,
        peers: &PeerTable,
        now_us: u64,
    ) -> Option<&Fetch> {
        let mut first_sequence = missing.first_sequence;
        let mut index = 0;
        while let Some(fetch) = self.fetches.get(index).filter(|fetch| fetch.request.first_sequence <= first_sequence) {
            first_sequence = first_sequence.max(fetch.get_end());
            index += 1;
        }
        let is_known_missing = first_sequence - missing.first_sequence < missing.entry_count;
        // The window may exceed its length by one, because nothing can be stored without the first range.
        if index > 0 && !(may_read_ahead && is_known_missing && self.fetches.len() < self.max_length) {
            return None;
        }
        let count_fetches =
            |peer| self.fetches.iter().filter(|fetch| fetch.peer == peer && fetch.response.is_none()).count();
        let min_duration_us =
            self.sources.iter().map(|source| peers.get_call_duration_us(&source.peer, now_us)).min()?;
        let max_duration_us = 2 * PROGRESS_INTERVAL_US + SLOW_SOURCE_FACTOR * min_duration_us;
        let get_rank = |peer| {
            let excess_us = peers.get_call_duration_us(&peer, now_us).saturating_sub(max_duration_us);
            (peers.get(&peer).last_source_until_us.max(now_us), excess_us, count_fetches(peer))
        };
        let source_index = (0..self.sources.len()).min_by_key(|index| get_rank(self.sources[*index].peer))?;
        let source @ Source { peer, max_count } = self.sources.remove(source_index)?;
        self.sources.push_back(source);
        let gap_length = self.fetches.get(index).map_or(u64::MAX, |next| next.request.first_sequence - first_sequence);
        let stripe_length = if missing.is_long() { missing.get_stripe_length() } else { MAX_RANGE_ENTRIES };
        let request = FetchRequest {
            bucket: missing.bucket,
            first_sequence,
            max_count: gap_length.min(stripe_length).min(max_count),
        };
        self.fetches.insert(index, Fetch { peer, request, response: None, start_us: now_us });
        Some(&self.fetches[index])
    }

    /// Removes a fetch that has finished. It was prompt if it began after `prompt_start_us`.
    pub fn finish_fetch(&mut self, peer: &ProviderId, request: &FetchRequest, prompt_start_us: u64) -> Option<Fetch> {
        let is_match = |fetch: &Fetch| {
            fetch.peer == *peer && fetch.request.first_sequence == request.first_sequence && fetch.response.is_none()
        };
        // The driver may have answered with the call of an earlier request.
        let fetch = Fetch { request: *request, ..self.fetches.remove(self.fetches.iter().position(is_match)?) };
        let max_length = if fetch.start_us >= prompt_start_us { self.max_length + 1 } else { self.max_length / 2 };
        self.max_length = max_length.clamp(1, MAX_WINDOW_LENGTH);
        Some(fetch)
    }

    /// Fits the next requests to `fetch`'s source to the length of its response.
    pub fn record_response(&mut self, fetch: &Fetch) {
        let Some(source) = self.sources.iter_mut().find(|source| source.peer == fetch.peer) else { return };
        let signed = fetch.response.as_ref().and_then(|response| response.checkpoint.as_ref());
        let (count, size) = (fetch.count_entries(), signed.map_or(0, |signed| signed.checkpoint.size));
        if count >= source.max_count {
            source.max_count = (source.max_count + source.max_count.div_ceil(2)).min(MAX_RANGE_ENTRIES);
        } else if (1..fetch.request.max_count).contains(&count) && fetch.get_end() < size {
            source.max_count = count;
        }
    }

    /// Keeps a fetch whose range starts beyond the end of the log.
    pub fn hold_fetch(&mut self, fetch: Fetch) {
        let index = self.fetches.partition_point(|other| other.request.first_sequence < fetch.request.first_sequence);
        self.fetches.insert(index, fetch);
    }

    /// Removes a held fetch whose range starts within a log of `size` entries.
    pub fn take_held_fetch(&mut self, size: u64) -> Option<Fetch> {
        let is_due = |fetch: &Fetch| fetch.response.is_some() && fetch.request.first_sequence <= size;
        Some(self.fetches.remove(self.fetches.iter().position(is_due)?))
    }

    fn get_awaited_fetch(&self) -> Option<&Fetch> {
        self.fetches.iter().find(|fetch| fetch.response.is_none())
    }
}

impl Fetch {
    /// Returns the number of entries in the response.
    pub fn count_entries(&self) -> u64 {
        self.response
            .as_ref()
            .and_then(|response| response.range.as_ref())
            .map_or(0, |range| range.count_entries(self.request.first_sequence..u64::MAX))
    }

    fn get_end(&self) -> u64 {
        let FetchRequest { first_sequence, max_count, .. } = self.request;
        first_sequence + if self.response.is_some() { self.count_entries().min(max_count) } else { max_count }
    }
}

/// The ranges that a shard has copied and that may not be durable yet.
#[derive(Default)]
pub(crate) struct UnsyncedCopies(VecDeque<(JournalSequence, u64)>);

impl UnsyncedCopies {
    /// Records a range of `byte_count` bytes. Returns true if it should be synced now.
    pub fn add_range(&mut self, sequence: JournalSequence, byte_count: u64, durable_sequence: JournalSequence) -> bool {
        self.0.retain(|(sequence, _)| *sequence > durable_sequence);
        self.0.extend((byte_count >= MIN_SYNCED_RANGE_BYTES).then_some((sequence, byte_count)));
        byte_count >= MIN_SYNCED_RANGE_BYTES
    }

    pub fn is_full(&self, durable_sequence: JournalSequence) -> bool {
        let unsynced = self.0.iter().filter(|(sequence, _)| *sequence > durable_sequence);
        unsynced.map(|(_, byte_count)| byte_count).sum::<u64>() >= MAX_UNSYNCED_COPY_BYTES
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::PublicKey;

    use super::*;

    #[test]
    fn source_that_timed_out_is_asked_only_after_the_others_or_its_penalty() {
        let (silent, responsive) = (PublicKey([1; 32]), PublicKey([2; 32]));
        let mut peers = PeerTable::default();
        peers.get_mut(silent).last_source_until_us = 10;
        let missing = MissingRange { bucket: BucketId([0; 32]), first_sequence: 0, entry_count: 0, byte_count: 0 };
        let run_fetch = |window: &mut FetchWindow, now_us| {
            let &Fetch { peer, request, .. } = window.start_fetch(missing, false, &peers, now_us).unwrap();
            window.finish_fetch(&peer, &request, 0).unwrap().peer
        };
        let mut window = FetchWindow::new(vec![silent, responsive]);
        assert_eq!([1, 2, 10].map(|now_us| run_fetch(&mut window, now_us)), [responsive, responsive, silent]);
        window.remove_source(&responsive, &mut Vec::new());
        assert_eq!(run_fetch(&mut window, 1), silent);
    }
}
