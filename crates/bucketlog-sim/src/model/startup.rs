//! An exhaustive model of restarts on old disks, with the protocol's own [`Startup`] and link rule.
//!
//! Three primaries save writes without the ledger. Each may stop, return to its disk from before all writes, and reach any
//! subset of the other nodes when it starts. Two further providers are witnesses that have missed every write.

use bucketlog_proof::BatchPosition;
use bucketlog_protocol::Losses;
use bucketlog_protocol::startup::{Decision, DiskState, LedgerAnswer, PeerAnswer, Startup, StartupInput, WitnessState};
use stateright::{Model, Property};

use super::{ALL_PRIMARIES, BYZANTINE_INDEX, explore_states};

const WRITE_COUNT: u8 = 2;
const NO_ANCHORED_FORK: &str = "no write is replaced after an honest primary has anchored it";
const NO_OLD_START: &str = "no disk is activated that lacks a position which a responding node has seen";
const NO_FORK: &str = "no write is replaced";
const SAVES_AFTER_RESTART: &str = "a primary that restarted without the ledger saves a write";

#[derive(Clone, Copy, Debug)]
pub struct StartupModel {
    /// The Byzantine primary signs any write, claims to be a witness, and hides every position that it has seen.
    pub has_byzantine_primary: bool,
    pub max_stop_count: u8,
    pub max_rollback_count: u8,
    /// Also requires that a write which no primary has anchored is never replaced.
    pub protects_unanchored_writes: bool,
    /// Links any two serving providers, instead of applying [`WitnessState::permits_link`].
    pub ignores_link_rule: bool,
    /// A primary that the ledger confirms also takes its peers' anchors from it, in place of their announcements.
    pub adopts_anchors: bool,
}

/// The set of writes that a disk holds or that a position covers, with one bit for each write.
type WriteSet = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Session {
    is_ledger_confirmed: bool,
    /// What each other primary has announced.
    announced: [Option<WriteSet>; 3],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// A disk also holds the other primaries' signatures of its writes.
    disks: [WriteSet; 3],
    sessions: [Option<Session>; 3],
    anchors: [WriteSet; 3],
    write_count: u8,
    stop_count: u8,
    rollback_count: u8,
    replaced_writes: WriteSet,
    has_replaced_anchored_write: bool,
    has_old_start: bool,
    has_saved_after_restart: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Stop(usize),
    RollBack(usize),
    /// Bit `n` of `peer_mask` makes primary `n` respond. The starting primary's own bit stands for the two witnesses.
    Start {
        index: usize,
        reaches_ledger: bool,
        peer_mask: u8,
    },
    Anchor(usize),
    Announce(usize, usize),
    Write,
}

fn build_position(writes: WriteSet) -> BatchPosition {
    BatchPosition { incarnation: 1, boot_id: 0, journal_sequence: writes.into() }
}

fn covers_writes(disk: WriteSet, writes: WriteSet) -> bool {
    writes & !disk == 0
}

const STALE_WITNESS: (bool, Option<WriteSet>) = (true, Some(0));

fn build_witness_state((is_ledger_confirmed, announced): (bool, Option<WriteSet>)) -> WitnessState {
    WitnessState { is_ledger_confirmed, announced_position: announced.map(build_position) }
}

impl StartupModel {
    /// Explores every state. Returns their number, or a violated property with the steps that lead to it.
    pub fn check_states(self, thread_count: usize) -> Result<usize, String> {
        explore_states(self, thread_count, &[NO_ANCHORED_FORK, NO_OLD_START, NO_FORK], SAVES_AFTER_RESTART)
    }

    fn list_honest(&self) -> impl Iterator<Item = usize> {
        ALL_PRIMARIES.into_iter().filter(|index| !self.has_byzantine_primary || *index != BYZANTINE_INDEX)
    }

    /// Returns what primary `sender` tells primary `recipient`, and the signed writes that it shows, if it is serving.
    fn get_hello(&self, state: &State, sender: usize, recipient: usize) -> Option<(WitnessState, WriteSet)> {
        if self.list_honest().all(|index| index != sender) {
            return Some((build_witness_state(STALE_WITNESS), 0));
        }
        let session = state.sessions[sender]?;
        Some((build_witness_state((session.is_ledger_confirmed, session.announced[recipient])), state.disks[sender]))
    }

    /// Returns true if the handshake succeeds at each honest end.
    fn can_link(&self, state: &State, first: usize, second: usize) -> bool {
        let accepts_hello = |own: usize, peer: usize| {
            let hellos = self.get_hello(state, own, peer).zip(self.get_hello(state, peer, own));
            hellos.is_some_and(|((own_state, _), (peer_state, signed))| {
                self.list_honest().all(|index| index != own)
                    || covers_writes(state.disks[own], signed)
                        && (self.ignores_link_rule || own_state.permits_link(&peer_state))
            })
        };
        accepts_hello(first, second) && accepts_hello(second, first)
    }

