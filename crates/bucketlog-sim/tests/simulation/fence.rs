//! The ledger's fence of a bucket that an import has replaced.

use bucketlog_proof::market::Limits;
use bucketlog_protocol::{Input, Message};
use bucketlog_sim::client::{Outcome, WriteOptions};

use crate::script::*;

const OPEN_LIMITS: Limits = Limits { quota_bytes: 1 << 40, write_limit_bytes: 1 << 40, paid_until_ms: u64::MAX };
const FENCED_LIMITS: Limits = Limits { quota_bytes: Limits::REPLACED_QUOTA_BYTES, ..OPEN_LIMITS };

#[test]
fn one_primary_that_knows_of_the_fence_prevents_a_direct_decision_and_the_round_finishes_unconfirmed() {
    for (fenced_index, writer_index) in [(X, A), (A, B), (B, X), (A, X), (B, A), (X, B)] {
        let mut script = Script::start_honest();
        let bucket = script.bucket;
        script.ledger.is_available = false;
        script.set_limits(fenced_index, bucket, FENCED_LIMITS);
        script.run_for(SECOND_US);
        let request_index = script.start_write_at(writer_index, false);
        script.run_for(5 * SECOND_US);
        assert_eq!(script.get_history().entries.len(), 0);

        [X, A, B].into_iter().for_each(|index| script.set_limits(index, bucket, FENCED_LIMITS));
        script.ledger.is_available = true;
        script.run_for(10 * SECOND_US);
        assert_eq!((script.get_history().entries.len(), script.get_outcome(request_index)), (1, None));

        [X, A, B].into_iter().for_each(|index| script.set_limits(index, bucket, OPEN_LIMITS));
        assert_eq!(script.wait_for_outcome(request_index), Outcome::Saved { sequence: 0 });
    }
}

#[test]
fn deletion_that_follows_the_fence_in_the_log_is_not_confirmed() {
    let mut script = Script::start_honest();
    let bucket = script.bucket;
    script.save_entry_at(A);
    let fence = script.create_fence_entry(bucket);
    let request_index = script.start_write(fence, WriteOptions::default());
    assert_eq!(script.wait_for_outcome(request_index), Outcome::Saved { sequence: 1 });

    // A peer has admitted the entry before it saw the fence.
    let (deletion, sender) = (script.create_delete_entry(bucket, 0..1), script.env.topology.get_provider_id(B));
    let message = Message::Forward { bucket, entries: vec![deletion.clone()], authenticators: Vec::new() };
    script.send_input(A, Input::Message { sender, message });
    script.run_for(2 * SECOND_US);
    let request_index = script.start_write(deletion, WriteOptions::default());
    script.run_for(5 * SECOND_US);
    assert_eq!((script.get_history().entries.len(), script.get_outcome(request_index)), (3, None));
}

#[test]
fn fence_of_the_ledger_alone_has_its_own_refusal() {
    let mut script = Script::start_honest();
    let bucket = script.bucket;
    [X, A, B].into_iter().for_each(|index| script.set_limits(index, bucket, FENCED_LIMITS));
    script.run_for(SECOND_US);
    let entry = script.create_entry();
    let request_index = script.start_write(entry, WriteOptions::default());
    assert_eq!(script.wait_for_outcome(request_index), Outcome::Fenced);
}
