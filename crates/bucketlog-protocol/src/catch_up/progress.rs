//! Tracks when a migration's copy is complete, or near enough for a seal.

use bucketlog_proof::{Primaries, ProviderId, SignedCheckpoint};

use super::{CatchUp, RetryTime};
use crate::peers::PeerTable;

#[derive(Default)]
pub(super) struct CopyProgress {
    /// The sources whose checkpoint the log has reached.
    reached_sources: Vec<ProviderId>,
    /// The sources that have sent a valid response.
    answered_sources: Vec<ProviderId>,
    previous_target: Option<PreviousTarget>,
}

/// An earlier target, which is stored when the log passes it.
///
/// While entries arrive faster than one response carries them, no response reaches its own checkpoint.
struct PreviousTarget {
    signed: SignedCheckpoint,
    /// When it was the target, if enough sources had answered by then.
    current_us: Option<u64>,
}

/// Returns true if the answers of `sources`, which are among `primaries`, show where the log ends.
///
/// One source alone could pretend that the log is short, which would start a seal that times out. It suffices only if no
/// second one can answer and a seal is still possible, which is with a link to an unreachable primary.
fn has_enough_sources(sources: &[ProviderId], primaries: &Primaries, peers: &PeerTable) -> bool {
    let others = primaries.0.iter().filter(|primary| !sources.contains(primary)).map(|primary| peers.get(primary));
    let mut linked_others = others.filter(|peer| peer.is_connected).peekable();
    sources.len() >= 2 || (linked_others.peek().is_some() && linked_others.all(|peer| peer.is_unreachable))
}

impl CatchUp {
    pub fn get_previous_target(&self) -> Option<&SignedCheckpoint> {
        self.progress.previous_target.as_ref().map(|previous_target| &previous_target.signed)
    }

    /// Records that the log has reached the checkpoint of `source`. Returns true if that completes the copy.
    pub fn record_reached_source(&mut self, source: ProviderId, primaries: &Primaries, peers: &PeerTable) -> bool {
        let reached_sources = &mut self.progress.reached_sources;
        if reached_sources.contains(&source) {
            return false;
        }
        reached_sources.push(source);
        has_enough_sources(reached_sources, primaries, peers)
    }

    /// Replaces a previous target that `log_size` has passed by `target`, after a valid response of `source`.
    ///
    /// Returns true if the rest of the log arrived within one interval, so that it takes less to copy after a seal.
    pub fn advance_previous_target(
        &mut self,
        source: ProviderId,
        primaries: &Primaries,
        peers: &PeerTable,
        log_size: u64,
        target: Option<&SignedCheckpoint>,
        time: RetryTime,
    ) -> bool {
        let CopyProgress { answered_sources, previous_target, .. } = &mut self.progress;
        if !answered_sources.contains(&source) {
            answered_sources.push(source);
        }
        let passed = previous_target.take_if(|previous_target| previous_target.signed.checkpoint.size <= log_size);
        if previous_target.is_none() {
            let current_us = has_enough_sources(answered_sources, primaries, peers).then_some(time.now_us);
            *previous_target = target.cloned().map(|signed| PreviousTarget { signed, current_us });
        }
        passed.is_some_and(|passed| passed.current_us >= Some(time.now_us.saturating_sub(time.interval_us)))
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::PublicKey;

    use super::*;

    #[test]
    fn one_source_suffices_only_if_every_other_linked_primary_is_unreachable() {
        let primaries = Primaries([0, 1, 2].map(|index| PublicKey([index; 32])));
        // Each state is (is_connected, is_unreachable).
        let (healthy, unreachable, stopped) = ((true, false), (true, true), (false, false));
        for (states, expected) in [
            ([healthy, unreachable, stopped], true),
            ([healthy, unreachable, unreachable], true),
            ([healthy, unreachable, healthy], false),
            ([healthy, healthy, stopped], false),
            ([healthy, (false, true), stopped], false),
            ([unreachable, healthy, healthy], false),
            ([unreachable, stopped, stopped], false),
        ] {
            let mut peers = PeerTable::default();
            for (primary, state) in primaries.0.into_iter().zip(states) {
                let peer = peers.get_mut(primary);
                (peer.is_connected, peer.is_unreachable) = state;
            }
            assert_eq!(has_enough_sources(&primaries.0[..1], &primaries, &peers), expected, "{states:?}");
            assert!(has_enough_sources(&primaries.0[..2], &primaries, &peers));
        }
    }
}
