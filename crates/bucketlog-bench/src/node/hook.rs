//! Wraps one shard of the real provider.

use std::io;
use std::path::Path;

use bucketlog_proof::{Entry, SignedEntry};
use bucketlog_protocol::api::AppendReply;
use bucketlog_protocol::{Identity, Input, LogReader, Message, Output};
use bucketlog_provider::ShardHook;

use super::equivocation::Equivocator;
use super::exit_on_error;
use super::state::{Behavior, get_active_state};
use super::steps::StepWatcher;
use super::tap::StatementTap;

pub struct FaultHook {
    equivocator: Equivocator,
    tap: StatementTap,
    step_watcher: StepWatcher,
}

impl FaultHook {
    pub fn new(identity: &Identity, provider_index: u16, statement_directory: &Path) -> io::Result<Self> {
        let tap = StatementTap::create(statement_directory, identity.key.public_key(), provider_index)?;
        Ok(Self { equivocator: Equivocator::new(identity.clone()), tap, step_watcher: StepWatcher::default() })
    }
}

impl ShardHook for FaultHook {
    fn intercept_inputs(&mut self, inputs: &mut Vec<Input>, _reader: &dyn LogReader) {
        self.tap.add_inputs(inputs);
        self.step_watcher.watch_inputs(inputs);
        if get_active_state().behavior == Behavior::Equivocate {
            inputs.retain(|input| self.equivocator.handle_input(input));
        }
    }

    fn intercept_outputs(&mut self, outputs: &mut Vec<Output>, reader: &dyn LogReader) {
        match get_active_state().behavior {
            Behavior::Honest | Behavior::CorruptCopies => {}
            Behavior::Withhold => outputs.retain(|output| !is_withheld(output)),
            Behavior::SkipCosigning | Behavior::Evade => outputs.retain(|output| !has_cosignature(output)),
            Behavior::Corrupt => outputs.iter_mut().for_each(corrupt_blobs),
            Behavior::Equivocate => self.equivocator.rewrite_outputs(outputs, reader),
        }
        exit_on_error(self.tap.record_outputs(outputs));
        self.step_watcher.watch_outputs(outputs);
    }
}

/// A withholding provider stays connected, posts anchors and issues receipts, but passes on no entry, vote,
/// co-signature or proof.
fn is_withheld(output: &Output) -> bool {
    matches!(output, Output::Send { .. } | Output::Submit(_) | Output::Reply { reply: AppendReply::Saved { .. }, .. })
}

fn has_cosignature(output: &Output) -> bool {
    matches!(
        output,
        Output::Send { message: Message::Commit(_) | Message::Cosign { .. } | Message::Checkpoint(_), .. }
            | Output::Reply { reply: AppendReply::Saved { .. }, .. }
    )
}

pub(super) fn flip_first_bit(entry: &mut Entry) {
    entry.blob = entry.blob.iter().enumerate().map(|(index, byte)| byte ^ u8::from(index == 0)).collect();
}

fn corrupt_blobs(output: &mut Output) {
    let flip_bit = |signed: &SignedEntry| {
        let mut corrupted = signed.clone();
        flip_first_bit(&mut corrupted.entry);
        corrupted
    };
    match output {
        Output::Send { message: Message::Propose(offer), .. } => {
            offer.entries = offer.entries.iter().map(flip_bit).collect()
        }
        Output::Send { message: Message::Forward { entries, .. }, .. } => {
            *entries = entries.iter().map(flip_bit).collect()
        }
        _ => {}
    }
}
