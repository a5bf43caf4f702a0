//! Evidence files and equivocation.

use bucketlog_proof::dispute::DisputedEntry;
use bucketlog_proof::equivocation::{ConflictingCheckpoints, ConflictingVotes, Equivocation, PrefixProof};
use bucketlog_proof::file::{EquivocationEvidence, Evidence, EvidenceFile, LapsedReceiptEvidence};
use bucketlog_proof::verdict::{Exemption, Fault, LapsedReceipt, Sanction, Verdict};
use bucketlog_proof::*;
use serde_json::Value;

use crate::audit::build_challenge_evidence;
use crate::files::{list_alterations, verify_text, write_stored_file};
use crate::fixture::{Fixture, TIME_MS};

/// Files of format version 1. They must remain valid in every later release.
const STORED_FILES: [&str; 4] = [
    include_str!("../data/lapsed-receipt.json"),
    include_str!("../data/conflicting-votes.json"),
    include_str!("../data/conflicting-checkpoints.json"),
    include_str!("../data/failed-challenge.json"),
];

fn build_lapse_evidence(fixture: &Fixture, index: usize, exemption: Option<Exemption>) -> LapsedReceiptEvidence {
    let ReceiptFile { entry, receipt, bucket_record, .. } = fixture.build_receipt_file(index);
    let verdict = Verdict {
        case: DisputedEntry { proposal: receipt.proposal, entry: entry.clone() }.id(),
        provider: receipt.proposal.proposer,
        fault: Fault::LapsedReceipt(LapsedReceipt { start_time_ms: TIME_MS - 40_000, is_saved_late: false, exemption }),
        amount: if exemption.is_none() { Credits::from_millis(10) } else { Credits::ZERO },
        sanction: if exemption.is_none() { Sanction::Suspension } else { Sanction::None },
    };
    LapsedReceiptEvidence {
        entry,
        receipt,
        bucket_record,
        verdict: fixture.prove_record(Record::Verdict(Box::new(verdict))),
    }
}

fn sign_votes(fixture: &Fixture, alter: impl Fn(RoundValue) -> RoundValue) -> Equivocation {
    let value = fixture.sign_receipt(0, &fixture.providers[0]).proposal.to_value();
    let values = [value, alter(value)];
    let signatures = values.map(|value| fixture.sign_statement(Statement::Vote(value), &fixture.providers[0]));
    Equivocation::Votes(ConflictingVotes { values, signatures })
}

/// Returns the co-signatures of `first` and of the fixture's checkpoint.
fn sign_checkpoints(fixture: &Fixture, first: Checkpoint, prefix: Option<PrefixProof>) -> Equivocation {
    let checkpoints = [first, fixture.checkpoint];
    let signatures = checkpoints.map(|item| fixture.sign_statement(Statement::Checkpoint(item), &fixture.providers[0]));
    Equivocation::Checkpoints(ConflictingCheckpoints { checkpoints, signatures, prefix })
}

/// Returns the true checkpoint of the first 3 entries, and its proof.
fn prove_prefix(fixture: &Fixture) -> (Checkpoint, PrefixProof) {
    let root = fixture.prove_range(3, 3).start.frontier.root();
    (
        Checkpoint { round: 0, size: 3, root, ..fixture.checkpoint },
        PrefixProof { root, path: fixture.prove_range(0, 3).path },
    )
}

fn build_files(fixture: &Fixture) -> [EvidenceFile; 4] {
    let statements = sign_votes(fixture, |value| RoundValue { proposal: Digest([5; 32]), ..value });
    let verdict = Verdict {
        case: Equivocation::get_case_id(&statements.provider()),
        provider: statements.provider(),
        fault: Fault::Equivocation(Box::new(statements.clone())),
        amount: Credits::from_whole(1000),
        sanction: Sanction::Eviction,
    };
    let verdict = Some(fixture.prove_record(Record::Verdict(Box::new(verdict))));
    let (checkpoint, prefix) = prove_prefix(fixture);
    let fork = sign_checkpoints(fixture, Checkpoint { root: Digest([6; 32]), ..checkpoint }, Some(prefix));
    [
        Evidence::LapsedReceipt(Box::new(build_lapse_evidence(fixture, 2, None))),
        Evidence::Equivocation(Box::new(EquivocationEvidence { statements, verdict })),
        Evidence::Equivocation(Box::new(EquivocationEvidence { statements: fork, verdict: None })),
        build_challenge_evidence(fixture).evidence,
    ]
    .map(|evidence| EvidenceFile::new(fixture.network, evidence))
}

#[test]
fn encoding_equals_stored_files() {
    for (file, stored) in build_files(&Fixture::new()).iter().zip(STORED_FILES) {
        let parse = |text: &str| serde_json::from_str::<Value>(text).unwrap();
        assert_eq!(parse(&file.to_json()), parse(stored), "{}", file.to_json());
    }
}

#[test]
#[ignore = "replaces the committed files"]
fn generate_stored_files() {
    let names = ["lapsed-receipt", "conflicting-votes", "conflicting-checkpoints", "failed-challenge"];
    for (name, file) in names.iter().zip(build_files(&Fixture::new())) {
        write_stored_file(name, &file.to_json());
    }
}

