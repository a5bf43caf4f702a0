//! Certificates, and the chain of the ledger's configurations.

use bucketlog_proof::file::archive::verify_archive;
use bucketlog_proof::limits::{MAX_CONFIGURATION_CHANGES, MAX_FILE_BYTES};
use bucketlog_proof::membership::*;
use bucketlog_proof::*;
use serde_json::Value;

use crate::files::{list_alterations, verify_text};
use crate::fixture::{Fixture, build_member, derive_key, sign_as_nodes};

/// A file of format version 3, after two changes. It must remain valid in every later release.
const CERTIFIED_PROOF: &str = include_str!("../data/certified-proof.json");

fn get_signers(text: &str) -> LedgerSigners {
    let Ok(FileSummary::Proof(summary)) = verify_text(text) else { panic!("the file is invalid: {text}") };
    summary.ledger_signers
}

/// Returns the proof of the fixture's bucket record, with its head signed by `node_indexes`.
fn sign_record(fixture: &Fixture, changes: &ConfigurationChain, node_indexes: &[u8]) -> RecordProof {
    let proof = fixture.prove_record(Record::Bucket(fixture.record));
    let signatures = sign_as_nodes(node_indexes, &proof.head.signing_digest(&fixture.network));
    RecordProof { signature: HeadSignature::Majority(Certificate { changes: changes.clone(), signatures }), ..proof }
}

fn is_valid(fixture: &Fixture, proof: &RecordProof) -> bool {
    proof.verify_in_file(&fixture.genesis).is_ok() || proof.verify(&fixture.genesis, &DirectVerifier).is_ok()
}

#[test]
fn stored_file_is_valid_and_each_alteration_is_rejected() {
    let file = ProofFile { anchor: None, ..Fixture::new().with_changes(2).build_proof_file(2) };
    let value: Value = serde_json::from_str(CERTIFIED_PROOF).unwrap();
    assert_eq!(serde_json::to_value(&file).unwrap(), value);
    let expected = LedgerSigners { is_majority: true, configuration: 2, signer_count: 3, node_count: 5 };
    assert_eq!(get_signers(CERTIFIED_PROOF), expected);
    for variant in list_alterations(&value) {
        assert!(verify_text(&variant.to_string()).is_err(), "{variant:#}");
    }
}

#[test]
fn only_a_majority_of_the_chains_last_configuration_certifies_a_record() {
    let fixture = Fixture::new().with_changes(2);
    let changes = fixture.changes.clone().unwrap();
    assert!(is_valid(&fixture, &sign_record(&fixture, &changes, &[2, 5, 6])));
    // Nodes 0 and 1 are retired, and node 7 has never been a member.
    for signers in [&[][..], &[2], &[2, 3], &[2, 2, 2], &[2, 3, 3], &[3, 2, 4], &[1, 2, 3], &[2, 3, 7], &[2, 3, 4, 5]] {
        assert!(!is_valid(&fixture, &sign_record(&fixture, &changes, signers)), "{signers:?}");
    }
    for signers in [&[0][..], &[0, 1], &[0, 5, 6]] {
        assert!(!is_valid(&fixture, &sign_record(&fixture, &Default::default(), signers)), "{signers:?}");
    }
}

#[test]
fn minority_cannot_change_the_configuration() {
    let fixture = Fixture::new();
    let change = ConfigurationChange::from_members(&[build_member(0)]);
    let digest = change.hash_message(&fixture.network, 1);
    for (signers, is_majority) in [(&[0][..], false), (&[0, 0, 0], false), (&[0, 1], false), (&[0, 1, 2], true)] {
        let change = ConfigurationChange { signatures: sign_as_nodes(signers, &digest), ..change.clone() };
        let proof = sign_record(&fixture, &ConfigurationChain([change].into()), &[0]);
        assert_eq!(is_valid(&fixture, &proof), is_majority, "{signers:?}");
    }
}

