//! What a shard knows about other providers. Health is tracked per peer, not per bucket.

use bucketlog_proof::{Primaries, ProviderId, ProviderRecord};
use foldhash::HashMap;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Peer {
    /// The latest incarnation in the ledger's feed, or 0.
    pub incarnation: u32,
    pub is_connected: bool,
    /// True if the ledger lists the provider as active.
    pub is_active: bool,
    /// True from a late vote until a timely one. Rounds do not wait for a slow peer.
    pub is_slow: bool,
    /// When the peer last voted or yielded in one of this shard's rounds.
    pub last_support_us: u64,
    /// Until this time, the peer is taken to accept no proposal, as with a full disk or a paused process.
    pub silent_until_us: u64,
}

impl Peer {
    pub fn record_support(&mut self, now_us: u64) {
        (self.is_slow, self.last_support_us, self.silent_until_us) = (false, now_us, 0);
    }

    pub fn is_responsive(&self) -> bool {
        self.is_connected && !self.is_slow
    }
}

#[derive(Default)]
pub(crate) struct PeerTable {
    peers: HashMap<ProviderId, Peer>,
    pub link_secrets: HashMap<ProviderId, crate::LinkSecret>,
}

impl PeerTable {
    pub fn get(&self, provider: &ProviderId) -> Peer {
        self.peers.get(provider).copied().unwrap_or_default()
    }

    pub fn get_mut(&mut self, provider: ProviderId) -> &mut Peer {
        self.peers.entry(provider).or_default()
    }

    pub fn apply_record(&mut self, record: &ProviderRecord) {
        let peer = self.get_mut(record.provider);
        peer.incarnation = peer.incarnation.max(record.incarnation);
        peer.is_active = record.status.is_serving();
    }

    pub fn get_incarnations(&self, primaries: &Primaries) -> [u32; 3] {
        primaries.0.each_ref().map(|primary| self.get(primary).incarnation)
    }
}