    fn start_primary(&self, state: &mut State, index: usize, reaches_ledger: bool, peer_mask: u8) -> Option<()> {
        let (disk, anchor) = (state.disks[index], state.anchors[index]);
        let mut hellos = Vec::new();
        for peer in ALL_PRIMARIES.into_iter().filter(|peer| peer_mask & (1 << peer) != 0) {
            match peer == index {
                true => hellos.extend([(build_witness_state(STALE_WITNESS), 0); 2]),
                false => hellos.push(self.get_hello(state, peer, index)?),
            }
        }
        let disk_state =
            DiskState { last_incarnation: Some(1), losses: Losses::from_total_loss(1), ..DiskState::default() };
        let mut startup = Startup::new(disk_state, |position| covers_writes(disk, position.journal_sequence as u8));
        let build_answer = |&(state, signed): &(WitnessState, WriteSet)| PeerAnswer {
            state,
            signed_position: Some(build_position(signed)),
            clock_offset_ms: 0,
        };
        startup.handle_input(StartupInput::Peers(hellos.iter().map(build_answer).collect()));
        let answer = LedgerAnswer { incarnation: Some(1), position: Some(build_position(anchor)), clock_offset_ms: 0 };
        startup.handle_input(if reaches_ledger { StartupInput::Ledger(answer) } else { StartupInput::LedgerTimeout });
        let Decision::Serve { is_ledger_confirmed, .. } = startup.get_decision()? else { return None };
        let mut seen = hellos.iter().map(|(_, signed)| *signed).chain(reaches_ledger.then_some(anchor));
        state.has_old_start |= seen.any(|writes| !covers_writes(disk, writes));
        let announced = state.anchors.map(|anchor| (self.adopts_anchors && is_ledger_confirmed).then_some(anchor));
        state.sessions[index] = Some(Session { is_ledger_confirmed, announced });
        Some(())
    }

    fn save_write(&self, state: &mut State) -> Option<()> {
        [(0, 1), (0, 2), (1, 2)].into_iter().all(|(first, second)| self.can_link(state, first, second)).then_some(())?;
        let write = 1 << state.write_count;
        for index in self.list_honest() {
            let replaced_writes = (write - 1) & !state.disks[index];
            state.replaced_writes |= replaced_writes;
            state.has_replaced_anchored_write |= state.anchors.iter().any(|anchor| anchor & replaced_writes != 0);
            state.has_saved_after_restart |= !state.sessions[index]?.is_ledger_confirmed && state.rollback_count == 0;
            state.disks[index] |= write;
        }
        state.write_count += 1;
        Some(())
    }
}

impl Model for StartupModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let session = Session { is_ledger_confirmed: true, announced: [Some(0); 3] };
        vec![State { sessions: [Some(session); 3], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.write_count == WRITE_COUNT {
            return;
        }
        steps.push(Step::Write);
        for index in self.list_honest() {
            if state.sessions[index].is_some() {
                steps.push(Step::Anchor(index));
                steps.extend((state.stop_count < self.max_stop_count).then_some(Step::Stop(index)));
                steps.extend(self.list_honest().filter(|peer| *peer != index).map(|peer| Step::Announce(index, peer)));
                continue;
            }
            steps.extend((state.rollback_count < self.max_rollback_count).then_some(Step::RollBack(index)));
            for peer_mask in 0..8 {
                steps.extend([false, true].map(|reaches_ledger| Step::Start { index, reaches_ledger, peer_mask }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Stop(index) => (state.sessions[index], state.stop_count) = (None, state.stop_count + 1),
            Step::RollBack(index) => (state.disks[index], state.rollback_count) = (0, state.rollback_count + 1),
            Step::Start { index, reaches_ledger, peer_mask } => {
                self.start_primary(&mut state, index, reaches_ledger, peer_mask)?;
            }
            // A session compares the ledger's position with its disk before its first anchor.
            Step::Anchor(index) if !covers_writes(state.disks[index], state.anchors[index]) => {
                state.sessions[index] = None;
            }
            Step::Anchor(index) => {
                state.sessions[index].as_mut()?.is_ledger_confirmed = true;
                state.anchors[index] = state.disks[index];
            }
            Step::Announce(sender, recipient) => {
                self.can_link(&state, sender, recipient).then_some(())?;
                state.sessions[recipient].as_mut()?.announced[sender] = Some(state.disks[sender]);
            }
            Step::Write => self.save_write(&mut state)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_ANCHORED_FORK, |_, state: &State| !state.has_replaced_anchored_write),
            Property::always(NO_OLD_START, |_, state: &State| !state.has_old_start),
            Property::always(NO_FORK, |model: &Self, state: &State| {
                !model.protects_unanchored_writes || state.replaced_writes == 0
            }),
            Property::sometimes(SAVES_AFTER_RESTART, |_, state: &State| state.has_saved_after_restart),
        ]
    }
}
