//! Decides whether a starting provider may write to its disk and sign.
//!
//! An old copy of a disk is as consistent as the current one, so only other nodes can tell them apart. Until
//! [`Startup::get_decision`] returns a [`Decision`], the driver keeps the store read-only and serves only salvages.

use bucketlog_proof::BatchPosition;

use crate::Losses;

/// The number of witnesses that replace the ledger's answer. One of them may lie.
const MIN_WITNESS_COUNT: usize = 2;
/// A witness confirms the local clock if its estimate of ledger time is at most this far from it.
const MAX_CONFIRMING_OFFSET_MS: u64 = 2000;
/// While the ledger distrusts a step of its nodes' clocks, its time is behind them by more than this.
const MIN_LEDGER_LAG_MS: i64 = 3_600_000;

/// What a read-only open has found.
#[derive(Clone, Debug, Default)]
pub struct DiskState {
    /// The latest incarnation that this disk registered.
    pub last_incarnation: Option<u32>,
    /// True if the disk records that another one has registered an incarnation since.
    pub is_superseded: bool,
    pub losses: Losses,
    pub has_lost_state: bool,
    /// True if segments are missing or overlap, as when the directories are from different times.
    pub is_inconsistent: bool,
    /// True if the operator has accepted this disk even if it is outdated.
    pub has_consent: bool,
}

/// The ledger's record of the provider.
#[derive(Clone, Copy, Debug)]
pub struct LedgerAnswer {
    /// `None` if the provider has never registered.
    pub incarnation: Option<u32>,
    pub position: Option<BatchPosition>,
    /// Ledger time minus the local time.
    pub clock_offset_ms: i64,
}

/// What a serving peer knows about the provider.
#[derive(Clone, Copy, Debug)]
pub struct PeerAnswer {
    pub state: WitnessState,
    /// The position in the provider's latest signature that the peer has received. The driver has verified it.
    pub signed_position: Option<BatchPosition>,
    /// The peer's estimate of ledger time, minus the local time.
    pub clock_offset_ms: i64,
}

/// One provider's ability to confirm the disk of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct WitnessState {
    /// True if the ledger has confirmed this provider's own disk in its current session.
    pub is_ledger_confirmed: bool,
    /// The position that the other provider last announced in this session. It is unsigned, so it proves no rollback.
    pub announced_position: Option<BatchPosition>,
}

impl WitnessState {
    fn get_witnessed_position(&self) -> Option<BatchPosition> {
        self.announced_position.filter(|_| self.is_ledger_confirmed)
    }

    /// Returns true if the ledger has confirmed both providers, or one that is a witness of the other.
    ///
    /// A round without the ledger needs links among all three primaries. So at most one of them lacks the ledger's
    /// confirmation, and both others have known it since before its restart.
    pub fn permits_link(&self, peer: &Self) -> bool {
        (self.is_ledger_confirmed && peer.is_ledger_confirmed)
            || self.get_witnessed_position().or(peer.get_witnessed_position()).is_some()
    }
}

#[derive(Clone, Debug)]
pub enum StartupInput {
    Ledger(LedgerAnswer),
    /// The ledger has not answered in time. Without this input, witnesses do not replace it.
    LedgerTimeout,
    /// One answer from each peer that responded in time to one poll of all peers.
    Peers(Vec<PeerAnswer>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Exit, and leave every disk unchanged.
    Refuse(Outdated),
    /// Activate the store, and serve in the disk's incarnation. Unless `is_time_confirmed`, only witnesses vouch for
    /// `clock_offset_ms`, so it must date no proposal.
    Serve { incarnation: u32, is_ledger_confirmed: bool, clock_offset_ms: i64, is_time_confirmed: bool },
    /// Activate the store, and register the next incarnation. If `is_rolled_back`, the disk may lack any of its votes.
    Register { is_rolled_back: bool, clock_offset_ms: i64 },
}

/// The reason why a disk is not the provider's current one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Outdated {
    #[error("its journal has missing or overlapping segments")]
    Inconsistent,
    #[error("it lacks incarnation {0}, which the ledger lists")]
    Superseded(u32),
    #[error("it lacks the position that the ledger has seen, {0:?}")]
    LedgerPosition(BatchPosition),
    #[error("it lacks a position that a peer has seen, {0:?}")]
    PeerPosition(BatchPosition),
}

pub struct Startup<F> {
    disk: DiskState,
    covers_position: F,
    ledger: Option<LedgerAnswer>,
    has_ledger_timed_out: bool,
    /// The latest poll.
    peers: Option<Vec<PeerAnswer>>,
    /// Of the signed positions in all polls that the disk lacks, the one with the lowest incarnation.
    missing_position: Option<BatchPosition>,
}

