//! The steps of the migration model.

use std::collections::BTreeSet;

use super::state::{Epoch, Log, MEMBER_SETS, PROVIDER_COUNT, Record, State};
use super::{EpochModel, Flaw};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    ReadFeed(u8),
    /// `provider` copies the log of `source`.
    Copy {
        provider: u8,
        source: u8,
    },
    /// The provider co-signs the first checkpoint of the open migration that it knows.
    Cosign(u8),
    Confirm(u8),
    /// Two primaries decide and co-sign a round. The third catches up by `Copy`.
    Write {
        epoch: u8,
        pair: [u8; 2],
    },
    Seal {
        epoch: u8,
        pair: [u8; 2],
    },
    Request([u8; 3]),
    PostSeal,
    /// A timeout, a cancellation, or a destination that is full or dead.
    Abort,
    Activate(u8),
}

impl Step {
    /// Returns true if the step leads toward a write, and needs only the ledger and providers that `is_available`.
    pub fn is_recovery(&self, is_available: impl Fn(u8) -> bool) -> bool {
        match *self {
            Self::ReadFeed(provider) | Self::Cosign(provider) => is_available(provider),
            Self::Copy { provider, source } => is_available(provider) && is_available(source),
            Self::Write { pair, .. } => pair.into_iter().all(is_available),
            Self::PostSeal | Self::Abort | Self::Activate(_) => true,
            Self::Confirm(_) | Self::Seal { .. } | Self::Request(_) => false,
        }
    }
}

impl EpochModel {
    pub(super) fn list_steps(&self, state: &State) -> Vec<Step> {
        let mut steps = Vec::new();
        self.list_ledger_steps(state, &mut steps);
        (0..PROVIDER_COUNT).for_each(|provider| self.list_provider_steps(state, provider, &mut steps));
        for (record, epoch) in state.epochs.iter().zip(0..) {
            let Some(log) = record.log.as_ref().filter(|log| !log.is_sealed) else { continue };
            let can_vote = |member: &u8| {
                let provider = &state.providers[usize::from(*member)];
                !self.is_honest(*member) || (provider.active_epoch == Some(epoch) && provider.copy == *log)
            };
            let [first, second, third] = record.members;
            for pair in
                [[first, second], [first, third], [second, third]].into_iter().filter(|pair| pair.iter().all(can_vote))
            {
                steps.push(Step::Write { epoch, pair });
                // A seal may come at any time after a migration was opened, even if it was aborted since.
                steps.extend((epoch < state.get_latest_epoch()).then_some(Step::Seal { epoch, pair }));
            }
        }
        steps
    }

    fn list_ledger_steps(&self, state: &State, steps: &mut Vec<Step>) {
        let active = state.get_active();
        if !state.is_seal_posted && active.log.as_ref().is_some_and(|log| log.is_sealed) {
            steps.push(Step::PostSeal);
        }
        if state.is_open && state.get_epoch(state.get_latest_epoch()).members != active.members {
            steps.push(Step::Abort);
        }
        if !state.is_open && !state.is_seal_posted && state.request_count < self.request_count {
            let is_allowed = |members: &[u8; 3]| *members != active.members && members[2] < self.provider_count;
            steps.extend(MEMBER_SETS.into_iter().filter(is_allowed).map(Step::Request));
        }
        for (record, epoch) in state.epochs.iter().zip(0..).skip(1) {
            let is_open = state.is_open && epoch == state.get_latest_epoch();
            let is_late = self.flaw == Some(Flaw::LateActivation) && record.log.is_none();
            let signer_count = record.signers.len() + record.members.iter().filter(|id| !self.is_honest(**id)).count();
            let required_count = if self.flaw == Some(Flaw::SingleSignature) { 1 } else { 2 };
            if (is_open || is_late) && signer_count >= required_count && state.find_seal(epoch).is_some() {
                steps.push(Step::Activate(epoch));
            }
        }
    }

    fn list_provider_steps(&self, state: &State, index: u8, steps: &mut Vec<Step>) {
        let provider = &state.providers[usize::from(index)];
        let is_current = provider.active_epoch == Some(state.active_epoch) && provider.copy.epoch == state.active_epoch;
        if state.unconfirmed.contains(&index) && (is_current || !self.is_honest(index)) {
            steps.push(Step::Confirm(index));
        }
        steps.extend((!provider.feed.is_empty()).then_some(Step::ReadFeed(index)));
        if let Some(epoch) = provider.target_epoch {
            let record = state.get_epoch(epoch);
            let is_due = record.members.contains(&index) && !record.signers.contains(&index);
            steps.extend((is_due && state.find_seal(epoch) == Some(&provider.copy)).then_some(Step::Cosign(index)));
        }
        let source_epoch = provider.active_epoch.or(provider.target_epoch.map(|epoch| state.get_epoch(epoch).source));
        let Some(source_epoch) = source_epoch else { return };
        let get_order = |log: &Log| (log.epoch, log.entries.len(), log.is_sealed);
        let is_ahead = |source: &u8| {
            let copy = &state.providers[usize::from(*source)].copy;
            copy.epoch == source_epoch && get_order(copy) > get_order(&provider.copy)
        };
        let sources = state.get_epoch(source_epoch).members.into_iter().filter(is_ahead);
        steps.extend(sources.map(|source| Step::Copy { provider: index, source }));
    }

