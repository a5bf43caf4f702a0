//! An exhaustive model of one bucket's rounds, checked with stateright.
//!
//! The voting rules are the protocol's own [`bucketlog_protocol::ballot::Ballot`]. The ledger, catch-up and the
//! exchange of reports are abstractions, whose real code the simulator checks. The Byzantine primary has signed every
//! possible statement. Blobs and timeouts are not modeled, and [`EpochModel`] covers epochs.

mod attempts;
mod authenticators;
mod epochs;
mod locks;
mod startup;
mod state;
mod steps;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model, Property};

pub use self::attempts::AttemptModel;
pub use self::authenticators::EntryRule;
pub use self::epochs::{EpochModel, Flaw};
pub use self::startup::StartupModel;
use self::state::{MAX_ROUND_COUNT, State, VALUE_COUNT};
use self::steps::Step;

const BYZANTINE_INDEX: usize = 0;
const ALL_PRIMARIES: [usize; 3] = [0, 1, 2];

/// The bounds of one check.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct RoundModel {
    #[arg(long = "rounds", default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=MAX_ROUND_COUNT as i64))]
    pub round_count: u8,
    /// Makes one primary Byzantine.
    #[arg(long = "byzantine")]
    pub has_byzantine_primary: bool,
    /// The number of honest primaries that may lose their disks, once each and at any time.
    #[arg(long = "disk-losses", default_value_t = 0)]
    pub disk_loss_count: usize,
    /// How many of those get their disks back intact, after a run on another disk that has not claimed the bucket.
    /// Unless it is 0, all losses happen at once.
    #[arg(long = "returned-disks", default_value_t = 0)]
    pub returned_disk_count: usize,
    /// The most proposals that compete in one round.
    #[arg(long = "values", default_value_t = VALUE_COUNT)]
    pub max_value_count: usize,
    /// What a primary requires of entries before it supports them.
    #[arg(long, value_enum, default_value_t)]
    pub entry_rule: EntryRule,
}

impl RoundModel {
    /// Explores every state. Returns their number, or a violated property with the steps that lead to it.
    pub fn check_states(self, thread_count: usize) -> Result<usize, String> {
        explore_states(self, thread_count, &[NO_FORK, NO_FORGERY, NOT_BLOCKED], FINISHES)
    }

    fn is_honest(&self, index: usize) -> bool {
        !self.has_byzantine_primary || index != BYZANTINE_INDEX
    }

    fn list_honest(&self) -> impl Iterator<Item = usize> {
        ALL_PRIMARIES.into_iter().filter(|index| self.is_honest(*index))
    }

    /// Returns true if two honest primaries that are not faulty cannot continue with the ledger alone, or if three
    /// honest ones cannot although one of them holds each outcome.
    ///
    /// Protocol steps cannot repeat forever and lead to states that are checked too. So if no state is blocked, each
    /// group has a path to the end of the last round from every state.
    fn is_blocked(&self, state: &State) -> bool {
        let is_usable = |index: &usize| self.is_honest(*index) && !state.is_faulty(*index);
        let is_outcome_held = |round: u8| {
            state.rounds[usize::from(round)].outcome.is_none()
                || self.list_honest().any(|index| state.holds_outcome(index, round))
        };
        let pairs = [[0, 1], [0, 2], [1, 2]];
        pairs.iter().any(|pair| pair.iter().all(is_usable) && self.is_group_blocked(state, pair))
            || (!self.has_byzantine_primary
                && (0..self.round_count).all(is_outcome_held)
                && self.is_group_blocked(state, &ALL_PRIMARIES))
    }

    fn is_group_blocked(&self, state: &State, group: &[usize]) -> bool {
        let mut steps = Vec::new();
        self.list_protocol_steps(state, group, &mut steps);
        group.iter().any(|index| state.replicas[*index].round < self.round_count)
            && steps.into_iter().all(|step| self.apply_step(state, step).is_none())
    }

    /// Returns true if every round has finished after all permitted disk losses, which shows that they were explored.
    fn is_finished(&self, state: &State) -> bool {
        self.list_honest().all(|index| state.replicas[index].round == self.round_count && !state.is_faulty(index))
            && self.list_honest().filter(|index| state.incarnations[*index] > 1).count() == self.disk_loss_count
    }
}

const NO_FORK: &str = "no fork";
const NO_FORGERY: &str = "no forged entry";
const NOT_BLOCKED: &str = "not blocked";
const FINISHES: &str = "all rounds can finish";

impl Model for RoundModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        self.list_initial_states()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.list_protocol_steps(state, &ALL_PRIMARIES, steps);
        self.list_other_steps(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        self.apply_step(state, step)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.rounds.iter().all(|record| record.count_values() <= self.max_value_count)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |_, state: &State| !state.is_forked),
            Property::always(NO_FORGERY, |_, state: &State| !state.has_supported_forgery()),
            Property::always(NOT_BLOCKED, |model: &Self, state| !model.is_blocked(state)),
            Property::sometimes(FINISHES, Self::is_finished),
        ]
    }
}

/// Checks that all of `invariants` always hold, and that the property `goal` holds in some state.
fn explore_states<M>(
    model: M,
    thread_count: usize,
    invariants: &[&'static str],
    goal: &'static str,
) -> Result<usize, String>
where
    M: Model<State: Hash + PartialEq + Clone + Send + Sync, Action: Debug + PartialEq + Clone> + Send + Sync + 'static,
{
    let builder = model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_bfs().join();
    for name in invariants {
        if let Some(path) = checker.discovery(name) {
            let steps: Vec<String> = path.into_actions().iter().map(|step| format!("  {step:?}")).collect();
            return Err(format!("violated \"{name}\" after:\n{}", steps.join("\n")));
        }
    }
    match checker.discovery(goal) {
        Some(_) => Ok(checker.unique_state_count()),
        None => Err(format!("violated \"{goal}\"")),
    }
}
