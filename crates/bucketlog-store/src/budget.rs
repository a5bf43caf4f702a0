//! Limits the share of a disk's time that background work takes.
//!
//! It measures each operation, so it needs no model of the disk, and yields more when other reads slow the operations down.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::StoreConfig;
use crate::platform::Platform;

/// A longer pause would delay the store's shutdown, and is due only after a stall of the disk.
const MAX_PAUSE: Duration = Duration::from_secs(2);

pub(crate) struct DiskBudget {
    platform: Arc<dyn Platform>,
    percent: u32,
    /// The time at which the operations so far have taken `percent` of the time.
    resume_time: Mutex<Instant>,
}

impl DiskBudget {
    pub fn new(config: &StoreConfig) -> Self {
        let (platform, percent) = (config.platform.clone(), config.background_disk_percent.clamp(1, 100));
        Self { resume_time: Mutex::new(platform.get_monotonic_time()), platform, percent }
    }

    /// Waits for the budget, and charges it with the duration of `operation`.
    pub fn run<T>(&self, operation: impl FnOnce() -> T) -> T {
        let _timer = self.start_timer();
        operation()
    }

    /// Waits for the budget.
    pub fn start_timer(&self) -> BudgetTimer<'_> {
        BudgetTimer { budget: self, start_time: self.wait_for_turn() }
    }

    /// Returns the time at which the wait has ended.
    pub fn wait_for_turn(&self) -> Instant {
        let pause = self.resume_time.lock().saturating_duration_since(self.platform.get_monotonic_time());
        if self.platform.has_threads() {
            std::thread::sleep(pause);
        }
        self.platform.get_monotonic_time()
    }

    pub fn charge_since(&self, start_time: Instant) {
        let (now, mut resume_time) = (self.platform.get_monotonic_time(), self.resume_time.lock());
        *resume_time = (start_time.max(*resume_time) + (now - start_time) * 100 / self.percent).min(now + MAX_PAUSE);
    }
}

/// Charges a budget with the time until it is dropped, except for its pauses.
pub(crate) struct BudgetTimer<'a> {
    budget: &'a DiskBudget,
    start_time: Instant,
}

impl BudgetTimer<'_> {
    /// Charges the time so far, and waits for the budget.
    pub fn pause(&mut self) {
        self.budget.charge_since(self.start_time);
        self.start_time = self.budget.wait_for_turn();
    }
}

impl Drop for BudgetTimer<'_> {
    fn drop(&mut self) {
        self.budget.charge_since(self.start_time);
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{NetworkId, PublicKey};

    use super::*;
    use crate::platform::SimulatedPlatform;

    #[test]
    fn users_of_one_disk_share_its_budget() {
        let platform = SimulatedPlatform::new(0, &[]);
        let mut config = StoreConfig::new("", NetworkId([0; 32]), PublicKey([0; 32]));
        (config.platform, config.background_disk_percent) = (Arc::new(platform.clone()), 25);
        let (budget, start_time) = (DiskBudget::new(&config), platform.get_monotonic_time());
        let run_for = |milliseconds| budget.run(|| platform.advance_time(Duration::from_millis(milliseconds)));
        [10, 30].into_iter().for_each(run_for);
        assert_eq!(*budget.resume_time.lock() - start_time, Duration::from_millis(160));
        run_for(60_000);
        assert_eq!(*budget.resume_time.lock() - platform.get_monotonic_time(), MAX_PAUSE);
    }
}
