//! What a client has measured of one provider.

use std::time::Duration;

use tokio::time::Instant;

/// An append latency older than this says nothing about the provider's current load.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(2);
const MIN_PENALTY: Duration = Duration::from_secs(1);
const MAX_PENALTY: Duration = Duration::from_secs(64);
/// The time without a fault after which the penalty returns to its minimum.
const PENALTY_RESET_INTERVAL: Duration = Duration::from_secs(120);

/// Why a provider is avoided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    /// The connection failed. Trying again costs a request almost nothing, so it is used as soon as it answers a probe.
    Unreachable,
    /// It was late or sent an invalid answer. A probe may not reveal that, so repeats are penalized exponentially.
    Degraded,
}

/// The order in which primaries are tried.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Preference {
    #[default]
    Available,
    /// The ledger lists it as not serving. A suspended or evicted provider still saves writes if no other one does.
    Inactive,
    Avoided,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Health {
    /// True from a fault until the provider has served its penalty and answered a probe.
    pub is_avoided: bool,
    /// True if the ledger lists the provider as offline.
    pub is_offline: bool,
    /// The moving average of the time from sending an append to its verified saved reply.
    pub append_latency: Option<Duration>,
    pub read_latency: Option<Duration>,
    last_saved_at: Option<Instant>,
    last_penalty: Option<(Instant, Duration)>,
}

impl Health {
    pub fn is_available(&self) -> bool {
        self.get_preference() == Preference::Available
    }

    pub fn get_preference(&self) -> Preference {
        match self {
            Self { is_avoided: true, .. } => Preference::Avoided,
            Self { is_offline: true, .. } => Preference::Inactive,
            _ => Preference::Available,
        }
    }

    pub fn record_saved(&mut self, latency: Duration, now: Instant) {
        self.append_latency = Some(update_average(self.get_recent_append_latency(now), latency));
        self.last_saved_at = Some(now);
    }

    pub fn record_read(&mut self, latency: Duration) {
        self.read_latency = Some(update_average(self.read_latency, latency));
    }

    /// Starts avoiding the provider. Returns the wait before the first probe, or `None` if it is already avoided.
    pub fn record_fault(&mut self, fault: Fault, now: Instant) -> Option<Duration> {
        if std::mem::replace(&mut self.is_avoided, true) {
            return None;
        }
        if fault == Fault::Unreachable {
            return Some(Duration::ZERO);
        }
        let previous = self.last_penalty.filter(|(started_at, _)| now - *started_at < PENALTY_RESET_INTERVAL);
        let penalty = previous.map_or(MIN_PENALTY, |(_, penalty)| (4 * penalty).min(MAX_PENALTY));
        self.last_penalty = Some((now, penalty));
        Some(penalty)
    }

    pub fn record_recovery(&mut self) {
        self.is_avoided = false;
        self.append_latency = None;
    }

    /// Estimates how long a new append would take, or returns `None` without recent evidence.
    ///
    /// `oldest_sent_at` is when the oldest unanswered append was sent. A provider that has saved nothing since then
    /// has stalled for that long, which its average latency does not show yet.
    pub fn estimate_append_delay(&self, oldest_sent_at: Option<Instant>, now: Instant) -> Option<Duration> {
        let stall = oldest_sent_at.map(|sent_at| now - self.last_saved_at.map_or(sent_at, |at| at.max(sent_at)));
        self.get_recent_append_latency(now).max(stall)
    }

    pub fn get_recent_append_latency(&self, now: Instant) -> Option<Duration> {
        self.append_latency.filter(|_| self.last_saved_at.is_some_and(|at| now - at < SAMPLE_LIFETIME))
    }
}

fn update_average(average: Option<Duration>, sample: Duration) -> Duration {
    average.map_or(sample, |average| (7 * average + sample) / 8)
}
