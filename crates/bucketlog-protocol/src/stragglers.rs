//! Finds the peers that are much slower than the others, and limits the rounds that go to the ledger because of them.
//!
//! A proposer samples whether a round's second vote arrives in time. A peer with many late samples is a **straggler**, and
//! is told so. A provider that a third of its peers have told **defers** its leadership, and announces that. Each of these
//! states is a lease that only new evidence renews. None of this affects safety. `journal/stragglers.md` has the measurements.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bucketlog_proof::{Digest, ProviderId, RoundValue};

use crate::hedge_budget::HedgeBudget;
use crate::timing::PeerDelay;

/// At most one peer in this many is a straggler. So a general overload, or a distant site, sends no rounds to the ledger.
const PEERS_PER_STRAGGLER: usize = 4;
/// A provider defers if one peer in this many reports it.
const PEERS_PER_REPORTER: usize = 3;
/// One peer alone cannot make it defer.
const MIN_REPORTER_COUNT: usize = 2;
const SAMPLE_WEIGHT: f32 = 0.125;
/// Three consecutive late samples make a straggler.
const ENTRY_LATE_FRACTION: f32 = 0.3;
/// One isolated late sample does not renew its lease.
const RENEWAL_LATE_FRACTION: f32 = 0.15;
const LEASE_US: u64 = 2_000_000;
/// The shortest interval between two reports to one peer, and between two announcements.
const MESSAGE_INTERVAL_US: u64 = LEASE_US / 4;
/// The age at which a peer's latest vote no longer counts.
const VOTE_LIFETIME_US: u64 = 60_000_000;
/// The age at which a [`StragglerSummary`] is replaced.
pub(crate) const SUMMARY_INTERVAL_US: u64 = 5_000;

/// One provider's knowledge. Its shards share it through clones, because each alone has too few samples.
#[derive(Clone, Default)]
pub struct StragglerDetector(Arc<Mutex<DetectorState>>);

impl StragglerDetector {
    pub(crate) fn lock(&self) -> MutexGuard<'_, DetectorState> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

/// What a shard reads without a lock.
#[derive(Debug, Default)]
pub(crate) struct StragglerSummary {
    /// Each with the wait for its vote before a hedge. That is the ledger's delay times its share of timely samples, so a
    /// busy ledger gets few hedges that the vote would win.
    pub stragglers: Vec<(ProviderId, u64)>,
    /// The time that the ledger takes for a hedge.
    pub decision_delay_us: u64,
    /// It may include this provider.
    pub deferring_providers: Vec<ProviderId>,
    /// The time for a vote that the distance of three quarters of the peers explains. `None` if too few peers have voted.
    pub distance_allowance_us: Option<u64>,
}

/// A proposal whose missing vote is a peer's next sample.
#[derive(Clone, Copy)]
pub(crate) struct VoteProbe {
    pub proposal: Digest,
    pub deadline_us: u64,
}

#[derive(Default)]
struct PeerRecord {
    delay: PeerDelay,
    vote_expiry_us: u64,
    probe: Option<VoteProbe>,
    /// Timely and late samples have equal intervals, so `late_fraction` is a share of the time.
    next_sample_us: u64,
    late_fraction: f32,
    straggler_expiry_us: u64,
    next_report_us: u64,
    /// When the peer's report about this provider expires.
    report_expiry_us: u64,
    deferral_expiry_us: u64,
}

#[derive(Default)]
pub(crate) struct DetectorState {
    peers: BTreeMap<ProviderId, PeerRecord>,
    next_announcement_us: u64,
    summary: Arc<StragglerSummary>,
    summary_expiry_us: u64,
    pub hedge_budget: HedgeBudget,
}

impl PeerRecord {
    fn record_sample(&mut self, is_late: bool, now_us: u64) {
        self.late_fraction += SAMPLE_WEIGHT * (f32::from(is_late) - self.late_fraction);
        let limit = if now_us < self.straggler_expiry_us { RENEWAL_LATE_FRACTION } else { ENTRY_LATE_FRACTION };
        if is_late && self.late_fraction > limit {
            self.straggler_expiry_us = now_us + LEASE_US;
        }
    }

