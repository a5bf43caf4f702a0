//! Seeded fault schedules that stay within the fault model.
//!
//! One provider and two ledger nodes at most are faulty at a time, so every bucket can save writes throughout.
//! The exception is a power loss of all nodes, which must lose nothing either.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::schedule::{Action, Fault, Isolation, NodeName};

/// A node that lost disk state counts as faulty for this long after it restarts.
const DISK_RECOVERY_MS: u64 = 10_000;
const RESTART_RECOVERY_MS: u64 = 1_500;

/// Returns faults on `nodes` that begin within `duration_ms`.
pub fn generate_schedule(seed: u64, duration_ms: u64, nodes: &[NodeName]) -> Vec<Fault> {
    let mut random = StdRng::seed_from_u64(seed);
    let (providers, ledgers): (Vec<NodeName>, Vec<NodeName>) =
        nodes.iter().partition(|node| matches!(node, NodeName::Provider(_)));
    let mut faults = Vec::new();
    let mut time_ms = 1_000;
    while time_ms < duration_ms {
        if random.random_ratio(1, 16) {
            let action = Action::PowerLoss { is_torn: random.random() };
            faults.extend(nodes.iter().map(|node| Fault::new(time_ms, action, *node)));
            faults.extend(nodes.iter().map(|node| Fault::new(time_ms + 500, Action::Start, *node)));
            time_ms += DISK_RECOVERY_MS;
            continue;
        }
        let ledger_count = random.random_range(0..=ledgers.len().saturating_sub(1) / 2);
        let mut targets: Vec<NodeName> = ledgers.sample(&mut random, ledger_count).copied().collect();
        targets.extend(providers.choose(&mut random));
        let end_times = targets.into_iter().map(|node| add_fault(&mut faults, &mut random, node, time_ms));
        time_ms = end_times.max().unwrap_or(duration_ms);
    }
    faults
}

/// Adds one fault of `node` with the action that ends it, and returns the time when the node has recovered.
fn add_fault(faults: &mut Vec<Fault>, random: &mut StdRng, node: NodeName, earliest_ms: u64) -> u64 {
    let isolation = *[Isolation::Both, Isolation::Inbound, Isolation::Outbound].choose(random).expect("not empty");
    let offset_ms = *[-3_600_000, -700, 700, 3_600_000].choose(random).expect("not empty");
    let mut choices = vec![
        (vec![Action::Kill, Action::Start], RESTART_RECOVERY_MS),
        (vec![Action::PowerLoss { is_torn: random.random() }, Action::Start], RESTART_RECOVERY_MS),
        (vec![Action::Pause, Action::Resume], RESTART_RECOVERY_MS),
        (vec![Action::Isolate(isolation), Action::Heal], RESTART_RECOVERY_MS),
        (vec![Action::Delay { delay_ms: random.random_range(5..500) }, Action::Heal], RESTART_RECOVERY_MS),
        (vec![Action::ClockOffset { offset_ms }, Action::ClockOffset { offset_ms: 0 }], 0),
        (vec![Action::FillDisk, Action::Heal, Action::Start], RESTART_RECOVERY_MS),
        (vec![Action::FailSync, Action::Heal, Action::Start], DISK_RECOVERY_MS),
        (vec![Action::Kill, Action::WipeDisk, Action::Start], DISK_RECOVERY_MS),
        (vec![Action::SnapshotDisk, Action::RestoreDisk], DISK_RECOVERY_MS),
    ];
    if matches!(node, NodeName::Provider(_)) {
        let misbehaviors = [Action::Withhold, Action::Equivocate, Action::Corrupt];
        choices.extend(misbehaviors.map(|action| (vec![action, Action::Behave], RESTART_RECOVERY_MS)));
        choices.push((vec![Action::Kill, Action::FlipBits { bit_count: 8 }, Action::Start], DISK_RECOVERY_MS));
    }
    let (actions, recovery_ms) = choices.choose(random).expect("not empty");
    let start_ms = earliest_ms + random.random_range(0..1_000);
    let end_ms = start_ms + random.random_range(200..5_000);
    faults.push(Fault::new(start_ms, actions[0], node));
    faults.extend(actions[1..].iter().map(|action| Fault::new(end_ms, *action, node)));
    end_ms + recovery_ms
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::faults::schedule::{Target, sort_schedule};

    #[test]
    fn schedule_is_reproducible_and_keeps_a_quorum() {
        let nodes: Vec<NodeName> = (0..6).map(NodeName::Provider).chain((0..5).map(NodeName::Ledger)).collect();
        let mut faults = generate_schedule(3, 3_600_000, &nodes);
        assert_eq!(faults, generate_schedule(3, 3_600_000, &nodes));
        assert_ne!(faults, generate_schedule(4, 3_600_000, &nodes));
        sort_schedule(&mut faults).unwrap();
        let mut faulty = BTreeSet::new();
        for group in faults.chunk_by(|left, right| left.time_ms == right.time_ms) {
            for fault in group {
                let Target::Node(node) = fault.target else { panic!("unexpected target in {fault:?}") };
                match fault.action {
                    Action::Start | Action::Resume | Action::Heal | Action::Behave => faulty.remove(&node),
                    Action::ClockOffset { .. } | Action::SnapshotDisk | Action::RestoreDisk => false,
                    _ => faulty.insert(node),
                };
            }
            let provider_count = faulty.iter().filter(|node| matches!(node, NodeName::Provider(_))).count();
            let is_minority = provider_count <= 1 && faulty.len() - provider_count <= 2;
            assert!(is_minority || faulty.len() == nodes.len(), "{faulty:?}");
        }
        assert!(faulty.is_empty());
    }
}