#[test]
fn summaries_name_the_provider_the_promise_and_the_consequence() {
    let fixture = Fixture::new();
    let expected = [
        (1, ["within 30 s of 2027-01-15T07:59:20.000Z", "pay the bucket's payer 0.01 credits, and suspended it"]),
        (0, ["one vote per round", "slashed 1000 credits of its stake, and evicted it"]),
        (0, ["one history", "(round 0, size 3)"]),
        (1, ["8 random positions between bytes 0 and 21", "slashed 500 credits of its stake, and evicted it"]),
    ];
    for (text, (provider_index, phrases)) in STORED_FILES.iter().zip(expected) {
        let summary = verify_text(text).unwrap().to_string();
        // Without a verdict, nothing shows that the signer is a provider.
        let role = if *text == STORED_FILES[2] { "Key" } else { "Provider" };
        assert_eq!(summary.contains("does not show that it was a primary"), STORED_FILES[1..3].contains(text));
        assert!(
            summary.starts_with(&format!("{role} {}", fixture.providers[provider_index].public_key())),
            "{summary}"
        );
        assert!(phrases.iter().all(|phrase| summary.contains(phrase)), "{summary}");
    }
    let evidence = Evidence::LapsedReceipt(Box::new(build_lapse_evidence(&fixture, 0, Some(Exemption::LedgerOutage))));
    let summary = verify_text(&EvidenceFile::new(fixture.network, evidence).to_json()).unwrap().to_string();
    assert!(summary.contains("The ledger was down") && summary.contains("charged the provider nothing"), "{summary}");
}

#[test]
fn verdict_after_a_lost_proof_does_not_claim_a_lapse() {
    let fixture = Fixture::new();
    let evidence = Evidence::LapsedReceipt(Box::new(build_lapse_evidence(&fixture, 0, Some(Exemption::LostProof))));
    let summary = verify_text(&EvidenceFile::new(fixture.network, evidence).to_json()).unwrap().to_string();
    assert!(
        summary.lines().next().unwrap().contains("unknown whether") && !summary.contains("did not honor"),
        "{summary}"
    );
}

#[test]
fn every_alteration_is_rejected() {
    for text in STORED_FILES {
        let variants = list_alterations(&serde_json::from_str(text).unwrap());
        assert!(variants.len() > 1000, "{} variants", variants.len());
        for variant in variants {
            assert!(verify_text(&variant.to_string()).is_err(), "{variant:#}");
        }
    }
}

#[test]
fn verdict_of_another_case_is_rejected() {
    let fixture = Fixture::new();
    let [first, second] = [1, 2].map(|index| build_lapse_evidence(&fixture, index, None));
    let Evidence::Equivocation(convicted) = build_files(&fixture)[1].evidence.clone() else {
        panic!("unexpected kind")
    };
    let statements = sign_votes(&fixture, |value| RoundValue { proposal: Digest([9; 32]), ..value });
    for evidence in [
        Evidence::LapsedReceipt(Box::new(LapsedReceiptEvidence { verdict: second.verdict, ..first.clone() })),
        Evidence::LapsedReceipt(Box::new(LapsedReceiptEvidence { verdict: first.bucket_record.clone(), ..first })),
        Evidence::Equivocation(Box::new(EquivocationEvidence { statements, verdict: convicted.verdict })),
    ] {
        assert!(EvidenceFile::new(fixture.network, evidence).verify(&fixture.genesis).is_err());
    }
}

#[test]
fn statements_of_an_honest_provider_do_not_conflict() {
    let fixture = Fixture::new();
    let (checkpoint, other_proposal) = (fixture.checkpoint, Digest([5; 32]));
    let (prefix_checkpoint, prefix) = prove_prefix(&fixture);
    let false_prefix = PrefixProof { root: Digest([6; 32]), ..prefix.clone() };
    let Equivocation::Votes(mut two_signers) =
        sign_votes(&fixture, |value| RoundValue { proposal: other_proposal, ..value })
    else {
        panic!("unexpected kind")
    };
    two_signers.signatures[1] = fixture.sign_statement(Statement::Vote(two_signers.values[1]), &fixture.providers[1]);
    for statements in [
        Equivocation::Votes(two_signers),
        sign_votes(&fixture, |value| value),
        sign_votes(&fixture, |value| RoundValue { round: 2, proposal: other_proposal, ..value }),
        sign_votes(&fixture, |value| RoundValue { epoch: 1, proposal: other_proposal, ..value }),
        sign_votes(&fixture, |value| RoundValue { bucket: BucketId([1; 32]), proposal: other_proposal, ..value }),
        sign_checkpoints(&fixture, checkpoint, None),
        sign_checkpoints(&fixture, Checkpoint { round: 2, is_sealed: true, ..checkpoint }, None),
        sign_checkpoints(&fixture, Checkpoint { bucket: BucketId([1; 32]), root: other_proposal, ..checkpoint }, None),
        sign_checkpoints(&fixture, prefix_checkpoint, None),
        sign_checkpoints(&fixture, prefix_checkpoint, Some(prefix)),
        sign_checkpoints(&fixture, prefix_checkpoint, Some(false_prefix)),
    ] {
        assert!(statements.verify(&fixture.network, &DirectVerifier).is_err(), "{statements:?}");
    }
    for first in
        [Checkpoint { is_sealed: true, ..checkpoint }, Checkpoint { round: 2, root: other_proposal, ..checkpoint }]
    {
        assert_eq!(sign_checkpoints(&fixture, first, None).verify(&fixture.network, &DirectVerifier), Ok(()));
    }
}
