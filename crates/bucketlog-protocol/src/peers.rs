//! What a shard knows about other providers. Health is tracked per peer, not per bucket.

use std::sync::Arc;

use bucketlog_proof::{Digest, ProviderId, ProviderRecord, ProviderStatus};
use foldhash::HashMap;

use crate::fetch_progress::FetchProgress;
use crate::fetch_queue::FetchKey;
use crate::send_window::{SendWindow, SendWindows};
use crate::stragglers::StragglerSummary;
use crate::timing::{PeerDelay, Timeouts};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Peer {
    /// The latest incarnation in the ledger's feed, or 0.
    pub incarnation: u32,
    pub is_connected: bool,
    /// True once a link has come up, which follows the check of this provider's disk. See [`crate::rollback`].
    pub has_confirmed_disk: bool,
    /// When the current link came up. Earlier messages may have been lost.
    pub connected_us: u64,
    /// True if the ledger lists the provider as active.
    pub is_active: bool,
    /// True if the ledger has found the provider absent from rounds.
    pub is_deprioritized: bool,
    /// True if the provider has reported that it accepts no connection. Fetches from it then fail, even with a link.
    pub is_unreachable: bool,
    /// True from a vote timeout during which the peer sent no timely vote in any bucket, until its next timely vote.
    /// Rounds do not wait for a slow peer.
    is_slow: bool,
    timely_vote_us: u64,
    /// `None` unless the peer is a straggler. This and `is_deferring` are copied from the [`StragglerSummary`].
    pub straggler_wait_us: Option<u64>,
    pub is_deferring: bool,
    pub delay: PeerDelay,
    /// One proposal whose round did not wait for the peer, and when it was sent. Its vote still measures `delay`.
    probe: Option<(Digest, u64)>,
    /// When the peer last voted or yielded in one of this shard's rounds.
    pub last_support_us: u64,
    /// Until this time, the peer is taken to accept no proposal, as with a full disk or a paused process.
    pub silent_until_us: u64,
    /// Until this time, the peer is the last source of a catch-up, because a fetch from it has timed out.
    pub last_source_until_us: u64,
}

impl Peer {
    pub fn record_support(&mut self, now_us: u64) {
        (self.last_support_us, self.silent_until_us) = (now_us, 0);
    }

    /// Records a vote for a proposal that was sent once, at `sent_us`.
    pub fn record_vote(&mut self, sent_us: u64, now_us: u64, timeouts: &Timeouts) {
        self.delay.record_sample(now_us - sent_us);
        if now_us - sent_us < timeouts.get_peer_us(&self.delay) {
            (self.is_slow, self.timely_vote_us) = (false, now_us);
        }
    }

    /// Records a vote for `proposal`, whose round has ended.
    pub fn record_late_vote(&mut self, proposal: &Digest, now_us: u64, timeouts: &Timeouts) {
        if let Some((_, sent_us)) = self.probe.take_if(|(probe, _)| probe == proposal) {
            self.record_vote(sent_us, now_us, timeouts);
        }
    }

    /// Records that a wait for the peer, which began at `start_us`, has timed out.
    pub fn record_timeout(&mut self, start_us: u64) {
        self.is_slow |= self.timely_vote_us <= start_us;
    }

    /// Makes `proposal` the probe, unless the vote for the previous one can still be timely.
    pub fn set_probe(&mut self, proposal: Digest, sent_us: u64, timeouts: &Timeouts) {
        if self.probe.is_none_or(|(_, probe_us)| probe_us + timeouts.get_retry_us() <= sent_us) {
            self.probe = Some((proposal, sent_us));
        }
    }

    /// Returns true if a round waits for the peer's vote, unless it is hedged.
    pub fn is_awaited(&self) -> bool {
        self.is_connected && !self.is_slow
    }

    pub fn can_lead(&self) -> bool {
        self.is_connected && self.is_active && !self.is_deferring
    }

    pub fn is_responsive(&self) -> bool {
        self.is_awaited() && self.straggler_wait_us.is_none()
    }
}

#[derive(Default)]
pub(crate) struct PeerTable {
    peers: indexmap::IndexMap<ProviderId, (Peer, Arc<SendWindow>), foldhash::fast::RandomState>,
    windows: SendWindows,
    pub link_secrets: HashMap<ProviderId, crate::LinkSecret>,
    pub fetch_progress: HashMap<ProviderId, FetchProgress>,
}

impl PeerTable {
    pub fn new(windows: SendWindows) -> Self {
        Self {
            peers: Default::default(),
            windows,
            link_secrets: HashMap::default(),
            fetch_progress: HashMap::default(),
        }
    }

    pub fn get(&self, provider: &ProviderId) -> Peer {
        self.peers.get(provider).map(|(peer, _)| *peer).unwrap_or_default()
    }

    pub fn get_mut(&mut self, provider: ProviderId) -> &mut Peer {
        let key = self.get_key(provider);
        &mut self.peers[key.0 as usize].0
    }

    pub fn get_window(&self, key: PeerKey) -> &Arc<SendWindow> {
        &self.peers[key.0 as usize].1
    }

    /// Returns how long a fetch from `provider` is known to take at `time_us`, or 0.
    pub fn get_call_duration_us(&self, provider: &ProviderId, time_us: u64) -> u64 {
        self.fetch_progress.get(provider).map_or(0, |progress| progress.get_call_duration_us(time_us))
    }

    pub fn get_call_start_us(&self, provider: &ProviderId, key: FetchKey) -> Option<u64> {
        self.fetch_progress.get(provider)?.get_call_start_us(key)
    }

    pub fn apply_record(&mut self, record: &ProviderRecord) {
        let peer = self.get_mut(record.provider);
        peer.incarnation = peer.incarnation.max(record.incarnation);
        peer.is_active = record.status.is_serving();
        peer.is_deprioritized = record.status == ProviderStatus::Deprioritized;
        peer.is_unreachable = record.status == ProviderStatus::Unreachable;
    }

    /// Sets the flags of the providers that `summary` names to `value`.
    pub fn set_straggler_flags(&mut self, summary: &StragglerSummary, value: bool) {
        for &(provider, wait_us) in &summary.stragglers {
            self.get_mut(provider).straggler_wait_us = value.then_some(wait_us);
        }
        summary.deferring_providers.iter().for_each(|provider| self.get_mut(*provider).is_deferring = value);
    }

    pub fn list_providers(&self, predicate: fn(&Peer) -> bool) -> impl Iterator<Item = ProviderId> {
        self.peers.iter().filter(move |(_, (peer, _))| predicate(peer)).map(|(provider, _)| *provider)
    }

    pub fn get_key(&mut self, provider: ProviderId) -> PeerKey {
        let entry = self.peers.entry(provider);
        let key = PeerKey(entry.index() as u32);
        entry.or_insert_with(|| (Peer::default(), self.windows.get_window(provider)));
        key
    }
}

/// Finds a peer without hashing its ID. Peers are never removed.
#[derive(Clone, Copy)]
pub(crate) struct PeerKey(u32);

impl std::ops::Index<PeerKey> for PeerTable {
    type Output = Peer;

    fn index(&self, key: PeerKey) -> &Peer {
        &self.peers[key.0 as usize].0
    }
}
