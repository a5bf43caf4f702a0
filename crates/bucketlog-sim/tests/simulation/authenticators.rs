//! When a primary accepts an entry whose signature is invalid. `X` colludes with the writer.

use bucketlog_proof::salvage::HeldCandidate;
use bucketlog_proof::{Authenticator, DirectVerifier, Primaries, ProviderId, SignedEntry, Statement, SupportKind};
use bucketlog_protocol::message::ProposeMessage;
use bucketlog_protocol::{Input, Message, RequestToken};
use bucketlog_sim::checker::corrupt_signature;
use bucketlog_sim::client::{Outcome, WriteOptions};
use bucketlog_sim::packet::{Node, Packet};
use bucketlog_sim::transcript::Candidate;

use crate::script::*;

impl Script {
    fn create_unsigned_candidate(&mut self) -> Candidate {
        let entry = corrupt_signature(self.create_entry());
        self.get_forger().create_candidate(vec![entry])
    }

    fn has_supported(&self, provider: usize, candidate: &Candidate) -> bool {
        let value = candidate.proposal.to_value();
        self.has_signed(provider, Statement::Vote(value)) || self.has_signed(provider, Statement::Yield(value))
    }

    /// Has `X` offer `candidate` to `A` with `authenticator`. Returns true if `A` supports it.
    fn is_offer_supported(&mut self, candidate: &Candidate, kind: SupportKind, authenticator: Authenticator) -> bool {
        let offer = self.get_forger().create_offer(A, candidate, kind);
        let offer = ProposeMessage { authenticators: vec![authenticator], ..offer };
        self.get_forger().send_message(A, Message::Propose(offer));
        self.run_for(EXCHANGE_US);
        self.has_supported(A, candidate)
    }

    fn authenticate_entry(&self, provider: usize, signed: &SignedEntry) -> Authenticator {
        self.env.topology.authenticate_entry(provider, signed)
    }

    fn reincarnate_adversary(&mut self) {
        let (id, cluster) = (self.env.topology.get_provider_id(X), &mut **self);
        cluster.ledger.register_incarnation(id, &mut cluster.env);
    }
}

#[test]
fn each_subset_of_valid_authenticators_leaves_the_bucket_live_after_a_new_incarnation() {
    for authenticated in [&[][..], &[A], &[B], &[A, B]] {
        let mut script = Script::start_with_adversary();
        let candidate = script.create_unsigned_candidate();
        for provider in [A, B] {
            match authenticated.contains(&provider) {
                true => script.get_forger().send_authenticated_offer(provider, &candidate, SupportKind::Vote),
                false => script.get_forger().send_offer(provider, &candidate, SupportKind::Vote),
            }
        }
        script.run_for(EXCHANGE_US);
        for provider in [A, B] {
            assert_eq!(script.has_supported(provider, &candidate), authenticated.contains(&provider));
        }
        script.reincarnate_adversary();
        script.check_progress();
        assert_eq!(script.find_candidate(&candidate).is_some(), !authenticated.is_empty());
    }
}

/// The schedule that blocks a bucket if the other follower's vote does not replace the signature.
#[test]
fn primary_with_its_own_proposal_yields_on_the_other_followers_vote_also_after_its_restart() {
    let mut script = Script::start_with_adversary();
    script.drop_packets(is_between_honest);
    let candidate = script.create_unsigned_candidate();
    script.propose_at(B);
    script.get_forger().send_authenticated_offer(A, &candidate, SupportKind::Vote);
    script.run_for(EXCHANGE_US);
    script.reincarnate_adversary();
    script.cut_power(A);
    script.power_on(A);
    script.check_progress();
    assert!(script.find_candidate(&candidate).is_some());
}

#[test]
fn primary_accepts_a_decided_proposal_for_which_the_other_follower_has_only_yielded() {
    let mut script = Script::start_with_adversary();
    script.drop_packets(is_between_honest);
    let candidate = script.create_unsigned_candidate();
    let own = script.propose_at(A);
    script.get_forger().send_authenticated_offer(A, &candidate, SupportKind::Vote);
    script.run_for(EXCHANGE_US);
    assert!(script.has_signed(A, Statement::Yield(candidate.proposal.to_value())));
    assert!(script.submit_as_adversary(&candidate));
    script.check_progress();
    assert!(script.find_candidate(&candidate).is_some() && script.find_candidate(&own).is_some());
}