    /// Returns true if it has counted a late sample. A peer sends no vote for a round that has ended without it.
    fn expire_probe(&mut self, now_us: u64) -> bool {
        let is_late = self.probe.take_if(|probe| probe.deadline_us < now_us).is_some();
        if is_late {
            self.record_sample(true, now_us);
        }
        is_late
    }
}

impl DetectorState {
    /// Records the vote of `voter` for `value`. `delay_us` is unknown once the round has ended.
    pub fn record_vote(&mut self, voter: ProviderId, value: &RoundValue, delay_us: Option<u64>, now_us: u64) {
        let record = self.peers.entry(voter).or_default();
        record.vote_expiry_us = now_us + VOTE_LIFETIME_US;
        delay_us.into_iter().for_each(|delay_us| record.delay.record_sample(delay_us));
        record.expire_probe(now_us);
        if record.probe.take_if(|probe| probe.proposal == value.proposal).is_some() {
            record.record_sample(false, now_us);
        }
    }

    /// Samples both followers of a round that has its first vote, from `voter`. `other` is `None` if it is disconnected.
    pub fn sample_followers(&mut self, voter: ProviderId, other: Option<ProviderId>, probe: VoteProbe, now_us: u64) {
        for (peer, has_voted) in [(voter, true)].into_iter().chain(other.map(|peer| (peer, false))) {
            let record = self.peers.entry(peer).or_default();
            record.expire_probe(now_us);
            if now_us > record.next_sample_us {
                record.next_sample_us = probe.deadline_us;
                if has_voted { record.record_sample(false, now_us) } else { record.probe = Some(probe) }
            }
        }
    }

    /// Returns true if `peer`, which is a straggler, should be told so now. A report follows only a recent late sample.
    pub fn take_report(&mut self, peer: ProviderId, now_us: u64) -> bool {
        let record = self.peers.entry(peer).or_default();
        let is_due =
            now_us >= record.next_report_us && now_us + LEASE_US < record.straggler_expiry_us + MESSAGE_INTERVAL_US;
        if is_due {
            record.next_report_us = now_us + MESSAGE_INTERVAL_US;
        }
        is_due
    }

    /// Records that `reporter`, one of `peer_count` connected peers, finds the provider `own_id` a straggler.
    ///
    /// Returns true if that provider should announce its deferral now.
    pub fn record_report(&mut self, reporter: ProviderId, own_id: ProviderId, peer_count: usize, now_us: u64) -> bool {
        self.peers.entry(reporter).or_default().report_expiry_us = now_us + LEASE_US;
        let reporter_count = self.peers.values().filter(|record| now_us < record.report_expiry_us).count();
        let is_due = reporter_count >= MIN_REPORTER_COUNT.max(peer_count / PEERS_PER_REPORTER)
            && now_us >= self.next_announcement_us;
        if is_due {
            self.next_announcement_us = now_us + MESSAGE_INTERVAL_US;
            self.record_deferral(own_id, now_us);
        }
        is_due
    }

    pub fn record_deferral(&mut self, provider: ProviderId, now_us: u64) {
        self.peers.entry(provider).or_default().deferral_expiry_us = now_us + LEASE_US;
    }

    pub fn get_summary(&mut self, now_us: u64) -> Arc<StragglerSummary> {
        if now_us >= self.summary_expiry_us {
            (self.summary, self.summary_expiry_us) = (self.build_summary(now_us).into(), now_us + SUMMARY_INTERVAL_US);
        }
        self.summary.clone()
    }

    fn build_summary(&self, now_us: u64) -> StragglerSummary {
        let voters = self.peers.values().filter(|record| now_us < record.vote_expiry_us);
        let mut delays_us = Vec::from_iter(voters.filter_map(|record| record.delay.get_measured_us()));
        let max_count = delays_us.len() / PEERS_PER_STRAGGLER;
        let distance_allowance_us = (max_count > 0 && !crate::is_disabled("detection")).then(|| {
            let index = delays_us.len() - max_count - 1;
            *delays_us.select_nth_unstable(index).1 * 3 / 2
        });
        let mut late = Vec::from_iter(self.peers.iter().filter(|(_, record)| now_us < record.straggler_expiry_us));
        late.sort_by(|(_, first), (_, second)| second.late_fraction.total_cmp(&first.late_fraction));
        let deferring = self.peers.iter().filter(|(_, record)| now_us < record.deferral_expiry_us);
        let decision_delay_us = self.hedge_budget.decision_delay_us * crate::get_tuning(3, 100) / 100;
        let get_wait_us = |record: &PeerRecord| ((1.0 - record.late_fraction) * decision_delay_us as f32) as u64;
        StragglerSummary {
            stragglers: late.into_iter().take(max_count).map(|(peer, record)| (*peer, get_wait_us(record))).collect(),
            decision_delay_us,
            deferring_providers: deferring.map(|(peer, _)| *peer).collect(),
            distance_allowance_us,
        }
    }
}
