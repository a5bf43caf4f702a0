//! What a client has measured of one provider.

use std::time::Duration;

/// A latency older than this says nothing about the provider's current load.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(10);
/// How long the ledger's statement that a provider does not lead is believed. Nothing refreshes it.
const STATUS_LIFETIME: Duration = Duration::from_secs(60);
/// How long other primaries are preferred after a provider has told an append to use one. It covers an editing session.
const REFERRAL_LIFETIME: Duration = Duration::from_secs(10);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const MIN_PENALTY: Duration = Duration::from_secs(1);
const MAX_PENALTY: Duration = Duration::from_secs(64);
/// The time without a fault after which the penalty returns to its minimum.
const PENALTY_RESET_INTERVAL: Duration = Duration::from_secs(120);

/// The measurements of one provider.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProviderHealth {
    /// The moving average of the time from sending an append to its verified saved reply.
    pub append_latency: Option<Duration>,
    /// The same for any other request.
    pub read_latency: Option<Duration>,
    /// True from a fault until the provider has served its penalty and answered a ping in time.
    pub is_avoided: bool,
}

/// Why a provider is avoided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    /// The connection failed. A ping reveals the recovery, so there is no penalty.
    Unreachable,
    /// It stalled or sent an invalid answer. A ping may not reveal that, so repeats are penalized exponentially.
    Degraded,
}

/// The order in which primaries are tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Preference {
    Available,
    /// The ledger lists it as not serving, or it has referred an append to its peers. It still saves writes if no other
    /// one does.
    Inactive,
    Avoided,
}

/// A provider can stall its appends while it answers reads, so they are measured separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RequestClass {
    Append,
    Read,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Health {
    /// The earliest time of the next probe, while the provider is avoided.
    probe_at: Option<Duration>,
    inactive_until: Duration,
    /// By [`RequestClass`].
    latencies: [Latency; 2],
    /// When the latest penalty started, and its length.
    last_penalty: Option<(Duration, Duration)>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Latency {
    average: Option<Duration>,
    sampled_at: Duration,
    answered_at: Option<Duration>,
}

impl Health {
    pub fn get_preference(&self, now: Duration) -> Preference {
        match self.probe_at {
            Some(_) => Preference::Avoided,
            None if now < self.inactive_until => Preference::Inactive,
            None => Preference::Available,
        }
    }

    pub fn to_report(self) -> ProviderHealth {
        let [append_latency, read_latency] = self.latencies.map(|latency| latency.average);
        ProviderHealth { append_latency, read_latency, is_avoided: self.probe_at.is_some() }
    }

    pub fn set_serving(&mut self, is_serving: bool, now: Duration) {
        self.inactive_until = if is_serving { Duration::ZERO } else { now + STATUS_LIFETIME };
    }

    /// Records that the provider has refused an append because it lags or is deprioritized.
    pub fn record_referral(&mut self, now: Duration) {
        self.inactive_until = self.inactive_until.max(now + REFERRAL_LIFETIME);
    }

    pub fn get_recent_latency(&self, class: RequestClass, now: Duration) -> Option<Duration> {
        let latency = &self.latencies[class as usize];
        latency.average.filter(|_| now < latency.sampled_at + SAMPLE_LIFETIME)
    }

    pub fn has_answered_since(&self, class: RequestClass, time: Duration) -> bool {
        self.latencies[class as usize].answered_at >= Some(time)
    }

    /// Returns true if a penalty has started after `time`.
    pub fn has_penalty_since(&self, time: Duration) -> bool {
        self.last_penalty.is_some_and(|(started_at, _)| started_at > time)
    }

    pub fn record_answer(&mut self, class: RequestClass, latency: Duration, now: Duration) {
        self.record_latency(class, latency, now);
        self.latencies[class as usize].answered_at = Some(now);
    }

    /// Records a request that was cancelled after `wait`, which is a lower bound of its latency.
    pub fn record_cancellation(&mut self, class: RequestClass, wait: Duration, now: Duration) {
        if self.get_recent_latency(class, now) < Some(wait) {
            self.record_latency(class, wait, now);
        }
    }

    pub fn record_fault(&mut self, fault: Fault, now: Duration) {
        if self.probe_at.is_some() {
            return;
        }
        let mut penalty = PROBE_INTERVAL;
        if fault == Fault::Degraded {
            let previous = self.last_penalty.filter(|(started_at, _)| now < *started_at + PENALTY_RESET_INTERVAL);
            penalty = previous.map_or(MIN_PENALTY, |(_, penalty)| (4 * penalty).min(MAX_PENALTY));
            self.last_penalty = Some((now, penalty));
        }
        self.probe_at = Some(now + penalty);
    }

    /// Returns true if the provider is avoided and should get a ping now.
    pub fn take_probe(&mut self, now: Duration) -> bool {
        let is_due = self.probe_at.is_some_and(|probe_at| now >= probe_at);
        if is_due {
            self.probe_at = Some(now + PROBE_INTERVAL);
        }
        is_due
    }

    /// Ends the avoidance, unless a penalty is still running.
    pub fn record_timely_pong(&mut self, now: Duration) {
        let is_penalized = self.last_penalty.is_some_and(|(started_at, penalty)| now < started_at + penalty);
        if self.probe_at.take_if(|_| !is_penalized).is_some() {
            self.latencies = Default::default();
        }
    }

    fn record_latency(&mut self, class: RequestClass, sample: Duration, now: Duration) {
        let average = update_average(self.get_recent_latency(class, now), sample);
        let latency = &mut self.latencies[class as usize];
        (latency.average, latency.sampled_at) = (Some(average), now);
    }
}

pub(crate) fn update_average(average: Option<Duration>, sample: Duration) -> Duration {
    average.map_or(sample, |average| (7 * average + sample) / 8)
}