#[test]
fn authenticator_needs_the_proposers_vote() {
    for (kind, proposer) in
        [(SupportKind::Yield, X), (SupportKind::Vote, A), (SupportKind::Vote, B), (SupportKind::Vote, X)]
    {
        let mut script = Script::start_with_adversary();
        let mut candidate = script.create_unsigned_candidate();
        candidate.proposal.proposer = script.env.topology.get_provider_id(proposer);
        let authenticator = script.authenticate_entry(A, &candidate.entries[0]);
        let expected = (kind, proposer) == (SupportKind::Vote, X);
        assert_eq!(script.is_offer_supported(&candidate, kind, authenticator), expected, "{kind:?} {proposer}");
    }
}

#[test]
fn authenticator_covers_only_its_recipient_signature_header_and_blob() {
    let mut script = Script::start_with_adversary();
    let original = script.create_entry();
    let unsigned = corrupt_signature(original.clone());
    let (mut other_header, mut other_blob) = (original.clone(), original.clone());
    other_header.entry.header.write_id.0[15] ^= 1;
    other_blob.entry.blob = vec![0xff; original.entry.blob.len().max(1)].into();
    let valid = script.authenticate_entry(A, &original);
    for (entry, authenticator) in [
        (&unsigned, script.authenticate_entry(X, &unsigned)),
        (&unsigned, script.authenticate_entry(B, &unsigned)),
        (&unsigned, Authenticator::default()),
        (&unsigned, valid),
        (&other_header, valid),
        (&other_blob, valid),
    ] {
        let candidate = script.get_forger().create_candidate(vec![entry.clone()]);
        assert!(!script.is_offer_supported(&candidate, SupportKind::Vote, authenticator));
    }
    // A wrong authenticator is no fault.
    let candidate = script.get_forger().create_candidate(vec![original]);
    assert!(script.is_offer_supported(&candidate, SupportKind::Vote, Authenticator([1; 16])));
}

#[test]
fn policy_entry_needs_its_signature_beside_an_authenticator_or_both_votes() {
    let mut script = Script::start_with_adversary();
    script.drop_packets(is_between_honest);
    let bucket = script.bucket;
    let entry = script.create_policy_entry(bucket, true);
    let candidate = script.get_forger().create_candidate(vec![entry.clone()]);
    let unsigned = Candidate { entries: [corrupt_signature(entry)].into(), proposal: candidate.proposal };
    let authenticator = script.authenticate_entry(A, &unsigned.entries[0]);
    assert!(!script.is_offer_supported(&unsigned, SupportKind::Vote, authenticator));
    script.get_forger().send_offer(B, &candidate, SupportKind::Vote);
    script.run_for(EXCHANGE_US);
    assert!(script.has_supported(B, &candidate));
    assert!(!script.is_offer_supported(&unsigned, SupportKind::Vote, authenticator));
}

#[test]
fn both_votes_do_not_replace_the_blobs_hash_or_the_limit_of_a_signatures_path() {
    let mut script = Script::start_with_adversary();
    script.drop_packets(is_between_honest);
    let candidate = script.offer_competing_proposal(1, &[B]);
    let mut altered = [(); 3].map(|()| corrupt_signature(candidate.entries[0].clone()));
    altered[0].entry.blob = vec![0xff; altered[0].entry.blob.len().max(1)].into();
    altered[1].signature.inclusion.path = [candidate.proposal.parent; 11].into();
    for (entry, expected) in altered.into_iter().zip([false, false, true]) {
        let candidate = Candidate { entries: [entry].into(), proposal: candidate.proposal };
        assert_eq!(script.is_offer_supported(&candidate, SupportKind::Vote, Authenticator::default()), expected);
    }
}

#[test]
fn appended_or_forwarded_entry_needs_its_signature() {
    let mut script = Script::start_with_adversary();
    let (bucket, entry) = (script.bucket, corrupt_signature(script.create_entry()));
    let authenticators = [X, A, B].map(|provider| script.authenticate_entry(provider, &entry));
    let message = Message::Forward { bucket, entries: vec![entry.clone()], authenticators: vec![authenticators] };
    script.get_forger().send_message(A, message);
    let token = RequestToken { connection_id: u64::MAX, request_id: 0 };
    script.send_input(B, Input::Append { token, entry, authenticators });
    script.run_for(5 * SECOND_US);
    assert!(script.env.transcript.get_traffic(&bucket).candidates.is_empty());
}

