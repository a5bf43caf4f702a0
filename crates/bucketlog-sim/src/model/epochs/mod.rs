//! An exhaustive model of one bucket's migrations.
//!
//! It takes from [`super::RoundModel`] that a round is decided at most once, and only with an honest primary that holds
//! the previous round, so a round is one step here. Each provider reads the ledger's feed at its own pace. The Byzantine
//! provider has signed every possible statement and stores nothing. The simulator checks the real code.

mod state;
mod steps;

use stateright::{Model, Property};

use self::state::{PROVIDER_COUNT, State};
use self::steps::Step;

/// The bounds of one check.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct EpochModel {
    /// The number of migrations that the owner or the ledger's repair requests.
    #[arg(long = "requests", default_value_t = 2)]
    pub request_count: u8,
    #[arg(long = "writes", default_value_t = 1)]
    pub write_count: u8,
    /// With 4, a migration replaces one primary. With 5, it may replace two.
    #[arg(long = "providers", default_value_t = 4, value_parser = clap::value_parser!(u8).range(4..=PROVIDER_COUNT as i64))]
    pub provider_count: u8,
    /// The index of the Byzantine provider. The bucket starts on 0, 1 and 2.
    #[arg(long = "byzantine", value_parser = clap::value_parser!(u8).range(0..PROVIDER_COUNT as i64))]
    pub byzantine_index: Option<u8>,
    /// Removes one rule, to show that the model needs it.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    /// The ledger accepts an activation after the timeout has aborted its epoch.
    LateActivation,
    /// A provider votes in the next epoch as soon as it has co-signed that epoch's first checkpoint.
    EarlyVote,
    /// The ledger activates an epoch on one signature.
    SingleSignature,
    /// The ledger never resumes a sealed bucket on its old primaries.
    NoResumption,
}

const NO_FORK: &str = "no fork";
const NO_LOSS: &str = "an honest active primary holds every saved write";
const ONE_WRITER: &str = "only the active epoch saves writes";
const NOT_BLOCKED: &str = "not blocked";
const FINISHES: &str = "all migrations can finish";

impl EpochModel {
    /// Explores every state. Returns their number, or a violated property with the steps that lead to it.
    pub fn check_states(self, thread_count: usize) -> Result<usize, String> {
        super::explore_states(self, thread_count, &[NO_FORK, NO_LOSS, ONE_WRITER, NOT_BLOCKED], FINISHES)
    }

    fn is_honest(&self, provider: u8) -> bool {
        self.byzantine_index != Some(provider)
    }

    fn holds_saved_writes(&self, state: &State) -> bool {
        let mut honest = state.get_active().members.into_iter().filter(|member| self.is_honest(*member));
        honest.any(|member| state.providers[usize::from(member)].copy.entries.starts_with(&state.saved))
    }

    /// Returns true if the honest active primaries and the ledger cannot get to a write by themselves.
    fn is_blocked(&self, state: &State) -> bool {
        let members = state.get_active().members;
        let mut state = state.clone();
        loop {
            let mut steps = self.list_steps(&state);
            steps.retain(|step| step.is_recovery(|provider| members.contains(&provider) && self.is_honest(provider)));
            if steps.iter().any(|step| matches!(step, Step::Write { .. })) {
                return false;
            }
            let Some(step) = steps.first() else { return true };
            self.apply_step(&mut state, *step);
        }
    }
}

impl Model for EpochModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::new()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(self.list_steps(state));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        self.apply_step(&mut state, step);
        Some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.write_count <= self.write_count && state.seal_count <= self.request_count
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |_, state: &State| !state.is_forked),
            Property::always(NO_LOSS, Self::holds_saved_writes),
            Property::always(ONE_WRITER, |model: &Self, state: &State| {
                let is_foreign =
                    |step: &Step| matches!(step, Step::Write { epoch, .. } if *epoch != state.active_epoch);
                !model.list_steps(state).iter().any(is_foreign)
            }),
            Property::always(NOT_BLOCKED, |model: &Self, state| !model.is_blocked(state)),
            Property::sometimes(FINISHES, |model: &Self, state: &State| {
                state.write_count == model.write_count
                    && state.epochs.iter().filter(|epoch| epoch.log.is_some()).count() > model.request_count.into()
                    && state.retained.is_empty()
            }),
        ]
    }
}