#[test]
fn single_signature_is_valid_only_in_a_file_and_is_reported() {
    let (mut fixture, certified) = (Fixture::new(), Fixture::new().with_changes(0).build_proof_file(2));
    let file = fixture.build_proof_file(2);
    let error = file.bucket_record.verify(&fixture.genesis, &DirectVerifier).unwrap_err();
    assert_eq!(error, VerifyError::SingleSigner { index: 2 });
    let mixed_files = [
        ProofFile { anchor: file.anchor.clone(), ..certified.clone() },
        ProofFile { bucket_record: file.bucket_record.clone(), ..certified.clone() },
    ];
    fixture.genesis.requires_majority = true;
    for file in mixed_files.iter().chain([&file]) {
        assert!(!get_signers(&file.to_json()).is_majority);
        assert!(verify_text(&file.to_json()).unwrap().to_string().contains("ONLY ONE of the 5 nodes"));
        assert_eq!(file.verify(&fixture.genesis).unwrap_err(), error);
    }
    assert!(certified.verify(&fixture.genesis).unwrap().to_string().contains("3 of the 5 nodes of configuration 0"));

    let HeadSignature::Majority(certificate) = &certified.bucket_record.signature else { panic!("no certificate") };
    let signature = HeadSignature::Single(certificate.signatures[0]);
    assert!(!is_valid(&Fixture::new(), &RecordProof { signature, ..certified.bucket_record }));
}

#[test]
fn archive_cannot_waive_the_verifiers_requirement_of_a_majority() {
    let mut fixture = Fixture::new();
    let archive = crate::archive::build_archive(&fixture);
    assert!(!verify_archive(&archive[..], &fixture.genesis).unwrap().ledger_signers.is_majority);
    fixture.genesis.requires_majority = true;
    assert!(verify_archive(&archive[..], &fixture.genesis).unwrap_err().to_string().contains("single node"));
}

#[test]
fn longest_chain_fits_in_a_file_and_an_archive() {
    let fixture = Fixture::new().with_changes(MAX_CONFIGURATION_CHANGES as u8);
    let text = fixture.build_proof_file(2).to_json();
    assert_eq!(get_signers(&text).configuration as usize, MAX_CONFIGURATION_CHANGES);
    // The fixture has 5 nodes, and a ledger up to 7.
    assert!(text.len() * 7 / 5 < MAX_FILE_BYTES, "{} bytes", text.len());
    verify_archive(&crate::archive::build_archive(&fixture)[..], &fixture.genesis).unwrap();
    let file = Fixture::new().with_changes(MAX_CONFIGURATION_CHANGES as u8 + 1).build_proof_file(2);
    assert!(matches!(verify_text(&file.to_json()), Err(VerifyError::LimitExceeded { .. })));
}

#[test]
fn lookup_encodes_a_shared_head_once_and_verifies_every_other() {
    let fixture = Fixture::new().with_changes(3);
    let build_provider = |provider| {
        let status = ProviderStatus::Active;
        Record::Provider(ProviderRecord { provider, operator: provider, address: "a:1".into(), incarnation: 1, status })
    };
    let records: Vec<Record> =
        [Record::Bucket(fixture.record)].into_iter().chain(fixture.record.primaries.0.map(build_provider)).collect();
    let tree = MerkleTree::new(records.iter().map(|record| record.hash_leaf(0)).collect());
    let head = LedgerHead { size: 4, root: tree.root() };
    let signatures = sign_as_nodes(&[3, 4, 5], &head.signing_digest(&fixture.network));
    let signature = HeadSignature::Majority(Certificate { changes: fixture.changes.clone().unwrap(), signatures });
    let [bucket, providers @ ..] = [0, 1, 2, 3].map(|index| RecordProof {
        record: records[index].clone(),
        time_ms: 0,
        index: index as u64,
        path: tree.prove_inclusion(index).path.to_vec(),
        head,
        signature: signature.clone(),
    });
    let mut lookup = BucketLookup { bucket, providers };
    let check_lookup = |lookup: &BucketLookup| {
        assert_eq!(decode::<BucketLookup>(&encode(lookup)).as_ref(), Ok(lookup));
        lookup.verify(&fixture.record.bucket, &fixture.genesis, &DirectVerifier).is_ok()
    };
    assert!(check_lookup(&lookup) && encode(&lookup).len() < 2 * encode(&lookup.bucket).len());
    lookup.providers[0].time_ms += 1;
    assert!(!check_lookup(&lookup));
    lookup.providers[0] = fixture.prove_record(records[1].clone());
    assert!(check_lookup(&lookup));
    lookup.providers[0] = Fixture::new().prove_record(records[1].clone());
    assert!(!check_lookup(&lookup));
}

