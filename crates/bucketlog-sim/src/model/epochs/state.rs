//! The state of the migration model.

use std::collections::BTreeSet;

pub const PROVIDER_COUNT: u8 = 5;
/// The sets that a migration may target: the first one, and sets that share two providers and one provider with it.
pub const MEMBER_SETS: [[u8; 3]; 3] = [[0, 1, 2], [1, 2, 3], [2, 3, 4]];

/// A log up to a checkpoint. Each entry is the number of its write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    pub epoch: u8,
    pub entries: Vec<u8>,
    pub is_sealed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Epoch {
    pub members: [u8; 3],
    /// The epoch that was active when this one was opened.
    pub source: u8,
    /// The latest decided round, once anyone has started the epoch.
    pub log: Option<Log>,
    /// The honest members that have co-signed the first checkpoint.
    pub signers: BTreeSet<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Record {
    Opened(u8),
    Aborted,
    Activated(u8),
    Released,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Provider {
    /// The records that the provider has not read yet.
    pub feed: Vec<Record>,
    /// The epoch in which it votes.
    pub active_epoch: Option<u8>,
    /// The target of the migration that it knows to be open.
    pub target_epoch: Option<u8>,
    pub copy: Log,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub epochs: Vec<Epoch>,
    pub providers: [Provider; PROVIDER_COUNT as usize],
    pub active_epoch: u8,
    /// True while the last of `epochs` is the target of an open migration.
    pub is_open: bool,
    pub is_seal_posted: bool,
    pub unconfirmed: BTreeSet<u8>,
    pub retained: BTreeSet<u8>,
    /// The longest log in which a write was saved.
    pub saved: Vec<u8>,
    pub is_forked: bool,
    pub write_count: u8,
    pub request_count: u8,
    pub seal_count: u8,
}

impl State {
    pub fn new() -> Self {
        let members = MEMBER_SETS[0];
        let create_provider =
            |index| Provider { active_epoch: members.contains(&(index as u8)).then_some(0), ..Provider::default() };
        Self {
            epochs: vec![Epoch { members, source: 0, log: Some(Log::default()), signers: BTreeSet::new() }],
            providers: std::array::from_fn(create_provider),
            active_epoch: 0,
            is_open: false,
            is_seal_posted: false,
            unconfirmed: BTreeSet::new(),
            retained: BTreeSet::new(),
            saved: Vec::new(),
            is_forked: false,
            write_count: 0,
            request_count: 0,
            seal_count: 0,
        }
    }

    pub fn get_epoch(&self, epoch: u8) -> &Epoch {
        &self.epochs[usize::from(epoch)]
    }

    pub fn get_active(&self) -> &Epoch {
        self.get_epoch(self.active_epoch)
    }

    pub fn get_latest_epoch(&self) -> u8 {
        self.epochs.len() as u8 - 1
    }

    /// Returns true if `provider` is in the open migration's target and not in the active set.
    pub fn is_joining(&self, provider: u8) -> bool {
        self.is_open
            && self.get_epoch(self.get_latest_epoch()).members.contains(&provider)
            && !self.get_active().members.contains(&provider)
    }

    /// Returns the seal that precedes `epoch`, if it is decided.
    pub fn find_seal(&self, epoch: u8) -> Option<&Log> {
        self.get_epoch(self.get_epoch(epoch).source).log.as_ref().filter(|log| log.is_sealed)
    }
}
