//! Checkpoints with a locked co-signature.

use bucketlog_proof::encoding::{decode, encode};
use bucketlog_proof::{Digest, SignedCheckpoint, Statement};

use crate::fixture::Fixture;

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
