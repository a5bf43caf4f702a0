//! The model checks that are small enough to run with the other tests.

use bucketlog_sim::model::RoundModel;

fn check_model(model: RoundModel) {
    if let Err(violation) = model.check_states(2) {
        panic!("{model:?} {violation}");
    }
}

#[test]
fn byzantine_primary_neither_forks_nor_blocks_a_round() {
    check_model(RoundModel { round_count: 1, has_byzantine_primary: true, disk_loss_count: 0, max_value_count: 6 });
}

#[test]
fn disk_loss_neither_forks_nor_blocks_a_round() {
    check_model(RoundModel { round_count: 1, has_byzantine_primary: false, disk_loss_count: 1, max_value_count: 6 });
}

#[test]
fn byzantine_primary_neither_forks_nor_blocks_two_rounds() {
    check_model(RoundModel { round_count: 2, has_byzantine_primary: true, disk_loss_count: 0, max_value_count: 2 });
}

#[test]
fn byzantine_primary_gains_nothing_from_a_disk_loss() {
    check_model(RoundModel { round_count: 1, has_byzantine_primary: true, disk_loss_count: 1, max_value_count: 2 });
}