#[test]
fn proposer_gives_each_follower_its_authenticator_also_of_a_forwarded_entry() {
    let mut script = Script::start_honest();
    let bucket = script.bucket;
    // This device has every key. It reaches one provider at a time, so two of the three writes are forwarded.
    for reachable in [X, A, B] {
        script.drop_packets(move |envelope| {
            matches!(envelope.packet, Packet::Append { .. }) && envelope.recipient != Node::Provider(reachable)
        });
        let entry = script.create_entry();
        let request_index = script.start_write(entry, WriteOptions::default());
        assert!(matches!(script.wait_for_outcome(request_index), Outcome::Saved { .. }));
    }
    let messages = script.env.transcript.get_traffic(&bucket).messages.clone();
    assert!(messages.iter().any(|message| matches!(message, Message::Forward { .. })));
    let offers = Vec::from_iter(messages.iter().filter_map(|message| match message {
        Message::Propose(offer) => Some(offer),
        _ => None,
    }));
    assert_eq!(offers.len(), 6);
    for pair in offers.chunks(2) {
        let proposer = script.env.topology.get_provider_index(&pair[0].proposal.proposer);
        for (offer, follower) in pair.iter().zip([X, A, B].into_iter().filter(|index| *index != proposer)) {
            assert_eq!(offer.authenticators, [script.authenticate_entry(follower, &offer.entries[0])]);
        }
    }
}

#[test]
fn salvage_accepts_an_invalid_signature_only_of_a_blob_that_two_primaries_have_accepted() {
    let mut script = Script::start_with_adversary();
    let candidate = script.create_unsigned_candidate();
    script.get_forger().send_authenticated_offer(A, &candidate, SupportKind::Vote);
    script.run_for(EXCHANGE_US);
    let held = {
        let image = &script.providers[A].disk.0.borrow().durable;
        let pending = image.buckets[&script.bucket].state.pending.as_ref().unwrap();
        let (proposal, staged, proposer_vote) = pending.list_candidates().remove(0);
        HeldCandidate { proposal, entries: image.staged[&staged.position].to_vec(), proposer_vote }
    };
    let (topology, bucket) = (script.env.topology.clone(), script.bucket);
    let [x, a, b] = [X, A, B].map(|index| topology.get_provider_id(index));
    let is_accepted = |held: &HeldCandidate, holder: ProviderId, primaries: Option<[ProviderId; 3]>| {
        held.verify_entries(&topology.network, &holder, primaries.map(Primaries).as_ref(), &DirectVerifier).is_ok()
    };
    let (primaries, stranger) = (Some([x, a, b]), topology.guest_key.public_key());
    assert!(is_accepted(&held, a, primaries));
    assert!(!is_accepted(&held, x, primaries) && !is_accepted(&held, stranger, primaries));
    assert!(!is_accepted(&held, a, Some([stranger, a, b])) && !is_accepted(&held, a, None));

    let value = held.proposal.to_value();
    let holder_vote =
        script.env.transcript.list_signatures(&Statement::Vote(value)).iter().find(|vote| vote.signer == a);
    for proposer_vote in [None, holder_vote.cloned(), Some(script.get_forger().sign_statement(Statement::Yield(value)))]
    {
        assert!(!is_accepted(&HeldCandidate { proposer_vote, ..held.clone() }, a, primaries));
    }
    let mut altered = [held.clone(), held];
    altered[0].entries[0].entry.header.write_id.0[15] ^= 1;
    altered[1].entries[0].entry.blob = vec![0xff; altered[1].entries[0].entry.blob.len().max(1)].into();
    assert!(altered.iter().all(|held| !is_accepted(held, a, primaries)));

    let entries = vec![corrupt_signature(script.create_policy_entry(bucket, true))];
    let proposal = script.get_forger().create_candidate(entries.clone()).proposal;
    let proposer_vote = Some(script.get_forger().sign_statement(Statement::Vote(proposal.to_value())));
    assert!(!is_accepted(&HeldCandidate { proposal, entries, proposer_vote }, a, primaries));
}
