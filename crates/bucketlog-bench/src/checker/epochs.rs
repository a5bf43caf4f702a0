//! Checks that a bucket's epochs form one chain, and that nothing happened outside it.

use super::statements::{SignedStatement, StatementKind};
use super::{ViolationKind, Violations};
use crate::history::{Hash, Operation, OperationKind};

/// A checkpoint at which an epoch starts or ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Boundary {
    pub round: u64,
    pub size: u64,
    pub root: Hash,
}

/// An epoch that the ledger activated.
#[derive(Clone, Copy, Debug)]
pub struct Epoch {
    pub number: u32,
    pub provider_indexes: [usize; 3],
    /// `None` for epoch 0.
    pub first: Option<Boundary>,
    /// `None` for the active epoch.
    pub seal: Option<Boundary>,
}

/// Returns those of `epochs` that `operations` do not show to have ended before `period` or started after it.
pub fn select_epochs<'a>(
    epochs: &'a [Epoch],
    operations: &[Operation],
    period: std::ops::Range<u64>,
) -> impl Iterator<Item = &'a Epoch> + use<'a> {
    let earlier = operations.iter().filter(|operation| operation.has_checkpoint() && operation.end_us < period.start);
    let later = operations.iter().filter(|operation| operation.is_saved() && operation.start_us > period.end);
    let first = earlier.map(|operation| operation.epoch).max().unwrap_or(0);
    let last = later.map(|operation| operation.epoch).min().unwrap_or(u32::MAX);
    epochs.iter().filter(move |epoch| (first..=last).contains(&epoch.number))
}

/// Checks `epochs`, oldest first, against what clients verified and what honest providers signed.
pub fn check_epochs(
    epochs: &[Epoch],
    operations: &[Operation],
    statements: &[SignedStatement],
    violations: &mut Violations,
) {
    let mut report = |description: String| violations.add(ViolationKind::BrokenMigration, description);
    for [previous, next] in epochs.array_windows() {
        let expected = previous.seal.map(|seal| Boundary { round: seal.round + 1, ..seal });
        if next.number <= previous.number || expected.is_none() || next.first != expected {
            report(format!("epoch {} does not start where epoch {} was sealed", next.number, previous.number));
        }
    }
    let find_epoch = |number| epochs.iter().find(|epoch| epoch.number == number);
    for Operation { kind, epoch: number, size, start_us, .. } in
        operations.iter().filter(|operation| operation.has_checkpoint())
    {
        let is_inside = find_epoch(*number).is_some_and(|epoch| {
            let first_size = epoch.first.map_or(0, |first| first.size);
            let last_size =
                if *kind == OperationKind::Migrate { Some(first_size) } else { epoch.seal.map(|seal| seal.size) };
            (first_size..=last_size.unwrap_or(u64::MAX)).contains(size)
        });
        if !is_inside {
            report(format!("{kind:?} at {start_us} us verified size {size}, which epoch {number} never had"));
        }
    }
    for SignedStatement { kind, epoch: number, round, provider_index, .. } in statements {
        let is_allowed = match find_epoch(*number) {
            // The new primaries co-sign their first checkpoint before the ledger activates or aborts their epoch.
            None => *kind == StatementKind::Checkpoint,
            Some(epoch) => {
                let first_round = epoch.first.map_or(0, |first| first.round + u64::from(*kind == StatementKind::Vote));
                epoch.provider_indexes.contains(&usize::from(*provider_index))
                    && (first_round..=epoch.seal.map_or(u64::MAX, |seal| seal.round)).contains(round)
            }
        };
        if !is_allowed {
            report(format!("provider-{provider_index} signed a {kind:?} for round {round} outside its epoch {number}"));
        }
    }
}

/// Checks that each epoch was sealed at a prefix of the final log, whose prefix roots are `roots`.
pub(super) fn check_seals(epochs: &[Epoch], roots: &[Option<Hash>], violations: &mut Violations) {
    for (number, seal) in epochs.iter().filter_map(|epoch| Some((epoch.number, epoch.seal?))) {
        if roots.get(seal.size as usize).is_none_or(|root| root.is_some_and(|root| root != seal.root)) {
            let description = format!("the final log does not extend the seal of epoch {number} at size {}", seal.size);
            violations.add(ViolationKind::BrokenMigration, description);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Outcome;

    struct History {
        epochs: [Epoch; 2],
        operations: [Operation; 3],
        statements: [SignedStatement; 3],
    }

    /// Epoch 0 is sealed at size 2 in round 3, epoch 1 is aborted, and epoch 2 continues.
    fn count_violations(corrupt: fn(&mut History)) -> u64 {
        let seal = Boundary { round: 3, size: 2, root: [2; 32] };
        let build_operation =
            |(kind, epoch, size)| Operation { outcome: Outcome::Ok, epoch, size, ..Operation::new(kind, 0, 0, 0) };
        let build_statement = |(kind, epoch, round, provider_index)| SignedStatement {
            bucket: [0; 8],
            kind,
            epoch,
            round,
            provider_index,
            incarnation: 1,
            size: 0,
            digest: [0; 8],
        };
        let mut history = History {
            epochs: [
                Epoch { number: 0, provider_indexes: [0, 1, 2], first: None, seal: Some(seal) },
                Epoch {
                    number: 2,
                    provider_indexes: [2, 3, 4],
                    first: Some(Boundary { round: 4, ..seal }),
                    seal: None,
                },
            ],
            operations: [(OperationKind::Append, 0, 2), (OperationKind::Migrate, 2, 2), (OperationKind::Append, 2, 3)]
                .map(build_operation),
            statements: [
                (StatementKind::Vote, 0, 3, 0),
                (StatementKind::Checkpoint, 1, 4, 5),
                (StatementKind::Vote, 2, 5, 3),
            ]
            .map(build_statement),
        };
        corrupt(&mut history);
        let mut violations = Violations::default();
        check_epochs(&history.epochs, &history.operations, &history.statements, &mut violations);
        check_seals(&history.epochs, &[0, 1, 2, 3].map(|size| Some([size; 32])), &mut violations);
        violations.get_total_count()
    }

    #[test]
    fn each_broken_rule_is_reported() {
        assert_eq!(count_violations(|_| ()), 0);
        let corruptions: [fn(&mut History); 11] = [
            |history| history.epochs[1].first.as_mut().unwrap().root = [9; 32],
            |history| history.epochs[1].first.as_mut().unwrap().size = 1,
            |history| history.epochs[0].seal = None,
            |history| {
                history.epochs[0].seal.as_mut().unwrap().root = [9; 32];
                history.epochs[1].first.as_mut().unwrap().root = [9; 32];
            },
            |history| history.operations[0].size = 3,
            |history| history.operations[1].size = 3,
            |history| history.operations[2].epoch = 1,
            |history| history.statements[0].round = 4,
            |history| history.statements[1].kind = StatementKind::Vote,
            |history| history.statements[2].round = 4,
            |history| history.statements[2].provider_index = 0,
        ];
        for (index, corrupt) in corruptions.into_iter().enumerate() {
            assert!(count_violations(corrupt) > 0, "corruption {index}");
        }
    }
}
