//! Reads a range of entries with several requests in flight.

use std::collections::VecDeque;
use std::ops::{Bound, Range, RangeBounds};

use bucketlog_protocol::api::{MAX_RANGE_BYTES, MAX_RANGE_ENTRIES};
use futures::stream::{self, StreamExt, TryStreamExt};
use tokio_util::task::AbortOnDropHandle;

use super::{EntryStream, LogEntry};
use crate::{Bucket, Error};

/// The number of pages in flight, apart from the remainder of a page that arrived short.
const PIPELINE_DEPTH: usize = 4;

type PageTask = AbortOnDropHandle<Result<Vec<LogEntry>, Error>>;

impl Bucket {
    /// Returns the verified entries of `range` in order, policy entries included. The stream ends at its first error.
    ///
    /// An unbounded range ends at a fresh [`Self::head`]. A bounded one that exceeds it yields
    /// [`Error::EntryNotFound`] and no entries.
    pub fn read_range(&self, range: impl RangeBounds<u64>) -> EntryStream {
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
        let reader = RangeReader::start(self.clone(), start, end);
        let pages = stream::once(reader).map_ok(|reader| stream::try_unfold(reader, RangeReader::read_next_page));
        flatten_pages(pages.try_flatten())
    }
}

pub(super) fn flatten_pages(
    pages: impl stream::Stream<Item = Result<Vec<LogEntry>, Error>> + Send + 'static,
) -> EntryStream {
    pages.map_ok(|entries| stream::iter(entries).map(Ok)).try_flatten().boxed()
}

struct RangeReader {
    bucket: Bucket,
    unrequested: Range<u64>,
    page_length: u64,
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
        Ok(Self { bucket, unrequested: start..end, page_length, pages: VecDeque::new() })
    }

    async fn read_next_page(mut self) -> Result<Option<(Vec<LogEntry>, Self)>, Error> {
        while self.pages.len() < PIPELINE_DEPTH && !self.unrequested.is_empty() {
            let Range { start, end } = self.unrequested;
            self.unrequested.start = start.saturating_add(self.page_length).min(end);
            self.pages.push_back(self.request_page(start..self.unrequested.start));
        }
        let Some((range, task)) = self.pages.pop_front() else { return Ok(None) };
        let entries = task.await.map_err(|_| Error::from_shutdown())??;
        let remainder = range.start + entries.len() as u64..range.end;
        if !remainder.is_empty() {
            self.pages.push_front(self.request_page(remainder));
        }
        Ok(Some((entries, self)))
    }

    /// Spawns the request, so that pages are verified in parallel and arrive while the consumer is busy.
    fn request_page(&self, range: Range<u64>) -> (Range<u64>, PageTask) {
        let (bucket, page) = (self.bucket.clone(), range.clone());
        let task = tokio::spawn(async move { bucket.read_page(page.start, page.end - page.start).await });
        (range, AbortOnDropHandle::new(task))
    }
}
