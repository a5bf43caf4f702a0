//! The model checks that are small enough to run with the other tests.

use bucketlog_sim::model::{EpochModel, Flaw, RoundModel};

fn check_model(model: RoundModel) {
    if let Err(violation) = model.check_states(2) {
        panic!("{model:?} {violation}");
    }
}

#[test]
fn byzantine_primary_neither_forks_nor_blocks_a_round() {
    check_model(RoundModel {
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