impl<F: Fn(&BatchPosition) -> bool> Startup<F> {
    /// `covers_position` returns true if the disk's journal reaches a position.
    pub fn new(disk: DiskState, covers_position: F) -> Self {
        Self { disk, covers_position, ledger: None, has_ledger_timed_out: false, peers: None, missing_position: None }
    }

    pub fn handle_input(&mut self, input: StartupInput) {
        match input {
            StartupInput::Ledger(answer) => self.ledger = Some(answer),
            StartupInput::LedgerTimeout => self.has_ledger_timed_out = true,
            StartupInput::Peers(answers) => {
                let positions = answers.iter().filter_map(|answer| answer.signed_position).chain(self.missing_position);
                self.missing_position =
                    positions.filter(|position| self.is_missing(position)).min_by_key(|position| position.incarnation);
                self.peers = Some(answers);
            }
        }
    }

    /// Returns `None` while the provider must wait for more input.
    pub fn get_decision(&self) -> Option<Decision> {
        let (disk, outdated) = (&self.disk, self.find_outdated_reason());
        if let Some(reason) = outdated.filter(|_| !disk.has_consent) {
            return Some(Decision::Refuse(reason));
        }
        let peers = self.peers.as_ref()?;
        let is_current = outdated.is_none() && !disk.has_lost_state && !disk.is_superseded;
        match (disk.last_incarnation.filter(|_| is_current), self.ledger) {
            (Some(incarnation), Some(LedgerAnswer { clock_offset_ms, .. })) => Some(Decision::Serve {
                incarnation,
                is_ledger_confirmed: true,
                clock_offset_ms,
                is_time_confirmed: true,
            }),
            (None, Some(LedgerAnswer { position, clock_offset_ms, .. })) => {
                // The position of a later incarnation shows only that another disk has run.
                let is_lost = |position: BatchPosition| {
                    Some(position.incarnation) <= disk.last_incarnation && self.is_missing(&position)
                };
                let is_rolled_back = position.into_iter().chain(self.missing_position).any(is_lost);
                Some(Decision::Register { is_rolled_back, clock_offset_ms })
            }
            (Some(incarnation), None) if self.has_ledger_timed_out => self.confirm_by_witnesses(incarnation, peers),
            (_, None) => None,
        }
    }

    fn find_outdated_reason(&self) -> Option<Outdated> {
        let (incarnation, position) = self.ledger.map_or((None, None), |answer| (answer.incarnation, answer.position));
        // Only damage leaves a disk with lost state and no incarnation. Its positions still show whether it is current.
        let has_lost_incarnation = self.disk.last_incarnation.is_none() && self.disk.has_lost_state;
        let is_superseded = incarnation > self.disk.last_incarnation && !has_lost_incarnation;
        (self.disk.is_inconsistent.then_some(Outdated::Inconsistent))
            .or(incarnation.filter(|_| is_superseded).map(Outdated::Superseded))
            .or(position.filter(|position| self.is_missing(position)).map(Outdated::LedgerPosition))
            .or(self.missing_position.map(Outdated::PeerPosition))
    }

    fn confirm_by_witnesses(&self, incarnation: u32, peers: &[PeerAnswer]) -> Option<Decision> {
        if peers.iter().filter_map(|peer| peer.state.announced_position).any(|position| self.is_missing(&position)) {
            return None;
        }
        let is_witness = |peer: &&PeerAnswer| {
            peer.state.get_witnessed_position().is_some_and(|position| position.incarnation == incarnation)
        };
        let offsets_ms = peers.iter().filter(is_witness).map(|peer| peer.clock_offset_ms);
        let (mut lagging_offsets_ms, current_offsets_ms): (Vec<i64>, Vec<i64>) =
            offsets_ms.clone().partition(|offset_ms| *offset_ms < -MIN_LEDGER_LAG_MS);
        if lagging_offsets_ms.len() >= MIN_WITNESS_COUNT && current_offsets_ms.len() < MIN_WITNESS_COUNT {
            lagging_offsets_ms.sort_unstable();
            let clock_offset_ms = lagging_offsets_ms[lagging_offsets_ms.len() / 2];
            return Some(Decision::Serve {
                incarnation,
                is_ledger_confirmed: false,
                clock_offset_ms,
                is_time_confirmed: false,
            });
        }
        let (mut offsets_ms, other_offsets_ms): (Vec<i64>, Vec<i64>) =
            offsets_ms.partition(|offset_ms| offset_ms.unsigned_abs() <= MAX_CONFIRMING_OFFSET_MS);
        // Registration is free, so any number of witnesses can lie. They may delay a start, but never date its proposals.
        if offsets_ms.len() < MIN_WITNESS_COUNT || other_offsets_ms.len() >= MIN_WITNESS_COUNT {
            return None;
        }
        // With the local clock there are at least three values, so one wrong value does not determine the median.
        offsets_ms.push(0);
        offsets_ms.sort_unstable();
        let clock_offset_ms = offsets_ms[offsets_ms.len() / 2];
        Some(Decision::Serve { incarnation, is_ledger_confirmed: false, clock_offset_ms, is_time_confirmed: true })
    }

