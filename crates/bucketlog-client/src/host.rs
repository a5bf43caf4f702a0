//! Connects the cores to the store, the ledger and the callers of their operations.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bucketlog_client_core::{Answer, CheckpointUpdate, ClientCore, Event, LogEntry, OperationError, Statistics};
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{BucketId, BucketLookup, ProviderId, ReadNonce, SigningKey, WriterKey};
use bucketlog_rpc::{Connector, DeviceConnector};
use tokio::sync::{mpsc, oneshot};

use crate::append::Job;
use crate::client::Shared;
use crate::driver::{Dialer, Host};
use crate::state::{BucketState, Change};
use crate::{Error, UnavailableCause};

/// Receives the events of one operation.
pub(crate) enum Handler {
    Append(Box<Job>),
    Request(Arc<BucketState>, oneshot::Sender<Result<Answer, Error>>),
    /// The core's credit bounds the channel.
    Subscription(Arc<BucketState>, mpsc::UnboundedSender<Result<Vec<LogEntry>, Error>>),
    Ping(oneshot::Sender<Result<Answer, Error>>),
}

impl Dialer for Shared {
    async fn find_address(&self, provider: &ProviderId) -> Result<String, String> {
        let address = self.resolve_address(provider).await.map_err(|error| error.to_string())?;
        address.ok_or_else(|| "it is not registered".to_owned())
    }

    fn get_connectors(&self) -> (&dyn Connector, &DeviceConnector) {
        (&*self.config.connector, &self.tls)
    }
}

impl Host for Shared {
    type Handler = Handler;

    fn create_core(&self) -> ClientCore {
        let (config, cache) = (self.config.to_core_config(), self.signature_cache.clone());
        ClientCore::new(self.genesis.clone(), config, cache, || ReadNonce(generate_bytes()))
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        Shared::spawn_task(self, task);
    }

    fn look_up_bucket(&self, bucket: BucketId) -> impl Future<Output = Option<BucketLookup>> + Send + 'static {
        let ledger = self.get_transient_ledger();
        async move {
            let result = ledger.lookup_bucket(bucket).await;
            result.inspect_err(|error| tracing::debug!(%error, "cannot look up a bucket")).ok().flatten()
        }
    }

    fn store_lookup(&self, bucket: &bucketlog_client_core::BucketState, lookup: Box<BucketLookup>) {
        let mut changes = Vec::from_iter(self.directory.apply_lookup(&lookup));
        changes.extend(bucket.is_stored().then(|| Change::InsertEpoch(Box::new(lookup.bucket))));
        self.persistence.queue_changes(bucket.id(), changes, warn_about_failure);
    }

    fn store_checkpoint(self: &Arc<Self>, update: CheckpointUpdate) {
        if let Some(state) = self.open_buckets.get_state(&update.signed.checkpoint.bucket) {
            self.store_update(&state, Some(update), None, warn_about_failure);
        }
    }

    fn store_writer_key(&self, writer: &SigningKey, provider: &ProviderId, key: WriterKey) {
        self.persistence.cache_writer_key(writer, provider, key);
    }

    fn deliver_event(self: &Arc<Self>, handler: &mut Handler, event: Event, update: Option<CheckpointUpdate>) {
        match (handler, event) {
            (Handler::Append(job), Event::Acknowledged(receipt)) => job.accept_receipt(receipt, self),
            (Handler::Append(job), Event::Slow) => job.watch_receipts(self),
            (Handler::Subscription(state, sender), Event::Entries(entries)) => {
                let sender = sender.clone();
                self.store_update(state, update, None, move |stored| _ = sender.send(stored.map(|()| entries)));
            }
            (_, event) => unreachable!("the operation's handler does not expect {event:?}"),
        }
    }

    fn deliver_result(
        self: &Arc<Self>,
        handler: Handler,
        result: Result<Answer, OperationError>,
        update: Option<CheckpointUpdate>,
    ) {
        match handler {
            Handler::Append(job) => job.accept_result(result, update, self),
            Handler::Request(state, sender) => {
                let result = result.map_err(|error| convert_read_error(error, state.id, self));
                self.store_update(&state, update, None, move |stored| {
                    _ = sender.send(result.and_then(|answer| stored.map(|()| answer)));
                });
            }
            Handler::Subscription(state, sender) => {
                let error =
                    convert_read_error(result.expect_err("a subscription only ends by failing"), state.id, self);
                self.store_update(&state, update, None, move |_| _ = sender.send(Err(error)));
            }
            Handler::Ping(sender) => {
                _ = sender.send(result.map_err(|error| convert_read_error(error, BucketId([0; _]), self)));
            }
        }
    }

    /// An append that has a receipt continues, so that the receipt is released or disputed.
    fn ignores_cancellation(handler: &Handler) -> bool {
        matches!(handler, Handler::Append(job) if job.has_receipt())
    }

    fn add_statistics(&self, new: Statistics) {
        if new != Statistics::default() {
            self.statistics.retry_count.fetch_add(new.retry_count, Ordering::Relaxed);
            self.statistics.invalid_reply_count.fetch_add(new.invalid_reply_count, Ordering::Relaxed);
        }
    }
}

/// Converts the error of an operation on `bucket` other than an append.
fn convert_read_error(error: OperationError, bucket: BucketId, shared: &Shared) -> Error {
    let timeout = shared.config.read_timeout;
    Error::from_operation(error, bucket, |failures| UnavailableCause::ReadTimeout { bucket, timeout, failures })
}

fn warn_about_failure(result: Result<(), Error>) {
    if let Err(error) = result {
        tracing::warn!(%error, "cannot write client state");
    }
}
