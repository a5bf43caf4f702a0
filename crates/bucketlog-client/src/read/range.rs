//! Reads a range of entries with several requests in flight.

use std::collections::VecDeque;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_client_core::Target;
use bucketlog_protocol::api::{MAX_RANGE_BYTES, MAX_RANGE_ENTRIES};
use bucketlog_runtime::AbortOnDropHandle;
use bucketlog_runtime::time::Instant;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};

use super::{EntryStream, LogEntry};
use crate::{Bucket, Error};

/// The most pages in flight, apart from the remainder of a page that arrived short.
const MAX_PIPELINE_DEPTH: usize = 12;
/// Pages spread over the primaries from when a large one arrives within this time until one takes `SLOW_PAGE_TIME`.
/// On a slower link, further connections would only compete with the first.
const FAST_PAGE_TIME: Duration = Duration::from_millis(60);
const SLOW_PAGE_TIME: Duration = Duration::from_secs(1);
const LARGE_PAGE_BYTES: usize = 512 << 10;

type PageTask = AbortOnDropHandle<Result<Vec<LogEntry>, Error>>;

impl Bucket {
    /// Returns the verified entries of `range` in order, policy entries included. The stream ends at its first error.
    ///
    /// An unbounded range ends at a fresh [`Self::head`]. A bounded one that exceeds it yields
    /// [`Error::EntryNotFound`] and no entries.
    pub fn read_range(&self, range: impl RangeBounds<u64>) -> EntryStream {
        flatten_pages(self.read_pages(range))
    }

    /// Like [`Self::read_range`], but returns each response's entries together.
    pub(crate) fn read_pages(&self, range: impl RangeBounds<u64>) -> BoxStream<'static, Result<Vec<LogEntry>, Error>> {
        let (start, end) = resolve_bounds(range);
        let reader = RangeReader::start(self.clone(), start, end);
        stream::once(reader)
            .map_ok(|reader| stream::try_unfold(reader, RangeReader::read_next_page))
            .try_flatten()
            .boxed()
    }
}

/// Returns the inclusive start and the exclusive end of `range`.
pub(crate) fn resolve_bounds(range: impl RangeBounds<u64>) -> (u64, Option<u64>) {
    let start = match range.start_bound() {
        Bound::Included(start) => *start,
        Bound::Excluded(start) => start.saturating_add(1),
        Bound::Unbounded => 0,
    };
    let end = match range.end_bound() {
        Bound::Included(end) => Some(end.saturating_add(1)),
        Bound::Excluded(end) => Some(*end),
        Bound::Unbounded => None,
    };
    (start, end)
}

pub(crate) fn flatten_pages(
    pages: impl stream::Stream<Item = Result<Vec<LogEntry>, Error>> + Send + 'static,
) -> EntryStream {
    pages.map_ok(|entries| stream::iter(entries).map(Ok)).try_flatten().boxed()
}

struct RangeReader {
    bucket: Bucket,
    unrequested: Range<u64>,
    page_length: u64,
    /// Selects the primary of the next page on a fast link.
    page_index: u64,
    pages: VecDeque<(Range<u64>, PageTask)>,
}

impl RangeReader {
    async fn start(bucket: Bucket, start: u64, end: Option<u64>) -> Result<Self, Error> {
        let end = match end {
            None => bucket.head().await?.checkpoint.size,
            Some(end) if end > start => bucket.confirm_entry(end - 1).await.map(|()| end)?,
            Some(end) => end,
        };
        let known = bucket.get_known_checkpoint();
        // Half of a provider's limit at the average blob length, so that most pages arrive complete.
        let average_blob_length = known.byte_count.checked_div(known.size).unwrap_or(0).max(1);
        let page_length = (MAX_RANGE_BYTES as u64 / 2 / average_blob_length).clamp(1, MAX_RANGE_ENTRIES);
        // Concurrent ranges of one page each, as a file restore requests, also spread over the primaries.
        Ok(Self { bucket, unrequested: start..end, page_length, page_index: start, pages: VecDeque::new() })
    }

    async fn read_next_page(mut self) -> Result<Option<(Vec<LogEntry>, Self)>, Error> {
        while self.pages.len() < MAX_PIPELINE_DEPTH && !self.unrequested.is_empty() {
            let Range { start, end } = self.unrequested;
            self.unrequested.start = start.saturating_add(self.page_length).min(end);
            let page = self.request_page(start..self.unrequested.start);
            self.pages.push_back(page);
        }
        let Some((range, task)) = self.pages.pop_front() else { return Ok(None) };
        let entries = task.await.map_err(|_| Error::from_shutdown())??;
        let remainder = range.start + entries.len() as u64..range.end;
        if !remainder.is_empty() {
            let page = self.request_page(remainder);
            self.pages.push_front(page);
        }
        Ok(Some((entries, self)))
    }

    /// Spawns the request, so that pages are verified in parallel and arrive while the consumer is busy.
    fn request_page(&mut self, range: Range<u64>) -> (Range<u64>, PageTask) {
        let (bucket, page) = (self.bucket.clone(), range.clone());
        self.page_index += 1;
        let target = match bucket.get_read_target() {
            Target::Primaries if bucket.shared().is_link_fast.load(Ordering::Relaxed) => {
                Target::StartingAt(bucket.record().primaries.0[(self.page_index % 3) as usize])
            }
            target => target,
        };
        let task = bucketlog_runtime::spawn(async move {
            let started_at = Instant::now();
            let entries = bucket.read_page(page.start, page.end - page.start, target).await?;
            let is_large = entries.iter().map(|entry| entry.blob.len()).sum::<usize>() >= LARGE_PAGE_BYTES;
            let is_fast = is_large && started_at.elapsed() < FAST_PAGE_TIME;
            if is_fast || started_at.elapsed() > SLOW_PAGE_TIME {
                bucket.shared().is_link_fast.store(is_fast, Ordering::Relaxed);
            }
            Ok(entries)
        });
        (range, AbortOnDropHandle::new(task))
    }
}
