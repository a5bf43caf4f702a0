//! Rounds over links between primaries with limited bandwidth.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bucketlog_proof::limits::RECEIPT_DEADLINE_MS;
use bucketlog_proof::{Digest, Proposal, RoundValue, WindowConfig};
use bucketlog_protocol::api::{AppendReply, QueuedCause, Refusal};
use bucketlog_protocol::{Input, Message, ShardConfig};
use bucketlog_sim::Cluster;
use bucketlog_sim::client::{Operation, Outcome, WriteOptions};
use bucketlog_sim::packet::{Node, Packet};
use bucketlog_sim::random::Random;
use bucketlog_sim::topology::Topology;

use crate::script::*;

const MIB: usize = 1 << 20;

fn start_cluster(bucket_count: usize, bytes_per_second: u64) -> Cluster {
    let topology = Topology::new(3, &vec![[X, A, B]; bucket_count], WindowConfig::default());
    let mut cluster = Cluster::start(topology, ShardConfig::default(), Random::from_seed(0));
    limit_links(&mut cluster, bytes_per_second);
    cluster
}

fn limit_links(cluster: &mut Cluster, bytes_per_second: u64) {
    let links = [(X, A), (X, B), (A, X), (A, B), (B, X), (B, A)];
    cluster.env.network.bytes_per_second.extend(links.map(|link| (link, bytes_per_second)));
}

/// Uploads `blob_count` blobs of 1 MiB to each bucket, and returns the seconds that this took.
///
/// Panics if a receipt's round outlasts its deadline, or if a proposal is sent twice on one link.
fn run_uploads(cluster: &mut Cluster, blob_count: usize) -> u64 {
    let (proposals, mut sent_values) = (Rc::new(RefCell::new(BTreeMap::new())), BTreeSet::new());
    let refusal_count = Rc::new(Cell::new(0));
    let refusal_counter = refusal_count.clone();
    let acknowledged = proposals.clone();
    cluster.env.network.filter = Some(Box::new(move |envelope| {
        match &envelope.packet {
            Packet::Peer(Message::Propose(message)) => {
                let key = (envelope.sender, envelope.recipient, message.proposal.to_value().proposal);
                assert!(sent_values.insert(key), "{envelope} is a duplicate");
            }
            Packet::AppendReply { reply: AppendReply::Acknowledged(receipt), .. } => {
                acknowledged.borrow_mut().insert(receipt.proposal.to_value().proposal, receipt.proposal);
            }
            Packet::AppendReply {
                reply: AppendReply::Refused(Refusal::NoQuorum | Refusal::Queued { cause: QueuedCause::NoQuorum, .. }),
                ..
            } => refusal_counter.set(refusal_counter.get() + 1),
            _ => {}
        }
        true
    }));
    let start_us = cluster.env.now_us;
    for (client, layout) in cluster.env.topology.clone().buckets.iter().enumerate() {
        for _ in 0..blob_count {
            let entry = cluster.create_large_entry(layout.id, MIB);
            cluster.start_write(entry, WriteOptions { client, ..WriteOptions::default() });
        }
    }
    let is_finished = cluster.run_until(200 * SECOND_US, |cluster| {
        let has_expired_entries = cluster.env.now_us >= start_us + 15 * SECOND_US;
        assert!(refusal_count.get() == 0 || has_expired_entries, "a slow peer counts as silent");
        for proposal in proposals.borrow().values() {
            let is_saved = cluster.env.checker.get_history(&proposal.bucket).checkpoints.contains_key(&proposal.round);
            let is_due = cluster.env.get_unix_ms(0) >= proposal.time_ms + RECEIPT_DEADLINE_MS;
            assert!(is_saved || !is_due, "a receipt of {proposal:?} has lapsed");
        }
        cluster.clients.requests.iter().all(|request| matches!(request.outcome, Some(Outcome::Saved { .. })))
    });
    assert!(is_finished, "the uploads are not saved");
    let duration_s = (cluster.env.now_us - start_us) / SECOND_US;
    println!("the uploads took {duration_s} s");
    duration_s
}

/// One copy takes 20 s.
#[test]
fn large_upload_uses_most_of_a_slow_link() {
    let mut cluster = start_cluster(1, 625_000);
    assert!(run_uploads(&mut cluster, 12) < 35);
    assert_eq!(cluster.clients.restart_count, 0, "appends have timed out");
}

