//! A live stream of a bucket's entries.
//!
//! A provider that withholds entries looks like an idle bucket, so the subscription keeps asking all primaries for
//! their checkpoints. When it is behind them, it catches up with ordinary reads and moves to another provider.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::Checkpoint;
use bucketlog_protocol::api::MAX_RANGE_ENTRIES;
use bucketlog_rpc::ProviderError;
use bucketlog_rpc::provider::ReadResponse;
use futures::future::{FutureExt, OptionFuture};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, sleep, timeout};

use super::answer::{Answer, Query};
use super::range::flatten_pages;
use super::{EntryStream, LogEntry};
use crate::failure::{Failure, FailureLog, get_backoff};
use crate::provider::Provider;
use crate::{Bucket, Error};

/// The time between two requests for a primary's checkpoint, and the time for which a source may be behind.
const CHECK_INTERVAL: Duration = Duration::from_millis(400);

/// A provider's remaining responses, the query that the next one answers, and the checkpoints that it extends.
type Cursor = (Bucket, BoxStream<'static, Result<ReadResponse, ProviderError>>, Query, Vec<Checkpoint>);

impl Bucket {
    /// Returns every entry from `first_sequence` on, exactly once and in order, and waits for new ones.
    ///
    /// It fails over and follows migrations. It ends with [`Error::Unavailable`] after `read_timeout` without a verified
    /// answer from any of them; subscribe again at the next sequence number to continue.
    pub fn subscribe(&self, first_sequence: u64) -> EntryStream {
        let subscription = Subscription {
            polled_epoch: None,
            heads: stream::empty().boxed(),
            bucket: self.clone(),
            next_sequence: first_sequence,
            source: None,
            previous_source_index: None,
        };
        flatten_pages(stream::try_unfold(subscription, |mut subscription| async move {
            let entries = subscription.receive_entries().await?;
            subscription.next_sequence += entries.len() as u64;
            Ok(Some((entries, subscription)))
        }))
    }

    /// Returns `provider`'s verified checkpoints, one per interval while it answers.
    fn poll_heads(&self, provider: Arc<Provider>) -> BoxStream<'static, Answer> {
        let fetch_head = |(bucket, provider): (Self, Arc<Provider>)| async move {
            sleep(CHECK_INTERVAL).await;
            let answer = bucket.fetch_answer(provider, Query::default());
            let result = timeout(bucket.shared().config.read_timeout, answer).await.ok()?;
            result.inspect_err(|failure| bucket.shared().check_epoch_after(&bucket.state, failure)).ok()
        };
        stream::repeat((self.clone(), provider)).filter_map(fetch_head).boxed()
    }

    /// Returns the verified answers of a subscription at `provider`.
    fn stream_answers(
        self,
        provider: Arc<Provider>,
        first_sequence: u64,
    ) -> BoxStream<'static, Result<Answer, Failure>> {
        let subscribe = async move {
            let query = Query { first_sequence, max_count: MAX_RANGE_ENTRIES, ..Query::default() };
            let known = self.list_known_checkpoints();
            let connections = provider.get_connections(self.shared()).await?;
            let responses = connections.read.subscribe(self.build_request(query, &known)).await?;
            let verify_next = async |(bucket, mut responses, mut query, known): Cursor| {
                let Some(response) = responses.try_next().await? else { return Ok(None) };
                let answer = bucket.verify_response(response, query, &known).await?;
                query.first_sequence += answer.entries.len() as u64;
                let known = vec![answer.head.checkpoint];
                Ok(Some((answer, (bucket, responses, query, known))))
            };
            Ok::<_, Failure>(stream::try_unfold((self, responses, query, known), verify_next))
        };
        stream::once(subscribe).try_flatten().boxed()
    }
}

struct Subscription {
    bucket: Bucket,
    next_sequence: u64,
    /// The epoch whose primaries `heads` polls.
    polled_epoch: Option<u32>,
    heads: BoxStream<'static, Answer>,
    source: Option<Source>,
    /// The [`Provider::index`] of the previous source.
    previous_source_index: Option<usize>,
}

