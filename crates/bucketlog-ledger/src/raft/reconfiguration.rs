//! The leader's steps in a change of the ledger's nodes. They perform no I/O.
//!
//! Each step depends only on the applied state, so any leader continues where the previous one stopped:
//! add a learner, begin, enter joint consensus, certify, and leave joint consensus.

use bucketlog_proof::Member;

use super::roster::{NodeSet, Roles, Roster};
use super::types::NodeIndex;
use crate::state::MembershipState;

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// Appends the roster once each new learner answers.
    AppendRoster(Roster),
    /// Begins the change to these nodes once they are ready.
    Begin(Vec<Member>),
    Certify,
    /// Approves the latest configuration that the leader knows, which the log lacks.
    Restore,
    /// Extends an operator's recent acceptance of a loss to that configuration.
    ExtendLoss,
    /// Approves the current nodes again, so that their edited addresses are signed.
    Republish,
    /// The leader is leaving, and another node must remove it.
    Resign,
}

impl Step {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::AppendRoster(roster) => match roster.get_roles() {
                Roles { voters: [old, new], .. } if old != new => "enter joint consensus",
                roles if roles.nodes != roles.get_all_voters() => "add a learner",
                _ => "keep only the voters",
            },
            Self::Begin(_) => "begin",
            Self::Certify => "certify",
            Self::Restore => "restore",
            Self::ExtendLoss => "extend the accepted loss",
            Self::Republish => "republish",
            Self::Resign => "resign",
        }
    }
}

/// Returns the next step of node `leader`, whose log has no roster after the applied `roster`.
pub fn plan_step(state: &MembershipState, roster: &Roster, leader: NodeIndex) -> Option<Step> {
    let (current, target) = (&state.current.nodes, state.target.as_ref().unwrap_or(&state.current.nodes));
    let (old_voters, roles) = (NodeSet::from_members(current), roster.get_roles());
    // openraft keeps a node's address, so a learner that has got another one is removed first.
    let is_unchanged = |node: &&Member| {
        roles.get_all_voters().contains(node.index)
            || roster.nodes().iter().all(|learner| learner.index != node.index || learner == *node)
    };
    let nodes: Vec<Member> = current.iter().chain(target.iter().filter(is_unchanged)).cloned().collect();
    let new_voters = if state.has_begun { NodeSet::from_members(target) } else { old_voters };
    let expected = Roles { voters: [old_voters, new_voters], nodes: NodeSet::from_members(&nodes) };
    if roles == expected {
        return if state.has_begun { Some(Step::Certify) } else { state.target.clone().map(Step::Begin) }
            .or_else(|| state.can_republish().then_some(Step::Republish));
    }
    if !may_append_roster(&expected, leader) {
        return Some(Step::Resign);
    }
    let kept_nodes = roster.nodes().iter().filter(|node| expected.nodes.contains(node.index)).cloned();
    Some(Step::AppendRoster(Roster::new(expected.voters, kept_nodes.chain(nodes).collect())))
}

