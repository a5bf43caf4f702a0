//! The model checks that are small enough to run with the other tests.

use bucketlog_sim::model::RoundModel;

#[test]
fn no_state_is_forked_or_blocked() {
    for model in RoundModel::QUICK {
        if let Err(violation) = model.check_states(2) {
            panic!("{model:?} {violation}");
        }
    }
}
