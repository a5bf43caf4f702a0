//! What a shard knows about the speed of one source, from [`crate::Input::FetchProgress`].

use crate::api::FetchRequest;
use crate::fetch_queue::{FetchKey, IDLE_TIMEOUT_US, get_key};
use crate::timing::{BULK_FETCH_TIMEOUT_US, SLOW_SOURCE_FACTOR};

#[derive(Default)]
pub(crate) struct FetchProgress {
    report_us: u64,
    /// At `report_us`.
    call_ages_us: Vec<(FetchRequest, u64)>,
    /// The longest recent call. It holds until `expiry_us`.
    call_duration_us: u64,
    expiry_us: u64,
}

impl FetchProgress {
    pub fn record_report(&mut self, call_ages_us: Vec<(FetchRequest, u64)>, now_us: u64) {
        let sample_us = call_ages_us.iter().map(|(_, age_us)| *age_us).max().unwrap_or(0);
        let duration_us = self.get_call_duration_us(now_us);
        if 2 * sample_us >= duration_us {
            self.call_duration_us = duration_us.max(sample_us);
            self.expiry_us = now_us + BULK_FETCH_TIMEOUT_US + SLOW_SOURCE_FACTOR * self.call_duration_us;
        }
        (self.report_us, self.call_ages_us) = (now_us, call_ages_us);
    }

    /// Returns how long a call takes, or 0 if the latest measurement had expired by `time_us`.
    pub fn get_call_duration_us(&self, time_us: u64) -> u64 {
        if time_us < self.expiry_us { self.call_duration_us } else { 0 }
    }

    /// Returns when the call began that is transferring the range at `key`, if one is.
    pub fn get_call_start_us(&self, key: FetchKey) -> Option<u64> {
        let (_, age_us) = self.call_ages_us.iter().find(|(request, _)| get_key(request) == key)?;
        Some(self.report_us.saturating_sub(*age_us))
    }

    /// Returns the time from which the source counts as idle, for a fetch of `start_us`. A slow link has longer pauses.
    pub fn get_idle_start_us(&self, start_us: u64) -> u64 {
        self.report_us.max(start_us) + self.get_call_duration_us(start_us).min(IDLE_TIMEOUT_US)
    }
}
