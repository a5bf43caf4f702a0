//! The model's state. Primaries are indexed 0 to 2, rounds from 0, and incarnations from 1.

use bucketlog_protocol::ballot::Ballot;

use super::authenticators::EntryClass;

pub const MAX_ROUND_COUNT: usize = 3;
/// Two proposals in the name of each primary: one for each incarnation, or an adversary's two equivocations.
pub const VALUE_COUNT: usize = 6;

pub type Value = u8;

pub fn get_proposer(value: Value) -> usize {
    usize::from(value / 2)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub replicas: [Replica; 3],
    pub rounds: [RoundRecord; MAX_ROUND_COUNT],
    /// Each primary's incarnation on the ledger.
    pub incarnations: [u8; 3],
    /// The round after the ledger's latest decision.
    pub ledger_round: u8,
    pub is_forked: bool,
    /// Those of the Byzantine primary's two values, in every round.
    pub entry_classes: [EntryClass; 2],
}

/// The statements that honest primaries ever signed in one round. Each is the highest incarnation in which the
/// primary signed it, or 0. Anyone may see any of them at any time, which covers all delays, losses and replays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RoundRecord {
    pub votes: [[u8; 3]; VALUE_COUNT],
    pub yields: [[u8; 3]; VALUE_COUNT],
    /// Co-signatures of `outcome`.
    pub cosignatures: [u8; 3],
    /// The first value that an honest primary co-signed or that the ledger decided.
    pub outcome: Option<Value>,
    pub is_ledger_decided: bool,
    /// For each value of the Byzantine primary, a bit set of the keys under which each follower has co-signed.
    pub locks: [[u8; 3]; 2],
    /// Likewise, the keys that the other follower's tags have revealed.
    pub lock_keys: [[u8; 3]; 2],
    /// True once the Byzantine primary has unlocked a co-signature of `outcome`, and so has a checkpoint.
    pub is_unlocked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    /// The round after the latest stored checkpoint.
    pub round: u8,
    pub ballot: Ballot<Value>,
    /// The votes that came with the followed value, which the primary stores and relays.
    pub relayed_votes: [u8; 3],
    /// Each primary's incarnation according to this primary's feed.
    pub incarnations: [u8; 3],
    /// The ledger's `ledger_round` when this incarnation was registered. It knows that earlier rounds are decided.
    pub first_open_round: u8,
    /// The reports collected so far, while the primary is recovering.
    pub recovery: Option<[Option<Report>; 3]>,
    /// True while the recovering primary has the ballot of its previous incarnation.
    pub has_returned_disk: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Report {
    pub round: u8,
    pub vote: Option<Value>,
    pub is_recovering: bool,
}

impl Default for State {
    fn default() -> Self {
        let replica = Replica {
            round: 0,
            ballot: Ballot::Open,
            relayed_votes: [0; 3],
            incarnations: [1; 3],
            first_open_round: 0,
            recovery: None,
            has_returned_disk: false,
        };
        let replicas = [replica.clone(), replica.clone(), replica];
        Self {
            replicas,
            rounds: Default::default(),
            incarnations: [1; 3],
            ledger_round: 0,
            is_forked: false,
            entry_classes: Default::default(),
        }
    }
}

impl RoundRecord {
    /// Returns true if an honest primary has voted for or yielded to `value`.
    pub fn is_supported(&self, value: Value) -> bool {
        self.votes[usize::from(value)] != [0; 3] || self.yields[usize::from(value)] != [0; 3]
    }

    pub fn count_values(&self) -> usize {
        (0..VALUE_COUNT as Value).filter(|value| self.is_supported(*value)).count()
    }
}

impl State {
    /// Returns true if primary `index` has voted for or yielded to `value` in its current incarnation.
    pub fn has_supported(&self, index: usize, round: u8, value: Value) -> bool {
        let (record, value) = (&self.rounds[usize::from(round)], usize::from(value));
        record.votes[value][index].max(record.yields[value][index]) == self.incarnations[index]
    }

    /// Returns true if honest primary `index` holds the entries of `round`'s outcome.
    pub fn holds_outcome(&self, index: usize, round: u8) -> bool {
        let record = &self.rounds[usize::from(round)];
        self.replicas[index].round > round
            || record.cosignatures[index] == self.incarnations[index]
            || record.outcome.is_some_and(|value| self.has_supported(index, round, value))
    }

    /// Returns true if primary `index` lost disk state and has not yet passed every round that this affects.
    pub fn is_faulty(&self, index: usize) -> bool {
        let replica = &self.replicas[index];
        replica.recovery.is_some() || replica.ballot.is_uncertain() || replica.round < replica.first_open_round
    }

    /// Drops the yields that the ledger can no longer accept. They can only cause more such yields.
    pub fn drop_late_yields(&mut self) {
        for record in &mut self.rounds[..usize::from(self.ledger_round)] {
            let losers = record.yields.iter_mut().zip(0..).filter(|(_, value)| record.outcome != Some(*value));
            losers.for_each(|(yields, _)| *yields = [0; 3]);
        }
    }

    pub fn record_outcome(&mut self, round: u8, value: Value) {
        self.is_forked |= *self.rounds[usize::from(round)].outcome.get_or_insert(value) != value;
    }
}