#[test]
fn progress_is_the_highest_answer_of_a_majority_to_the_query() {
    let fixture = Fixture::new().with_changes(1);
    let changes = fixture.changes.clone().unwrap();
    let queries = [1, 2, 3].map(|byte| ProgressQuery { nonce: ReadNonce([byte; 16]), bucket: BucketId([byte; 32]) });
    let build_progress = |decided_round| BucketProgress { epoch: 1, decided_round };
    let combine_rounds = |rounds: &[(u8, u64)]| {
        let sign_batch = |&(index, round): &(u8, u64)| {
            let answers = vec![(index != 1).then_some(build_progress(1)), Some(build_progress(round)), None];
            ProgressBatch::sign(&queries, answers, (index, &derive_key(index)), &fixture.network)
        };
        SignedProgress::combine_batches(&queries, rounds.iter().map(sign_batch).collect(), &changes)
    };
    let verify = |signed: &SignedProgress, query| signed.verify(query, &fixture.genesis, &DirectVerifier);
    let [None, Some(signed), None] = &combine_rounds(&[(5, 7), (1, 0), (3, 8)])[..] else { panic!("wrong answers") };
    assert_eq!(verify(signed, &queries[1]), Ok(build_progress(8)));
    let other = queries[0];
    let altered =
        [ProgressQuery { nonce: other.nonce, ..queries[1] }, ProgressQuery { bucket: other.bucket, ..queries[1] }];
    assert!(altered.iter().all(|query| verify(signed, query).is_err()));
    let alterations: [fn(&mut SignedProgress); 6] = [
        |signed| signed.progress.epoch += 1,
        |signed| signed.progress.decided_round = 7,
        |signed| signed.answers[0].progress.decided_round += 1,
        |signed| signed.answers[2].inclusion.index = 0,
        |signed| signed.answers[0].signature.node_index = 2,
        |signed| signed.changes = Default::default(),
    ];
    for alter in alterations {
        let mut signed = signed.clone();
        alter(&mut signed);
        assert!(verify(&signed, &queries[1]).is_err());
    }
    for rounds in [&[(1, 0)][..], &[(1, 0), (1, 0), (1, 0)], &[(0, 0), (1, 0), (2, 0)]] {
        assert!(verify(combine_rounds(rounds)[1].as_ref().unwrap(), &queries[1]).is_err(), "{rounds:?}");
    }
}

#[test]
fn membership_must_list_the_nodes_of_its_chain() {
    let fixture = Fixture::new().with_changes(2);
    let membership =
        Membership { nodes: (2..7).map(build_member).collect(), changes: fixture.changes.clone().unwrap() };
    membership.verify(&fixture.genesis, &DirectVerifier).unwrap();
    assert!(membership.list_retired_nodes(&fixture.genesis).iter().map(|node| node.index).eq([0, 1]));
    let alterations: [fn(&mut Vec<Member>); 4] = [
        |nodes| nodes.truncate(4),
        |nodes| nodes[0].key = derive_key(0).public_key(),
        |nodes| nodes[0].index = 1,
        |nodes| nodes[0].address = "\u{1b}[2J:1".into(),
    ];
    for alter in alterations {
        let mut membership = membership.clone();
        alter(&mut membership.nodes);
        assert!(membership.verify_keys(&fixture.genesis, &DirectVerifier).is_err());
    }
    let moved_node = Member { address: "other:1".into(), ..build_member(2) };
    let mut edited = membership.with_local_addresses(std::slice::from_ref(&moved_node));
    assert_eq!(edited.nodes[0], moved_node);
    edited.verify_keys(&fixture.genesis, &DirectVerifier).unwrap();
    assert!(edited.verify(&fixture.genesis, &DirectVerifier).is_err());
    edited.nodes[0].address_version = 1;
    assert_eq!(edited.clone().with_local_addresses(&[build_member(2)]), edited);
}