    pub(super) fn apply_step(&self, state: &mut State, step: Step) {
        match step {
            Step::ReadFeed(provider) => read_record(state, provider),
            Step::Copy { provider, source } => {
                let copy = state.providers[usize::from(source)].copy.clone();
                state.is_forked |= !copy.entries.starts_with(&state.providers[usize::from(provider)].copy.entries);
                state.providers[usize::from(provider)].copy = copy;
            }
            Step::Cosign(index) => {
                let provider = &mut state.providers[usize::from(index)];
                let epoch = provider.target_epoch.expect("the step requires a target");
                let record = &mut state.epochs[usize::from(epoch)];
                record.signers.insert(index);
                if self.flaw == Some(Flaw::EarlyVote) {
                    (provider.copy.epoch, provider.copy.is_sealed, provider.active_epoch) = (epoch, false, Some(epoch));
                    record.log.get_or_insert(provider.copy.clone());
                }
            }
            Step::Confirm(provider) => drop(state.unconfirmed.remove(&provider)),
            Step::Write { epoch, pair } | Step::Seal { epoch, pair } => {
                self.decide_round(state, epoch, pair, matches!(step, Step::Seal { .. }));
            }
            Step::Request(members) => {
                state.request_count += 1;
                self.open_migration(state, members);
            }
            Step::PostSeal => state.is_seal_posted = true,
            Step::Abort => {
                let joining: Vec<u8> = (0..PROVIDER_COUNT).filter(|provider| state.is_joining(*provider)).collect();
                self.append_record(state, Record::Aborted, state.get_latest_epoch());
                state.is_open = false;
                for provider in joining {
                    if !state.retained.contains(&provider) {
                        self.release_provider(state, provider);
                    }
                }
            }
            Step::Activate(epoch) => self.activate_epoch(state, epoch),
        }
        if state.is_seal_posted && !state.is_open && self.flaw != Some(Flaw::NoResumption) {
            self.open_migration(state, state.get_active().members);
        }
        for provider in state.retained.clone() {
            if state.unconfirmed.is_empty() && !state.is_joining(provider) {
                state.retained.remove(&provider);
                self.release_provider(state, provider);
            }
        }
    }

    fn decide_round(&self, state: &mut State, epoch: u8, pair: [u8; 2], is_seal: bool) {
        let log = state.epochs[usize::from(epoch)].log.as_mut().expect("the step requires a started epoch");
        if is_seal {
            log.is_sealed = true;
            state.seal_count += 1;
        } else {
            state.is_forked |= log.entries != state.saved;
            state.write_count += 1;
            log.entries.push(state.write_count);
            state.saved = log.entries.clone();
        }
        for member in pair.into_iter().filter(|member| self.is_honest(*member)) {
            state.providers[usize::from(member)].copy = log.clone();
        }
    }

    fn open_migration(&self, state: &mut State, members: [u8; 3]) {
        state.epochs.push(Epoch { members, source: state.active_epoch, log: None, signers: BTreeSet::new() });
        state.is_open = true;
        self.append_record(state, Record::Opened(state.get_latest_epoch()), state.get_latest_epoch());
    }

    fn activate_epoch(&self, state: &mut State, epoch: u8) {
        let entries = state.find_seal(epoch).expect("the step requires a seal").entries.clone();
        state.is_forked |= entries != state.saved;
        self.append_record(state, Record::Activated(epoch), epoch);
        state.retained.extend(state.get_active().members);
        let record = &mut state.epochs[usize::from(epoch)];
        record.log.get_or_insert(Log { epoch, entries, is_sealed: false });
        state.retained.retain(|provider| !record.members.contains(provider));
        state.unconfirmed = record.members.into_iter().filter(|member| !record.signers.contains(member)).collect();
        (state.active_epoch, state.is_open, state.is_seal_posted) = (epoch, false, false);
    }

    /// Adds `record` to the feeds of the honest members of `epoch` and of its source.
    fn append_record(&self, state: &mut State, record: Record, epoch: u8) {
        let target = state.get_epoch(epoch);
        let audience: BTreeSet<u8> = target.members.into_iter().chain(state.get_epoch(target.source).members).collect();
        for provider in audience.into_iter().filter(|provider| self.is_honest(*provider)) {
            state.providers[usize::from(provider)].feed.push(record);
        }
    }

    fn release_provider(&self, state: &mut State, provider: u8) {
        state.providers[usize::from(provider)].feed.extend(self.is_honest(provider).then_some(Record::Released));
    }
}

fn read_record(state: &mut State, index: u8) {
    let mut provider = std::mem::take(&mut state.providers[usize::from(index)]);
    match provider.feed.remove(0) {
        Record::Opened(epoch) => provider.target_epoch = Some(epoch),
        Record::Aborted => provider.target_epoch = None,
        Record::Activated(epoch) if provider.target_epoch == Some(epoch) => {
            provider.target_epoch = None;
            provider.active_epoch = state.get_epoch(epoch).members.contains(&index).then_some(epoch);
            // The record carries the first checkpoint, which a log with the sealed entries has reached.
            let is_complete = state.find_seal(epoch).is_some_and(|seal| seal.entries == provider.copy.entries);
            if provider.active_epoch.is_some() && is_complete {
                (provider.copy.epoch, provider.copy.is_sealed) = (epoch, false);
            }
        }
        Record::Activated(_) => {}
        Record::Released => provider.copy = Log::default(),
    }
    state.providers[usize::from(index)] = provider;
}