/// The open subscription at one provider.
struct Source {
    provider: Arc<Provider>,
    answers: BoxStream<'static, Result<Answer, Failure>>,
    checks: Interval,
    /// The known size at the previous check, which the source must reach by the next one.
    due_size: u64,
}

impl Subscription {
    async fn receive_entries(&mut self) -> Result<Vec<LogEntry>, Error> {
        let bucket = self.bucket.clone();
        let read_timeout = bucket.shared().config.read_timeout;
        let mut deadline = Instant::now() + read_timeout;
        let (mut failures, mut failure_count) = (FailureLog::default(), 0);
        loop {
            let record = bucket.record();
            let candidates = bucket.list_read_candidates(&record)?;
            if self.polled_epoch.replace(record.epoch) != Some(record.epoch) {
                self.heads = stream::select_all(candidates.iter().map(|item| bucket.poll_heads(item.clone()))).boxed();
                (self.source, self.previous_source_index) = (None, None);
                (failures, failure_count, deadline) = (FailureLog::default(), 0, Instant::now() + read_timeout);
            }
            if self.source.is_none() && self.next_sequence < bucket.get_known_checkpoint().size {
                return bucket.read_page(self.next_sequence, MAX_RANGE_ENTRIES).await;
            }
            let mut source = self.source.take().unwrap_or_else(|| self.open_source(&candidates, failure_count));
            self.previous_source_index = Some(source.provider.index);
            // The source comes last, so that it cannot suppress the checks with a flood of empty answers.
            let answer = tokio::select! {
                biased;
                () = bucket.state.wait_for_later_epoch(record.epoch) => continue,
                Some(head) = self.heads.next() => Ok(head),
                now = source.checks.tick() => {
                    if now >= deadline {
                        return Err(bucket.to_read_timeout_error(&failures));
                    }
                    if now + read_timeout >= deadline + 2 * CHECK_INTERVAL {
                        bucket.shared().start_speculative_check(&bucket.state);
                    }
                    let due_size = std::mem::replace(&mut source.due_size, bucket.get_known_checkpoint().size);
                    self.source = (due_size <= self.next_sequence).then_some(source);
                    continue;
                }
                answer = source.answers.next() => {
                    answer.unwrap_or_else(|| Err(Failure::Unreachable("it closed the subscription".to_owned())))
                }
            };
            let now = Instant::now();
            match answer {
                Ok(mut answer) => {
                    bucket.record_answer(&mut answer).await?;
                    (self.source, deadline) = (Some(source), now + read_timeout);
                    if !answer.entries.is_empty() {
                        return Ok(answer.entries);
                    }
                }
                Err(failure) => {
                    bucket.report_failure(&source.provider, &failure);
                    if failure_count >= candidates.len() as u32 {
                        bucket.shared().start_speculative_check(&bucket.state);
                    }
                    failures.record_failure(bucket.id(), (source.provider.id, failure), candidates.len(), now)?;
                    if now >= deadline {
                        return Err(bucket.to_read_timeout_error(&failures));
                    }
                    failure_count += 1;
                }
            }
        }
    }

    /// Subscribes at the best candidate other than the previous source, after a backoff if all have failed.
    fn open_source(&self, candidates: &[Arc<Provider>], failure_count: u32) -> Source {
        let previous = candidates.iter().position(|provider| Some(provider.index) == self.previous_source_index);
        let retry_index = failure_count.checked_sub(candidates.len() as u32);
        let provider = candidates[previous.map_or(0, |previous| (previous + 1) % candidates.len())].clone();
        let backoff = retry_index.map(|retry_index| sleep(get_backoff(retry_index, &self.bucket.id())));
        let answers = self.bucket.clone().stream_answers(provider.clone(), self.next_sequence);
        let wait_for_backoff = async move {
            OptionFuture::from(backoff).await;
            answers
        };
        let mut checks = interval_at(Instant::now() + CHECK_INTERVAL, CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Source { provider, answers: wait_for_backoff.flatten_stream().boxed(), checks, due_size: 0 }
    }
}