#[test]
fn large_upload_needs_no_ledger() {
    let mut cluster = start_cluster(1, 625_000);
    cluster.ledger.is_available = false;
    cluster.run_for(SECOND_US);
    assert!(run_uploads(&mut cluster, 12) < 35);
}

/// One copy takes 50 s if one provider leads every bucket.
#[test]
fn uploads_of_many_buckets_lapse_no_receipt() {
    assert!(run_uploads(&mut start_cluster(8, 2_000_000), 12) < 60);
}

#[test]
fn sudden_loss_of_bandwidth_lapses_no_receipt() {
    let mut cluster = start_cluster(1, 1 << 30);
    run_uploads(&mut cluster, 24);
    limit_links(&mut cluster, 250_000);
    run_uploads(&mut cluster, 12);
}

#[test]
fn blob_that_outlasts_the_receipt_deadline_is_saved_without_a_receipt() {
    run_uploads(&mut start_cluster(1, 30_000), 1);
}

#[test]
fn one_slow_peer_does_not_limit_uploads() {
    let mut cluster = start_cluster(3, 1 << 30);
    cluster.env.network.bytes_per_second.extend([(A, X), (B, X), (X, A), (X, B)].map(|link| (link, 100_000)));
    assert!(run_uploads(&mut cluster, 12) < 5);
}

#[test]
fn lost_proposal_is_repeated_whole_after_the_window_has_shrunk() {
    let mut script = Script::start_honest();
    let (bucket, proposer) = (script.bucket, script.env.topology.get_provider_id(A));
    let propose_blobs = |script: &mut Script, blob_count| {
        let entries = Vec::from_iter((0..blob_count).map(|_| script.create_large_entry(bucket, MIB)));
        script.send_input(
            A,
            Input::Message {
                sender: proposer,
                message: Message::Forward { bucket, entries, authenticators: Vec::new() },
            },
        );
        script.run_for(SECOND_US);
    };
    let get_latest_proposal = |script: &mut Script| {
        let mut proposals =
            script.env.transcript.get_traffic(&bucket).candidates.iter().map(|candidate| candidate.proposal);
        proposals.rfind(|proposal| proposal.proposer == proposer).expect("A has proposed")
    };
    propose_blobs(&mut script, 8);
    script.drop_packets(|envelope| envelope.sender == Node::Provider(A));
    propose_blobs(&mut script, 4);
    let lost = get_latest_proposal(&mut script);
    script.providers[A].is_paused = true;
    script.save_entry_at(B);
    // The growth of the windows expires.
    script.run_for(30 * SECOND_US);
    script.providers[A].is_paused = false;
    script.drop_packets(|envelope| matches!(envelope.packet, Packet::Peer(Message::Forward { .. })));
    script.run_for(5 * SECOND_US);
    let repeated = get_latest_proposal(&mut script);
    assert_eq!((lost.entry_count, repeated.entry_count, repeated.round), (4, 4, lost.round + 1));
}

#[test]
fn leader_with_slow_links_does_not_delay_a_takeover() {
    for slow in [X, A, B] {
        let mut cluster = start_cluster(1, 1 << 30);
        let links = [X, A, B].into_iter().flat_map(|peer| [(slow, peer), (peer, slow)]);
        cluster.env.network.bytes_per_second.extend(links.map(|link| (link, 25_000)));
        assert!(run_uploads(&mut cluster, 1) < 5);
    }
}

#[test]
fn proposal_that_loses_before_its_sync_frees_the_send_windows() {
    let mut cluster = start_cluster(2, 1 << 30);
    let [first_bucket, second_bucket] = [0, 1].map(|index| cluster.env.topology.buckets[index].id);
    let start_upload = |cluster: &mut Cluster, bucket, proposers: &[usize]| {
        let message = Message::Forward {
            bucket,
            entries: vec![cluster.create_large_entry(bucket, MIB)],
            authenticators: Vec::new(),
        };
        for &proposer in proposers {
            let sender = cluster.env.topology.get_provider_id(proposer);
            cluster.send_input(proposer, Input::Message { sender, message: message.clone() });
        }
    };
    let sync_delay_us = std::mem::replace(&mut cluster.providers[A].conditions.max_sync_delay_us, 20 * SECOND_US);
    start_upload(&mut cluster, first_bucket, &[A, B]);
    cluster.run_for(SECOND_US);
    cluster.providers[A].conditions.max_sync_delay_us = sync_delay_us;
    cluster.run_for(60 * SECOND_US);
    start_upload(&mut cluster, second_bucket, &[A]);
    cluster.run_for(SECOND_US);
    assert_eq!(cluster.env.checker.get_history(&second_bucket).entries.len(), 1);
}

