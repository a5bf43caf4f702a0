//! Shares the descriptors of clients' connections with a provider's workers, peers and tunnels, which go first.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::sleep;

use super::{Admission, CallerClass, Resource};

/// Clients keep this many connections whatever is reserved.
const MIN_CONNECTION_COUNT: usize = 16;
/// The time that an evicted connection gets to close before the next one is evicted.
const EVICTION_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub(super) struct DescriptorPool {
    total_count: usize,
    reserved_count: AtomicUsize,
    reservation: Notify,
}

impl DescriptorPool {
    pub fn new(total_count: usize) -> Self {
        Self { total_count, reserved_count: AtomicUsize::new(0), reservation: Notify::new() }
    }

    fn count_unreserved(&self) -> usize {
        self.total_count.saturating_sub(self.reserved_count.load(Relaxed))
    }
}

/// Descriptors that clients' connections must leave free. They are returned on drop.
#[derive(Debug)]
pub struct DescriptorPermit {
    admission: Arc<Admission>,
    count: usize,
}

impl Drop for DescriptorPermit {
    fn drop(&mut self) {
        self.admission.descriptors.reserved_count.fetch_sub(self.count, Relaxed);
    }
}

impl Admission {
    /// Returns the descriptors that clients' connections and [`DescriptorPermit`]s share.
    pub fn count_shared_descriptors(&self) -> usize {
        self.descriptors.total_count
    }

    /// Takes `count` descriptors from clients' connections. [`Self::evict_excess_connections`] frees those in use.
    pub fn reserve_descriptors(self: &Arc<Self>, count: usize) -> DescriptorPermit {
        self.descriptors.reserved_count.fetch_add(count, Relaxed);
        self.descriptors.reservation.notify_one();
        DescriptorPermit { admission: self.clone(), count }
    }

    /// Like [`Self::reserve_descriptors`], unless clients would keep less than a quarter of the shared descriptors.
    pub fn try_reserve_descriptors(self: &Arc<Self>, count: usize) -> Option<DescriptorPermit> {
        (self.descriptors.count_unreserved() >= count + self.descriptors.total_count / 4)
            .then(|| self.reserve_descriptors(count))
    }

    /// Closes clients' connections whenever a reservation has lowered their limit below their number.
    pub async fn evict_excess_connections(&self) -> Infallible {
        loop {
            self.descriptors.reservation.notified().await;
            while self.pools[CallerClass::Client as usize].count_connections() > self.get_connection_limit() {
                self.evict_connection(0);
                sleep(EVICTION_INTERVAL).await;
            }
        }
    }

    /// Returns the current limit on clients' connections.
    pub(super) fn get_connection_limit(&self) -> usize {
        self.get_client_limit(Resource::Connections).min(self.descriptors.count_unreserved().max(MIN_CONNECTION_COUNT))
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::{AdmissionConfig, Source};

    /// Opens connections from one new address after another, until that is refused. Each closes at its eviction.
    fn exhaust_connections(admission: &Arc<Admission>, first_address: u32) {
        for address in first_address.. {
            let budget = admission.create_budget(Source::from_address(Ipv4Addr::from_bits(address).into()));
            let Ok(permit) = budget.reserve_connection() else { return };
            tokio::spawn(async move {
                budget.wait_for_eviction().await;
                drop(permit);
            });
        }
    }

    #[tokio::test(start_paused = true)]
    async fn reservations_evict_clients_and_return_their_descriptors() {
        let admission = Admission::with_descriptor_limit(&AdmissionConfig::default(), 1, 1024);
        let count_connections = || admission.pools[CallerClass::Client as usize].count_connections();
        let run_evictions = || tokio::time::timeout(Duration::from_secs(10), admission.evict_excess_connections());
        exhaust_connections(&admission, 1 << 24);
        assert_eq!(count_connections(), 256);

        let peers = Vec::from_iter((0..60).map(|_| admission.reserve_descriptors(3)));
        let tunnels = Vec::from_iter(std::iter::from_fn(|| admission.try_reserve_descriptors(2)));
        run_evictions().await.ok();
        exhaust_connections(&admission, 2 << 24);
        assert_eq!((tunnels.len(), count_connections()), (6, 64));

        let more_peers = admission.reserve_descriptors(1000);
        run_evictions().await.ok();
        assert_eq!(count_connections(), MIN_CONNECTION_COUNT);

        drop((peers, tunnels, more_peers));
        exhaust_connections(&admission, 3 << 24);
        assert_eq!(count_connections(), 256);
    }
}