    fn is_missing(&self, position: &BatchPosition) -> bool {
        self.disk.losses.must_cover(position) && !(self.covers_position)(position)
    }
}

#[cfg(test)]
mod tests {
    use super::StartupInput::{LedgerTimeout, Peers};
    use super::*;

    const COVERED: BatchPosition = BatchPosition { incarnation: 2, boot_id: 1, journal_sequence: 10 };
    const MISSING: BatchPosition = BatchPosition { journal_sequence: 11, ..COVERED };
    const NO_PEERS: StartupInput = Peers(Vec::new());

    fn build_disk() -> DiskState {
        DiskState { last_incarnation: Some(2), losses: Losses::from_total_loss(2), ..DiskState::default() }
    }

    fn build_ledger_input(incarnation: u32, position: BatchPosition) -> StartupInput {
        let (incarnation, position) = (Some(incarnation), Some(position));
        StartupInput::Ledger(LedgerAnswer { incarnation, position, clock_offset_ms: 0 })
    }

    fn build_witness(position: BatchPosition) -> PeerAnswer {
        let state = WitnessState { is_ledger_confirmed: true, announced_position: Some(position) };
        PeerAnswer { state, signed_position: None, clock_offset_ms: 0 }
    }

    fn compute_decision(disk: DiskState, inputs: impl IntoIterator<Item = StartupInput>) -> Option<Decision> {
        let mut startup = Startup::new(disk, |position| position.boot_id == 1 && position.journal_sequence <= 10);
        inputs.into_iter().for_each(|input| startup.handle_input(input));
        startup.get_decision()
    }

    fn build_serve(is_ledger_confirmed: bool, clock_offset_ms: i64) -> Option<Decision> {
        Some(Decision::Serve { incarnation: 2, is_ledger_confirmed, clock_offset_ms, is_time_confirmed: true })
    }

    #[test]
    fn ledger_confirms_a_disk_only_after_a_poll_of_the_peers() {
        let ledger = build_ledger_input(2, COVERED);
        assert_eq!(compute_decision(build_disk(), [ledger.clone()]), None);
        assert_eq!(compute_decision(build_disk(), [ledger, NO_PEERS]), build_serve(true, 0));
    }

    #[test]
    fn outdated_disk_is_refused_without_consent_and_registers_with_it() {
        let later = BatchPosition { incarnation: 3, boot_id: 2, journal_sequence: 1 };
        let peer = PeerAnswer { signed_position: Some(MISSING), ..build_witness(COVERED) };
        for (inputs, reason, is_rolled_back) in [
            (vec![build_ledger_input(2, MISSING)], Outdated::LedgerPosition(MISSING), true),
            (vec![build_ledger_input(3, later)], Outdated::Superseded(3), false),
            (vec![Peers(vec![peer]), build_ledger_input(2, COVERED)], Outdated::PeerPosition(MISSING), true),
        ] {
            let inputs = inputs.into_iter().chain([NO_PEERS]);
            assert_eq!(compute_decision(build_disk(), inputs.clone()), Some(Decision::Refuse(reason)));
            let decision = compute_decision(DiskState { has_consent: true, ..build_disk() }, inputs);
            assert_eq!(decision, Some(Decision::Register { is_rolled_back, clock_offset_ms: 0 }));
        }
    }

    #[test]
    fn inconsistent_disk_is_refused_without_any_answer() {
        let disk = DiskState { is_inconsistent: true, has_lost_state: true, ..DiskState::default() };
        assert_eq!(compute_decision(disk, []), Some(Decision::Refuse(Outdated::Inconsistent)));
    }

