//! Runs [`bucketlog_client_core::ClientCore`]. Each core has one [`task`], and each connection a [`socket`].
//!
//! A client of many buckets spreads them over several cores. A core starts when it gets its first operation. The driver
//! knows its client only as a [`Host`].

mod socket;
mod task;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bucketlog_client_core::OperationId;
use bucketlog_proof::BucketId;
use bucketlog_protocol::leader::get_shard_index;

pub(crate) use self::socket::Dialer;
use self::task::CoreTask;
pub(crate) use self::task::{CoreHandle, Host};

pub(crate) struct Driver<H: Host> {
    cores: Box<[OnceLock<CoreHandle<H>>]>,
    next_operation_id: AtomicU64,
}

impl<H: Host> Driver<H> {
    pub fn new(core_count: usize) -> Self {
        Self { cores: (0..core_count).map(|_| OnceLock::new()).collect(), next_operation_id: AtomicU64::new(1) }
    }

    pub fn allocate_operation_id(&self) -> OperationId {
        OperationId(self.next_operation_id.fetch_add(1, Ordering::Relaxed))
    }

    /// Returns the core that runs all operations of `bucket`.
    pub fn get_core(&self, host: &Arc<H>, bucket: &BucketId) -> &CoreHandle<H> {
        self.cores[get_shard_index(bucket, self.cores.len())].get_or_init(|| CoreTask::spawn(host))
    }

    pub fn list_started_cores(&self) -> impl Iterator<Item = &CoreHandle<H>> {
        self.cores.iter().filter_map(OnceLock::get)
    }
}