/// A survey omits a node once its removal is committed, so that node must not lead then.
pub fn may_append_roster(roles: &Roles, leader: NodeIndex) -> bool {
    roles.get_all_voters().contains(leader)
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::membership::{ConfigurationChain, ConfigurationChange};
    use bucketlog_proof::{Membership, PublicKey, SigningKey, decode, encode};
    use bucketlog_rpc::ledger::MembershipChange;
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::state::{Command, Ledger, MembershipCommand, MemoryStore};

    fn apply_command(ledger: &mut Ledger<MemoryStore>, command: MembershipCommand) -> bool {
        ledger.apply(&Command::Membership(command), 1).unwrap().result.is_ok()
    }

    /// Operators and strangers consent at random, between the steps of changing leaders.
    #[test]
    fn every_roster_follows_from_the_previous_one_and_from_a_majoritys_consent() {
        let keys: Vec<PublicKey> = (0..24).map(|seed| SigningKey::from_seed(&[seed; 32]).public_key()).collect();
        let mut change_count = 0;
        for seed in 0..40 {
            let (mut random, mut ledger) = (StdRng::seed_from_u64(seed), Ledger::open(MemoryStore::default()).unwrap());
            let build_node = |index: u8| Member {
                index,
                key: keys[usize::from(index)],
                address: format!("a:{index}"),
                address_version: 0,
            };
            let membership = Membership {
                nodes: (0..random.random_range(1..=5)).map(build_node).collect(),
                ..Membership::default()
            };
            let mut roster = Roster::from_voters(membership.nodes.clone());
            apply_command(&mut ledger, MembershipCommand::Initialize { membership, retired_keys: Vec::new() });
            let (mut change, mut indexed_keys, mut retired) =
                (None, std::collections::BTreeMap::new(), NodeSet::default());
            for _ in 0..1000 {
                let state = ledger.view().summary.membership.clone().unwrap();
                let nodes = &state.current.nodes;
                if random.random_bool(0.1) {
                    let removed_key = random.random_bool(0.6).then(|| nodes.choose(&mut random).unwrap().key);
                    let added_key = change
                        .and_then(|change: MembershipChange| change.added_node)
                        .filter(|_| random.random_bool(0.3));
                    let added_key = added_key.map_or(*keys.choose(&mut random).unwrap(), |(key, _)| key);
                    let added_node =
                        random.random_bool(0.7).then(|| (added_key, format!("b:{}", random.random::<u8>())));
                    change = Some(MembershipChange { removed_key, added_node });
                }
                let sender = if random.random_bool(0.9) { nodes.choose(&mut random).unwrap().key } else { keys[23] };
                let consent =
                    MembershipCommand::Consent { sender, change: change.clone().filter(|_| random.random_bool(0.95)) };
                if !apply_command(&mut ledger, consent) || state.current.find_node(&sender).is_none() {
                    assert_eq!(ledger.view().summary.membership.as_ref(), Some(&state));
                }
                let previous = state;
                let (state, roles) = (ledger.view().summary.membership.clone().unwrap(), roster.get_roles());
                assert!(!previous.has_begun || state.target == previous.target);
                let leader = *Vec::from_iter(roles.get_all_voters().iter()).choose(&mut random).unwrap();
                match plan_step(&state, &roster, leader).filter(|_| random.random_bool(0.5)) {
                    Some(Step::AppendRoster(next)) => {
                        let next_roles = next.get_roles();
                        assert!(next_roles.voters.iter().any(|voters| roles.voters.contains(voters)), "seed {seed}");
                        assert!(
                            next_roles.get_all_voters().iter().all(|index| roles.nodes.contains(index)),
                            "seed {seed}"
                        );
                        assert!(
                            next_roles.get_all_voters().contains(leader)
                                && retired.difference(next_roles.nodes) == retired
                        );
                        assert!(
                            next.nodes()
                                .iter()
                                .all(|node| *indexed_keys.entry(node.index).or_insert(node.key) == node.key)
                        );
                        retired = retired.union(roles.get_all_voters().difference(next_roles.nodes));
                        roster = decode(&encode(&next)).unwrap();
                    }
                    Some(Step::Begin(nodes)) => {
                        let approved = state.find_approved_change().unwrap();
                        let consent_count = state.consents.values().filter(|change| *change == approved).count();
                        assert!(2 * consent_count > state.current.nodes.len());
                        apply_command(&mut ledger, MembershipCommand::Begin(nodes));
                    }
                    Some(Step::Certify) => {
                        let nodes = state.target.as_ref().unwrap();
                        assert_eq!(
                            roles.voters,
                            [&state.current.nodes, nodes].map(|nodes| NodeSet::from_members(nodes))
                        );
                        // The second command is a deposed leader's.
                        let command = MembershipCommand::Certify(ConfigurationChange::from_members(nodes));
                        (0..2).for_each(|_| assert!(apply_command(&mut ledger, command.clone())));
                        let reopened = Ledger::open(ledger.view().store.clone())
                            .unwrap()
                            .view()
                            .summary
                            .membership
                            .clone()
                            .unwrap();
                        assert_eq!(
                            (&reopened.current.nodes, reopened.current.get_number()),
                            (nodes, state.current.get_number() + 1)
                        );
                        change_count += 1;
                    }
                    Some(Step::Restore | Step::ExtendLoss | Step::Republish | Step::Resign) | None => {}
                }
            }
        }
        assert!(change_count > 400, "{change_count} changes");
    }

    #[test]
    fn restoration_of_two_lost_changes_passes_through_joint_consensus_and_keeps_their_chain() {
        let get_key = |index: u8| SigningKey::from_seed(&[index; 32]).public_key();
        let build_node =
            |index: u8| Member { index, key: get_key(index), address: format!("a:{index}"), address_version: 0 };
        let [first, second, third] = [[0, 1, 2, 3, 4], [0, 1, 2, 3, 5], [0, 1, 2, 5, 6]].map(|all| all.map(build_node));
        let changes = [&second, &third].map(|nodes| ConfigurationChange::from_members(nodes));
        let latest = Membership { nodes: third.to_vec(), changes: ConfigurationChain(changes.into()) };
        let (mut ledger, mut roster) =
            (Ledger::open(MemoryStore::default()).unwrap(), Roster::from_voters(first.to_vec()));
        let membership = Membership { nodes: first.to_vec(), ..Membership::default() };
        apply_command(&mut ledger, MembershipCommand::Initialize { membership, retired_keys: Vec::new() });
        apply_command(&mut ledger, MembershipCommand::Restore(latest.clone()));
        let mut step_names = Vec::new();
        while let Some(state) = ledger.view().summary.membership.clone()
            && let Some(step) = plan_step(&state, &roster, 0)
        {
            step_names.push(step.get_name());
            if state.has_begun {
                assert!(!apply_command(&mut ledger, MembershipCommand::Consent { sender: get_key(0), change: None }));
            }
            match step {
                Step::AppendRoster(next) => roster = next,
                Step::Begin(nodes) => _ = apply_command(&mut ledger, MembershipCommand::Begin(nodes)),
                _ => _ = apply_command(&mut ledger, MembershipCommand::Certify(state.get_begun_change().unwrap())),
            }
        }
        assert_eq!(step_names, ["add a learner", "begin", "enter joint consensus", "certify", "keep only the voters"]);
        let state = ledger.view().summary.membership.clone().unwrap();
        assert!(state.current == latest && !state.can_restore(&latest) && roster == Roster::from_voters(latest.nodes));
    }
}