#[test]
fn idle_link_to_a_full_disk_lapses_no_receipt_on_the_slow_link() {
    let mut cluster = start_cluster(60, 1 << 30);
    cluster.env.network.bytes_per_second.extend([((A, B), 500_000), ((B, A), 500_000)]);
    cluster.providers[X].disk.0.borrow_mut().is_full = true;
    for byte_count in [100, MIB] {
        cluster.run_for(5 * SECOND_US);
        for (client, layout) in cluster.env.topology.clone().buckets.iter().enumerate() {
            let entry = cluster.create_large_entry(layout.id, byte_count);
            cluster.start_write(entry, WriteOptions { client, ..WriteOptions::default() });
        }
    }
    let mut receipt_seconds = BTreeMap::new();
    for second in 0..300 {
        cluster.run_for(SECOND_US);
        for (index, request) in cluster.clients.requests.iter().enumerate().filter(|(_, item)| item.outcome.is_none()) {
            if matches!(&request.operation, Operation::Write(write) if !write.receipts.is_empty()) {
                let age_ms = 1000 * (second - *receipt_seconds.entry(index).or_insert(second));
                assert!(age_ms < RECEIPT_DEADLINE_MS, "the receipt of write {index} has lapsed");
            }
        }
    }
    assert!(cluster.clients.requests.iter().all(|request| request.outcome.is_some()));
}

/// Records the proposal of each receipt that is sent from now on.
fn record_receipts(cluster: &mut Cluster) -> Rc<RefCell<Vec<Proposal>>> {
    let proposals = Rc::new(RefCell::new(Vec::new()));
    let acknowledged = proposals.clone();
    cluster.env.network.filter = Some(Box::new(move |envelope| {
        if let Packet::AppendReply { reply: AppendReply::Acknowledged(receipt), .. } = &envelope.packet {
            acknowledged.borrow_mut().push(receipt.proposal);
        }
        true
    }));
    proposals
}

/// Runs for `second_count` seconds, and panics if one of `proposals` outlasts its deadline.
fn check_receipts(cluster: &mut Cluster, proposals: &RefCell<Vec<Proposal>>, second_count: u64) {
    for _ in 0..second_count {
        cluster.run_for(SECOND_US);
        for proposal in proposals.borrow().iter() {
            let is_saved = cluster.env.checker.get_history(&proposal.bucket).checkpoints.contains_key(&proposal.round);
            let is_due = cluster.env.get_unix_ms(0) >= proposal.time_ms + RECEIPT_DEADLINE_MS;
            assert!(is_saved || !is_due, "a receipt of {proposal:?} has lapsed");
        }
    }
}

fn start_write_at(cluster: &mut Cluster, provider: usize, bucket_index: usize, byte_count: usize) -> usize {
    let entry = cluster.create_large_entry(cluster.env.topology.buckets[bucket_index].id, byte_count);
    let options = WriteOptions { client: bucket_index, first_provider: Some(provider), ..WriteOptions::default() };
    cluster.start_write(entry, options)
}

/// Each blob takes 42 s. The proposer's own links are idle until it has sent the receipt.
#[test]
fn votes_overtake_the_blobs_of_other_buckets() {
    let mut cluster = start_cluster(4, 25_000);
    cluster.run_for(SECOND_US);
    let proposals = record_receipts(&mut cluster);
    let propose_blob = |cluster: &mut Cluster, proposer: usize| {
        let (bucket, sender) =
            (cluster.env.topology.buckets[proposer].id, cluster.env.topology.get_provider_id(proposer));
        let message = Message::Forward {
            bucket,
            entries: vec![cluster.create_large_entry(bucket, MIB)],
            authenticators: Vec::new(),
        };
        cluster.send_input(proposer, Input::Message { sender, message });
    };
    [A, B].into_iter().for_each(|proposer| propose_blob(&mut cluster, proposer));
    cluster.run_for(SECOND_US);
    let request_index = start_write_at(&mut cluster, X, 3, 100);
    assert!(cluster.run_until(SECOND_US, |_| !proposals.borrow().is_empty()));
    propose_blob(&mut cluster, X);
    check_receipts(&mut cluster, &proposals, 31);
    assert!(matches!(cluster.get_outcome(request_index), Some(Outcome::Saved { .. })));
}

