//! Stops a provider exactly at a step of a migration, so that the schedule's next rows hit it there.

use std::sync::atomic::{AtomicU32, Ordering};

use bucketlog_proof::{Checkpoint, MigrationRecord};
use bucketlog_protocol::{Input, Message, Output};
use clap::ValueEnum;
use nix::sys::signal::{Signal, raise};
use serde::{Deserialize, Serialize};

use super::exit_on_error;
use super::state::get_active_state;

/// The serial number of the last request that has stopped this process.
static LAST_SERIAL: AtomicU32 = AtomicU32::new(0);

/// The provider stops before it sends or handles the step's message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum Step {
    Fetch,
    Ready,
    SealProposal,
    SealCosignature,
    SealCheckpoint,
    FirstCosignature,
    Activation,
    Release,
}

#[derive(Default)]
pub struct StepWatcher {
    last_seal: Option<Checkpoint>,
}

impl StepWatcher {
    pub fn watch_inputs(&mut self, inputs: &[Input]) {
        pause_at_step(inputs.iter().filter_map(|input| match input {
            Input::Message { message, .. } => self.classify_message(message),
            Input::Migration(MigrationRecord::Activated { .. }) => Some(Step::Activation),
            Input::Migration(MigrationRecord::Released { .. }) => Some(Step::Release),
            _ => None,
        }));
    }

    pub fn watch_outputs(&mut self, outputs: &[Output]) {
        pause_at_step(outputs.iter().filter_map(|output| match output {
            Output::Send { message, .. } => self.classify_message(message),
            Output::Fetch { .. } => Some(Step::Fetch),
            _ => None,
        }));
    }

    fn classify_message(&mut self, message: &Message) -> Option<Step> {
        match message {
            Message::Ready { .. } => Some(Step::Ready),
            Message::Propose(offer) if offer.proposal.is_seal() => Some(Step::SealProposal),
            Message::Commit(commit) if commit.checkpoint.is_sealed => Some(Step::SealCosignature),
            Message::Checkpoint(signed) if signed.checkpoint.is_sealed => {
                self.last_seal = Some(signed.checkpoint);
                Some(Step::SealCheckpoint)
            }
            Message::Cosign { checkpoint, .. } => {
                (self.last_seal?.to_successor(checkpoint.epoch)? == *checkpoint).then_some(Step::FirstCosignature)
            }
            _ => None,
        }
    }
}

fn pause_at_step(mut steps: impl Iterator<Item = Step>) {
    if let Some((expected, serial)) = get_active_state().pause_request
        && steps.any(|step| step == expected)
        && LAST_SERIAL.swap(serial, Ordering::Relaxed) != serial
    {
        exit_on_error(raise(Signal::SIGSTOP));
    }
}
