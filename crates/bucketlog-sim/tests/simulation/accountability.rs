//! Receipts and equivocation reports.

use bucketlog_proof::verdict::Sanction;
use bucketlog_protocol::Message;
use bucketlog_sim::PROGRESS_TIMEOUT_US;
use bucketlog_sim::collusion::{CollusionSummary, run_collusion_seed};
use bucketlog_sim::packet::{Node, Packet};

use crate::script::*;

#[test]
fn receipt_is_honored_when_its_proposer_loses_the_round_and_restarts() {
    let mut script = Script::start_honest();
    script.drop_packets(|envelope| {
        let has_entries = matches!(envelope.packet, Packet::Peer(Message::Propose(_) | Message::Forward { .. }));
        envelope.sender == Node::Provider(A) && has_entries
    });
    let loser = script.propose_at(A);
    script.start_write_at(B, true);
    let bucket = script.bucket;
    let has_lost =
        |cluster: &bucketlog_sim::Cluster| cluster.providers[A].disk.0.borrow().current.get_round(&bucket) == 1;
    assert!(script.run_until(PROGRESS_TIMEOUT_US, has_lost));
    let sequence = script.providers[A].disk.0.borrow().current.sequence;
    script.providers[A].disk.0.borrow_mut().complete_sync(sequence);
    script.restart_provider(A);
    assert_eq!(script.find_candidate(&loser), None);
    script.check_progress();
    assert_eq!(script.find_candidate(&loser), Some(1));
    script.check_quiescence();
}

#[test]
fn two_proposals_for_one_round_convict_their_proposer() {
    let mut script = Script::start_with_adversary();
    script.offer_competing_proposal(1, &[A]);
    script.offer_competing_proposal(1, &[B]);
    script.check_progress();
    let [adversary, honest] = [X, A].map(|index| script.list_sanctions(&script.env.topology.get_provider_id(index)));
    assert_eq!((adversary.first(), honest.first()), (Some(&Sanction::Eviction), None));
}

#[test]
fn two_cosignatures_for_one_round_convict_their_signer() {
    let mut script = Script::start_with_adversary();
    let candidate = script.offer_competing_proposal(1, &[A]);
    let checkpoint = script.get_forger().compute_checkpoint(&candidate);
    script.get_forger().send_cosignature(A, checkpoint);
    script.get_forger().send_cosignature(A, bucketlog_proof::Checkpoint { size: 2, ..checkpoint });
    script.run_for(EXCHANGE_US);
    assert_eq!(script.list_sanctions(&script.env.topology.get_provider_id(X)), [Sanction::Eviction]);
}

#[test]
fn second_vote_after_an_undetected_rollback_is_not_penalized() {
    let mut script = Script::start_honest();
    script.run_for(2 * SECOND_US);
    let backup = script.providers[A].create_backup();
    script.drop_packets(|envelope| is_round_traffic(envelope) && envelope.sender != Node::Provider(A));
    script.propose_at(A);
    script.replace_disk(A, backup, false);
    script.power_on(A);
    script.run_for(SECOND_US / 2);
    script.propose_at(A);
    let sanctions = script.list_sanctions(&script.env.topology.get_provider_id(A));
    assert!(!sanctions.is_empty() && sanctions.iter().all(|sanction| *sanction == Sanction::None), "{sanctions:?}");
}

#[test]
fn wrong_clock_does_not_backdate_a_receipt() {
    let mut script = Script::start_honest();
    let earliest_ms = script.propose_at(B).proposal.time_ms;
    script.run_for(2 * SECOND_US);
    script.providers[A].conditions.clock_offset_ms = -3_600_000;
    script.restart_provider(A);
    script.run_for(SECOND_US);
    assert!((earliest_ms + 3_000..earliest_ms + 4_000).contains(&script.propose_at(A).proposal.time_ms));
}

fn run_collusion_seeds(seeds: std::ops::Range<u64>) {
    let mut total = CollusionSummary::default();
    for seed in seeds {
        run_collusion_seed(seed, false, &mut total);
    }
    println!("{total:?}");
    let CollusionSummary {
        answer_count,
        partial_count,
        later_deletion_count,
        cosignature_count,
        later_epoch_count,
        unlocked_count,
        ..
    } = total;
    assert!(
        [answer_count, partial_count, later_deletion_count, cosignature_count, later_epoch_count, unlocked_count]
            .iter()
            .all(|count| *count > 100)
    );
}

#[test]
fn two_colluding_primaries_and_the_owner_cannot_frame_the_third() {
    run_collusion_seeds(0..1000);
    // The colluders activate an epoch whose first checkpoint the primary refuses.
    run_collusion_seed(3928, false, &mut CollusionSummary::default());
}

#[test]
#[ignore = "takes several minutes"]
fn two_colluding_primaries_cannot_frame_the_third_in_50_000_seeds() {
    run_collusion_seeds(0..50_000);
}

fn run_forged_run_seeds(seeds: std::ops::Range<u64>) {
    let mut total = CollusionSummary::default();
    seeds.for_each(|seed| {
        println!("seed {seed}");
        run_collusion_seed(seed, true, &mut total);
    });
    println!("{total:?}");
    assert!(total.copied_run_count > 500 && total.hidden_fork_count > 0, "{total:?}");
}

#[test]
fn two_colluding_primaries_cannot_frame_the_third_with_forged_runs() {
    run_forged_run_seeds(0..1000);
}

#[test]
#[ignore = "takes several minutes"]
fn two_colluding_primaries_cannot_frame_the_third_with_forged_runs_in_50_000_seeds() {
    run_forged_run_seeds(0..50_000);
}