/// The blob takes 40 s.
#[test]
fn blob_on_an_unmeasured_link_gets_no_early_receipt() {
    let mut cluster = start_cluster(1, 10_000);
    cluster.run_for(SECOND_US);
    let proposals = record_receipts(&mut cluster);
    let request_index = start_write_at(&mut cluster, X, 0, 400_000);
    check_receipts(&mut cluster, &proposals, 150);
    assert!(matches!(cluster.get_outcome(request_index), Some(Outcome::Saved { .. })));
}

/// Six providers have 2 Mbit/s each toward their peers. 150 appends of up to 1 MiB are in flight.
#[test]
fn uploads_over_shared_uplinks_lapse_no_receipt() {
    let layouts = Vec::from_iter((0..20).map(|index| [0, 1, 3].map(|offset| (index + offset) % 6)));
    let topology = Topology::new(6, &layouts, WindowConfig::default());
    let mut cluster = Cluster::start(topology, ShardConfig::default(), Random::from_seed(0));
    cluster.env.network.uplink_bytes_per_second.extend((0..6).map(|sender| (sender, 250_000)));
    let (proposals, mut request_indexes) = (record_receipts(&mut cluster), [None; 150]);
    cluster.run_for(3 * SECOND_US);
    for _ in 0..70 {
        for (client, index) in request_indexes.iter_mut().enumerate() {
            if index.is_none_or(|index| cluster.get_outcome(index).is_some()) {
                let bucket = cluster.env.topology.buckets[cluster.env.random.draw_index(20)].id;
                let byte_count = (100 << cluster.env.random.draw_below(15)).min(MIB);
                let entry = cluster.create_large_entry(bucket, byte_count);
                *index = Some(cluster.start_write(entry, WriteOptions { client, ..WriteOptions::default() }));
            }
        }
        check_receipts(&mut cluster, &proposals, 1);
    }
    check_receipts(&mut cluster, &proposals, 40);
    assert!(proposals.borrow().len() >= 150, "only {} receipts were sent", proposals.borrow().len());
}

#[test]
fn proposal_that_has_lost_before_its_sync_yields_no_receipt() {
    let mut cluster = start_cluster(1, 1 << 30);
    cluster.run_for(SECOND_US);
    let proposals = record_receipts(&mut cluster);
    let delays_us = [A, B].map(|peer| ((Node::Provider(peer), Node::Provider(X)), SECOND_US));
    cluster.env.network.link_delays_us.extend(delays_us);
    cluster.providers[X].conditions.max_sync_delay_us = 100_000;
    start_write_at(&mut cluster, X, 0, 100);
    let count_queued =
        |cluster: &Cluster| cluster.providers[X].process.as_ref().unwrap().shard.get_statistics().queued_entry_count;
    while count_queued(&cluster) == 0 {
        cluster.run_for(10);
    }
    let bucket = cluster.env.topology.buckets[0].id;
    cluster.send_input(X, Input::Decision(RoundValue { bucket, epoch: 0, round: 1, proposal: Digest([1; 32]) }));
    cluster.run_for(150_000);
    assert_eq!(cluster.env.transcript.get_traffic(&bucket).candidates.len(), 1);
    assert_eq!(*proposals.borrow(), []);
}

/// The slow peer's link still has the first proposal when the other peer has finished all rounds.
#[test]
fn proposals_of_finished_rounds_leave_the_queue_of_a_slow_link() {
    let mut cluster = start_cluster(4, 1 << 30);
    cluster.env.network.bytes_per_second.insert((X, A), 20_000);
    cluster.run_for(SECOND_US);
    let proposal_count = Rc::new(Cell::new(0));
    let counter = proposal_count.clone();
    cluster.env.network.filter = Some(Box::new(move |envelope| {
        let is_on_slow_link = (envelope.sender, envelope.recipient) == (Node::Provider(X), Node::Provider(A));
        counter.set(
            counter.get()
                + usize::from(is_on_slow_link && matches!(envelope.packet, Packet::Peer(Message::Propose(_)))),
        );
        true
    }));
    let request_indexes = [0, 1, 2, 3].map(|bucket_index| start_write_at(&mut cluster, X, bucket_index, 200_000));
    cluster.run_for(60 * SECOND_US);
    assert!(request_indexes.iter().all(|index| matches!(cluster.get_outcome(*index), Some(Outcome::Saved { .. }))));
    assert_eq!(proposal_count.get(), 1);
}
