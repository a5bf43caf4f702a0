//! The model checks that are small enough to run with the other tests.

use bucketlog_sim::model::{AttemptModel, EntryRule, EpochModel, Flaw, RoundModel, StartupModel};

fn check_model(model: RoundModel) {
    if let Err(violation) = model.check_states(2) {
        panic!("{model:?} {violation}");
    }
}

#[test]
fn byzantine_primary_neither_forks_nor_blocks_a_round() {
    check_model(RoundModel {
        entry_rule: EntryRule::Signature,
        round_count: 1,
        has_byzantine_primary: true,
        disk_loss_count: 0,
        returned_disk_count: 0,
        max_value_count: 6,
    });
}

#[test]
fn disk_loss_neither_forks_nor_blocks_a_round() {
    check_model(RoundModel {
        entry_rule: EntryRule::Signature,
        round_count: 1,
        has_byzantine_primary: false,
        disk_loss_count: 1,
        returned_disk_count: 0,
        max_value_count: 6,
    });
}

#[test]
fn byzantine_primary_neither_forks_nor_blocks_two_rounds() {
    check_model(RoundModel {
        entry_rule: EntryRule::Signature,
        round_count: 2,
        has_byzantine_primary: true,
        disk_loss_count: 0,
        returned_disk_count: 0,
        max_value_count: 2,
    });
}

#[test]
fn byzantine_primary_gains_nothing_from_a_disk_loss() {
    check_model(RoundModel {
        entry_rule: EntryRule::Signature,
        round_count: 1,
        has_byzantine_primary: true,
        disk_loss_count: 1,
        returned_disk_count: 0,
        max_value_count: 2,
    });
}

#[test]
fn one_returned_disk_neither_forks_nor_blocks_a_round() {
    check_model(RoundModel {
        entry_rule: EntryRule::Signature,
        round_count: 1,
        has_byzantine_primary: false,
        disk_loss_count: 3,
        returned_disk_count: 1,
        max_value_count: 2,
    });
}

#[test]
fn migration_neither_forks_nor_loses_nor_blocks_writes() {
    for byzantine_index in [None, Some(0), Some(2), Some(3)] {
        let model = EpochModel { request_count: 1, write_count: 1, provider_count: 5, byzantine_index, flaw: None };
        if let Err(violation) = model.check_states(2) {
            panic!("{model:?} {violation}");
        }
    }
}

#[test]
fn migration_needs_each_of_its_rules() {
    for flaw in [Flaw::LateActivation, Flaw::EarlyVote, Flaw::SingleSignature, Flaw::NoResumption] {
        let model = EpochModel {
            request_count: 1,
            write_count: 2,
            provider_count: 5,
            byzantine_index: Some(3),
            flaw: Some(flaw),
        };
        let violation = model.check_states(2).expect_err("the model has no violation");
        assert!(violation.contains("after:"), "{flaw:?} {violation}");
    }
}

const ALL_DISKS_ROLL_BACK: StartupModel = StartupModel {
    has_byzantine_primary: false,
    max_stop_count: 3,
    max_rollback_count: 3,
    protects_unanchored_writes: false,
    ignores_link_rule: false,
    adopts_anchors: false,
};

#[test]
fn restarts_on_old_disks_replace_no_write_that_was_anchored_or_that_an_honest_primary_holds() {
    for model in [
        ALL_DISKS_ROLL_BACK,
        StartupModel { has_byzantine_primary: true, ..ALL_DISKS_ROLL_BACK },
        StartupModel { max_rollback_count: 2, protects_unanchored_writes: true, ..ALL_DISKS_ROLL_BACK },
        StartupModel {
            has_byzantine_primary: true,
            max_rollback_count: 1,
            protects_unanchored_writes: true,
            ..ALL_DISKS_ROLL_BACK
        },
    ] {
        let state_count = model.check_states(2).unwrap_or_else(|violation| panic!("{model:?} {violation}"));
        println!("{model:?} has {state_count} states");
    }
}

#[test]
fn restarts_on_old_disks_replace_a_write_without_the_link_rule_or_without_any_witness() {
    for (model, expected) in [
        (StartupModel { ignores_link_rule: true, ..ALL_DISKS_ROLL_BACK }, "has anchored it\" after:"),
        (StartupModel { adopts_anchors: true, ..ALL_DISKS_ROLL_BACK }, "has anchored it\" after:"),
        (StartupModel { protects_unanchored_writes: true, ..ALL_DISKS_ROLL_BACK }, "is replaced\" after:"),
    ] {
        let violation = model.check_states(2).expect_err("the model has no violation");
        assert!(violation.contains(expected), "{model:?} {violation}");
    }
}

#[test]
fn authenticators_neither_forge_nor_block_and_each_clause_of_their_rule_is_needed() {
    let build_model = |entry_rule| RoundModel {
        entry_rule,
        round_count: 1,
        has_byzantine_primary: true,
        disk_loss_count: 0,
        returned_disk_count: 0,
        max_value_count: 6,
    };
    check_model(build_model(EntryRule::Complete));
    for rule in [EntryRule::NoDecision, EntryRule::NoFollowerVote, EntryRule::OneVote, EntryRule::UnverifiedProposer] {
        assert!(build_model(rule).check_states(1).is_err(), "{rule:?} passes");
    }
}

#[test]
fn numbered_attempts_finish_a_contested_round_without_the_ledger_only_by_voiding_a_decision() {
    for has_byzantine_primary in [false, true] {
        let model = AttemptModel { has_byzantine_primary, has_second_decision: true, protects_first_decision: false };
        let state_count = model.check_states(2).unwrap_or_else(|violation| panic!("{model:?} {violation}"));
        println!("{model:?} has {state_count} states");
        for (model, expected) in [
            (AttemptModel { protects_first_decision: true, ..model }, "no decision is voided\" after:"),
            (AttemptModel { has_second_decision: false, ..model }, "and the ledger finish\" after:"),
        ] {
            let violation = model.check_states(2).expect_err("the model has no violation");
            assert!(violation.contains(expected), "{model:?} {violation}");
        }
    }
}
