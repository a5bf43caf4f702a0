//! Checkpoints with a locked co-signature.

use bucketlog_proof::encoding::{decode, encode};
use bucketlog_proof::file::{EpochCheckpoint, Evidence, EvidenceFile, ForkEvidence};
use bucketlog_proof::{Digest, EntryProof, FileSummary, Leaf, ProofFile, Record, SignedCheckpoint, Statement};

use crate::files::{list_alterations, verify_text, write_stored_file};
use crate::fixture::Fixture;

/// Files of format version 2. They must remain valid in every later release.
const STORED_FILES: [&str; 2] = [include_str!("../data/locked-proof.json"), include_str!("../data/fork.json")];

impl Fixture {
    pub fn get_locked_checkpoint(&self) -> SignedCheckpoint {
        let (mut signed, key) = (self.get_signed_checkpoint(), Digest([7; 32]));
        let proposer = signed.signatures[0].signer;
        let statement = Statement::LockedCheckpoint { checkpoint: self.checkpoint, proposer, key };
        signed.signatures[1] = self.sign_statement(statement, &self.providers[2]);
        SignedCheckpoint { lock_key: Some(key), ..signed }
    }
}

#[test]
fn encoding_without_a_lock_key_is_that_of_version_1() {
    let fixture = Fixture::new();
    for is_sealed in [false, true] {
        let mut signed = fixture.get_signed_checkpoint();
        signed.checkpoint.is_sealed = is_sealed;
        assert_eq!(encode(&signed), encode(&(signed.checkpoint, &signed.signatures)));
        for lock_key in [None, Some(Digest([7; 32]))] {
            let signed = SignedCheckpoint { lock_key, ..signed.clone() };
            assert_eq!(decode::<SignedCheckpoint>(&encode(&signed)).unwrap(), signed);
        }
    }
    let mut bytes = encode(&fixture.get_signed_checkpoint());
    bytes[encode(&fixture.checkpoint).len() - 1] = 4;
    assert!(decode::<SignedCheckpoint>(&bytes).is_err());
}

#[test]
fn locked_cosignature_counts_only_with_its_key_and_its_proposer() {
    let fixture = Fixture::new();
    let signed = fixture.get_locked_checkpoint();
    fixture.verify_checkpoint(signed.clone()).unwrap();
    let [plain, locked] = signed.signatures.clone();
    let other_plain = fixture.sign_statement(Statement::Checkpoint(fixture.checkpoint), &fixture.providers[1]);
    for invalid in [
        SignedCheckpoint { lock_key: None, ..signed.clone() },
        SignedCheckpoint { lock_key: Some(Digest([8; 32])), ..signed.clone() },
        SignedCheckpoint { signatures: [other_plain, locked.clone()], ..signed.clone() },
        SignedCheckpoint { signatures: [locked, plain], ..signed.clone() },
        SignedCheckpoint { lock_key: signed.lock_key, ..fixture.get_signed_checkpoint() },
    ] {
        assert!(fixture.verify_checkpoint(invalid).is_err());
    }
}

/// Returns the evidence of `fixture`'s checkpoint and `other`'s.
fn build_fork_file(fixture: &Fixture, other: &Fixture) -> String {
    let [first, second] = [fixture, other].map(|fixture| EpochCheckpoint {
        checkpoint: fixture.get_locked_checkpoint(),
        bucket_record: fixture.prove_record(Record::Bucket(fixture.record)),
    });
    EvidenceFile::new(fixture.network, Evidence::Fork(Box::new(ForkEvidence { first, second, prefix: None }))).to_json()
}

fn build_files() -> [String; 2] {
    let fixture = Fixture::new();
    let ProofFile { entry, leaf, path, bucket_record, .. } = fixture.build_proof_file(2);
    let proof = EntryProof { sequence: 2, byte_offset: Leaf::from_bytes(&leaf).unwrap().byte_offset, path };
    [
        ProofFile::new(fixture.network, entry, proof, fixture.get_locked_checkpoint(), bucket_record, None).to_json(),
        build_fork_file(&fixture, &Fixture::with_entries(|entries| entries.reverse())),
    ]
}

#[test]
fn files_with_locks_are_valid_only_as_stored() {
    for (text, stored) in build_files().iter().zip(STORED_FILES) {
        assert_eq!(text, stored);
        verify_text(text).unwrap();
        assert!(verify_text(&text.replace("-file/2", "-file/1")).is_err());
        for variant in list_alterations(&serde_json::from_str(text).unwrap()) {
            assert!(verify_text(&variant.to_string()).is_err(), "{variant:#}");
        }
    }
}

#[test]
fn fork_evidence_needs_a_conflict_and_names_no_provider() {
    let Ok(FileSummary::Evidence(summary)) = verify_text(STORED_FILES[1]) else { panic!("the file is invalid") };
    assert_eq!((summary.kind, summary.provider), ("fork", None));
    let error = verify_text(&build_fork_file(&Fixture::new(), &Fixture::new())).unwrap_err();
    assert!(error.to_string().contains("do not conflict"), "{error}");
}

#[test]
#[ignore = "replaces the committed files"]
fn generate_stored_files() {
    ["locked-proof", "fork"].iter().zip(build_files()).for_each(|(name, text)| write_stored_file(name, &text));
}