    #[test]
    fn disk_without_an_incarnation_needs_consent_unless_it_is_damaged_but_current_or_the_provider_is_new() {
        let register = Some(Decision::Register { is_rolled_back: false, clock_offset_ms: 0 });
        let unregistered = StartupInput::Ledger(LedgerAnswer { incarnation: None, position: None, clock_offset_ms: 0 });
        assert_eq!(compute_decision(DiskState::default(), [unregistered, NO_PEERS]), register);
        let inputs = [build_ledger_input(2, MISSING), NO_PEERS];
        let refusal = Some(Decision::Refuse(Outdated::Superseded(2)));
        assert_eq!(compute_decision(DiskState::default(), inputs.clone()), refusal);
        let damaged = DiskState { has_lost_state: true, ..DiskState::default() };
        let refusal = Some(Decision::Refuse(Outdated::LedgerPosition(MISSING)));
        assert_eq!(compute_decision(damaged.clone(), inputs), refusal);
        assert_eq!(compute_decision(damaged, [build_ledger_input(2, COVERED), NO_PEERS]), register);
    }

    #[test]
    fn two_witnesses_replace_the_ledger_only_after_its_timeout_and_for_an_intact_disk() {
        let peers = Peers(vec![build_witness(COVERED); 2]);
        assert_eq!(compute_decision(build_disk(), [peers.clone()]), None);
        assert_eq!(compute_decision(build_disk(), [peers.clone(), LedgerTimeout]), build_serve(false, 0));
        let disk = DiskState { has_lost_state: true, has_consent: true, ..build_disk() };
        assert_eq!(compute_decision(disk, [peers, LedgerTimeout]), None);
    }

    #[test]
    fn unconfirmed_or_uninformed_peer_is_no_witness() {
        let witness = build_witness(COVERED);
        for state in [
            WitnessState { is_ledger_confirmed: false, ..witness.state },
            WitnessState { announced_position: None, ..witness.state },
            build_witness(BatchPosition { incarnation: 1, ..COVERED }).state,
        ] {
            let peers = Peers(vec![witness, PeerAnswer { state, ..witness }]);
            assert_eq!(compute_decision(build_disk(), [peers, LedgerTimeout]), None, "{state:?}");
        }
    }

    #[test]
    fn missing_announced_position_delays_the_start_until_the_ledger_answers() {
        let inputs = [Peers([COVERED, COVERED, MISSING].map(build_witness).into()), LedgerTimeout];
        assert_eq!(compute_decision(build_disk(), inputs.clone()), None);
        let inputs = inputs.into_iter().chain([build_ledger_input(2, COVERED)]);
        assert_eq!(compute_decision(build_disk(), inputs), build_serve(true, 0));
    }

    #[test]
    fn witnesses_replace_the_ledger_only_if_two_confirm_the_local_clock_and_no_two_contradict_it() {
        const HOUR_MS: i64 = 3_600_000;
        for (offsets_ms, expected_ms) in [
            (vec![3, 5], Some(3)),
            (vec![3, 5, i64::MAX], Some(3)),
            (vec![-3, -5, i64::MIN], Some(-3)),
            (vec![i64::MAX, 2], None),
            (vec![HOUR_MS, HOUR_MS + 2], None),
            (vec![3, 5, -HOUR_MS, -HOUR_MS], None),
            ([vec![HOUR_MS; 2], vec![0; 60]].concat(), None),
        ] {
            let peers =
                offsets_ms.iter().map(|&clock_offset_ms| PeerAnswer { clock_offset_ms, ..build_witness(COVERED) });
            let decision = compute_decision(build_disk(), [Peers(peers.collect()), LedgerTimeout]);
            assert_eq!(decision, expected_ms.and_then(|offset_ms| build_serve(false, offset_ms)), "{offsets_ms:?}");
        }
    }

    #[test]
    fn witnesses_that_report_lagging_ledger_time_confirm_the_disk_but_not_the_time() {
        const LAG_MS: i64 = -5 * 24 * 3_600_000;
        for (offsets_ms, expected_ms) in [
            (vec![LAG_MS, LAG_MS - 2], Some(LAG_MS)),
            (vec![LAG_MS, LAG_MS, i64::MIN, 0], Some(LAG_MS)),
            (vec![LAG_MS, 0], None),
            (vec![LAG_MS, LAG_MS, 3, 5], None),
        ] {
            let peers =
                offsets_ms.iter().map(|&clock_offset_ms| PeerAnswer { clock_offset_ms, ..build_witness(COVERED) });
            let expected = expected_ms.map(|clock_offset_ms| Decision::Serve {
                incarnation: 2,
                is_ledger_confirmed: false,
                clock_offset_ms,
                is_time_confirmed: false,
            });
            assert_eq!(
                compute_decision(build_disk(), [Peers(peers.collect()), LedgerTimeout]),
                expected,
                "{offsets_ms:?}"
            );
        }
    }
}
