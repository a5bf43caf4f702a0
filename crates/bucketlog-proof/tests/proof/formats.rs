//! Every byte of every signed format must be authenticated.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::limits::{MAX_BLOB_BYTES, MAX_ENTRIES_PER_SIGNATURE, MAX_POLICY_KEYS};
use bucketlog_proof::transaction::{OperatorCertificate, Registration};
use bucketlog_proof::*;

use crate::fixture::{ENTRY_COUNT, Fixture, POSITION, derive_key};

const OTHER_NETWORK: NetworkId = NetworkId([1; 32]);

/// Asserts that `value` verifies, and that no change of one byte, truncation or extension of its encoding does.
#[track_caller]
fn assert_authenticated<T: BorshSerialize + BorshDeserialize + Debug, V>(
    value: &T,
    verify: impl Fn(T) -> Result<V, VerifyError>,
) {
    let verify_bytes = |bytes: &[u8]| decode(bytes).and_then(&verify).map(drop);
    let bytes = encode(value);
    assert_eq!(verify_bytes(&bytes), Ok(()));
    assert!(verify_bytes(&[&bytes[..], &[0]].concat()).is_err());
    for index in 0..bytes.len() {
        assert!(verify_bytes(&bytes[..index]).is_err(), "truncated to {index} bytes");
        for mask in [0x01, 0x02, 0x07, 0x80] {
            let mut altered = bytes.clone();
            altered[index] ^= mask;
            assert!(verify_bytes(&altered).is_err(), "byte {index} with mask {mask:#x} of {value:?}");
        }
    }
}

fn verify_digest(signed: SignedDigest) -> Result<(), VerifyError> {
    DirectVerifier.verify_signature(&signed)
}

#[test]
fn signed_entry_is_authenticated() {
    let Fixture { entries, owner, network, .. } = Fixture::new();
    for signed in SignedEntry::sign_entries(entries, &owner, &network) {
        assert_authenticated(&(network, signed), |(network, signed)| {
            signed.entry.verify_blob()?;
            verify_digest(signed.to_signed_digest(&network)?)
        });
    }
}

#[test]
fn statements_are_authenticated() {
    let fixture = Fixture::new();
    let value = fixture.sign_receipt(0, &fixture.providers[0]).proposal.to_value();
    for statement in [Statement::Vote(value), Statement::Yield(value), Statement::Checkpoint(fixture.checkpoint)] {
        let signature = fixture.sign_statement(statement, &fixture.providers[0]);
        let batch = (fixture.network, signature.signer, signature.to_signed_batch(&statement).unwrap());
        assert_authenticated(&batch, |(network, signer, batch)| {
            verify_digest(batch.to_signed_digest(&network, signer))
        });
        assert_authenticated(&(fixture.network, statement, signature), |(network, statement, signature)| {
            signature.verify(&statement, &network, &DirectVerifier)
        });
    }
}

#[test]
fn checkpoint_is_authenticated() {
    let fixture = Fixture::new();
    let BucketRecord { bucket, primaries, .. } = fixture.record;
    assert_authenticated(&(fixture.network, bucket, fixture.get_signed_checkpoint()), |(network, bucket, signed)| {
        signed.verify(&network, &bucket, &primaries, &DirectVerifier)
    });
}

#[test]
fn checkpoint_requires_two_different_primaries() {
    let fixture = Fixture::new();
    let (primary, other) = (&fixture.providers[1], &derive_key(99));
    let verify = |signers| fixture.verify_checkpoint(fixture.sign_checkpoint(signers));
    assert_eq!(verify([primary, primary]), Err(VerifyError::DuplicateSigner { signer: primary.public_key() }));
    assert_eq!(verify([primary, other]), Err(VerifyError::NotPrimary { signer: other.public_key() }));
    assert_eq!(verify([other, primary]), Err(VerifyError::NotPrimary { signer: other.public_key() }));
}

#[test]
fn receipt_is_authenticated() {
    let fixture = Fixture::new();
    let verify = |(network, header, receipt): (NetworkId, EntryHeader, Receipt)| {
        receipt.verify(&header, &network, &fixture.record.primaries, &DirectVerifier)
    };
    let sign_receipt = |key| (fixture.network, fixture.entries[2].header.clone(), fixture.sign_receipt(2, key));
    let other = derive_key(99);
    assert_authenticated(&sign_receipt(&fixture.providers[0]), verify);
    assert_eq!(verify(sign_receipt(&other)), Err(VerifyError::NotPrimary { signer: other.public_key() }));

    // Only the proposer's vote is a promise: another primary's vote and the proposer's yield are not.
    let (network, header, receipt) = sign_receipt(&fixture.providers[0]);
    for (kind, index) in [(SupportKind::Vote, 1), (SupportKind::Yield, 0)] {
        let signature =
            fixture.sign_statement(kind.to_statement(receipt.proposal.to_value()), &fixture.providers[index]);
        assert!(verify((network, header.clone(), Receipt { signature, ..receipt.clone() })).is_err());
    }
}

#[test]
fn entry_proof_is_authenticated() {
    let fixture = Fixture::new();
    let checkpoint = fixture.verify_checkpoint(fixture.get_signed_checkpoint()).unwrap();
    for (index, entry) in fixture.entries.iter().enumerate() {
        let proof = fixture.prove_entry(index);
        assert_authenticated(&(entry.header.clone(), proof), |(header, proof)| proof.verify(&header, &checkpoint));
    }
}

#[test]
fn range_is_authenticated() {
    let fixture = Fixture::new();
    let checkpoint = fixture.verify_checkpoint(fixture.get_signed_checkpoint()).unwrap();
    let ranges = (0..ENTRY_COUNT).flat_map(|start| (start + 1..=ENTRY_COUNT).map(move |end| (start, end)));
    for (start, end) in ranges.chain([(ENTRY_COUNT, ENTRY_COUNT)]) {
        let range = fixture.prove_range(start, end);
        assert_eq!(range.verify(&checkpoint, start as u64), Ok(fixture.prove_range(end, end).start));
        assert_authenticated(&(start as u64, range), |(first_sequence, range)| {
            range.verify(&checkpoint, first_sequence)
        });
    }
}

#[test]
fn empty_range_before_the_end_is_rejected() {
    let fixture = Fixture::new();
    let checkpoint = fixture.verify_checkpoint(fixture.get_signed_checkpoint()).unwrap();
    assert!((0..ENTRY_COUNT).all(|start| fixture.prove_range(start, start).verify(&checkpoint, start as u64).is_err()));
}

#[test]
fn record_proofs_are_authenticated() {
    let fixture = Fixture::new().with_changes(0);
    let (provider, operator) = (fixture.providers[0].public_key(), derive_key(30).public_key());
    let status = ProviderStatus::Active;
    for record in [
        Record::Provider(ProviderRecord { provider, operator, address: "host:1".into(), incarnation: 1, status }),
        Record::Bucket(fixture.record),
        Record::Decision(fixture.sign_receipt(0, &fixture.providers[0]).proposal.to_value()),
        Record::Anchor(AnchorRecord { provider, position: POSITION, checkpoint_count: 1, root: Digest([1; 32]) }),
        Record::Checkpoint(fixture.checkpoint),
    ] {
        let verify = |proof: RecordProof| proof.verify(&fixture.genesis, &DirectVerifier).map(drop);
        assert_authenticated(&fixture.prove_record(record), verify);
    }
}

#[test]
fn transactions_are_authenticated() {
    let fixture = Fixture::new();
    let (network, key) = (fixture.network, &fixture.providers[0]);
    let provider = key.public_key();
    let operator = OperatorCertificate::sign(&derive_key(30), &network, &provider);
    assert_authenticated(&(network, provider, operator), |(network, provider, certificate)| {
        verify_digest(certificate.to_signed_digest(&network, &provider))
    });
    let request = BucketRequest::sign(&fixture.owner, &network, 0, fixture.record.primaries);
    assert_eq!(request.bucket(), fixture.record.bucket);
    assert_authenticated(&(network, request.clone()), |(network, request)| {
        verify_digest(request.to_signed_digest(&network))
    });
    let Receipt { proposal, signature, .. } = fixture.sign_receipt(0, key);
    let supports = [SupportKind::Vote, SupportKind::Yield].map(|kind| Support { kind, signature: signature.clone() });
    let registration =
        Registration { operator, address: "host:1".into(), incarnation: 1, previous_record_index: Some(4) };
    for operation in [
        Operation::RegisterProvider(registration),
        Operation::CreateBuckets(vec![request]),
        Operation::SubmitRounds(vec![Submission { value: proposal.to_value(), supports }]),
        Operation::PostAnchor(AnchorRecord {
            provider,
            position: POSITION,
            checkpoint_count: 1,
            root: Digest([1; 32]),
        }),
        Operation::PostCheckpoint(fixture.get_signed_checkpoint().into()),
    ] {
        let transaction = Transaction::sign(operation, key, &network);
        assert!(verify_digest(transaction.to_signed_digest(&OTHER_NETWORK)).is_err());
        assert_authenticated(&transaction, |transaction| verify_digest(transaction.to_signed_digest(&network)));
    }
}

#[test]
fn read_grant_is_bound_to_network_bucket_and_session() {
    let Fixture { owner, network, record, .. } = Fixture::new();
    let session_key = derive_key(40).public_key();
    let grant = ReadGrant::sign(&owner, &network, &record.bucket, &session_key);
    assert_authenticated(&(network, record.bucket, session_key, grant), |(network, bucket, session_key, grant)| {
        verify_digest(grant.to_signed_digest(&network, &bucket, &session_key))
    });
}

#[test]
fn policy_grants_only_listed_access() {
    let keys @ [owner, writer, reader, _] = [1, 2, 3, 4].map(|seed| derive_key(seed).public_key());
    let policy =
        Policy::from_blob(&encode(&Policy { writers: vec![writer], readers: vec![reader], ..Policy::default() }))
            .unwrap();
    assert_eq!(keys.map(|key| policy.may_write(&owner, &key)), [true, true, false, false]);
    assert_eq!(keys.map(|key| policy.may_read(&owner, &key)), [true, true, true, false]);
}

#[test]
fn policy_keeps_its_version_1_encoding_and_has_no_second_one() {
    let key = derive_key(1).public_key();
    let version_1 = encode(&(vec![key], Vec::<PublicKey>::new()));
    let mut policy = Policy::from_blob(&version_1).unwrap();
    assert_eq!(encode(&policy), version_1);
    assert!(!policy.may_delete(&derive_key(2).public_key(), &key));
    assert!(Policy::from_blob(&[&[2, 0xff, 0xff, 0xff], &version_1[..], &[0; 5]].concat()).is_err());
    policy.set_access(key, Some(policy::KeyAccess::Delete));
    assert_eq!(decode(&encode(&(&policy, 7_u8))), Ok((policy, 7_u8)));
}

/// A primary that refuses an entry after its receipt needs the policy as its defense.
#[test]
fn policy_is_a_defense_for_exactly_the_entries_that_it_refuses() {
    let keys @ [owner, deleter, writer, reader] = [1, 2, 3, 4].map(|seed| derive_key(seed).public_key());
    let [bucket, other_bucket] = [0, 1].map(|index| BucketId::derive(&owner, index));
    for replaced_bucket in [None, Some(bucket), Some(other_bucket)] {
        let successor =
            replaced_bucket.map(|replaced_bucket| policy::Successor { replaced_bucket, bucket_index: 2 }.into());
        let policy = Policy {
            writers: vec![deleter, writer],
            readers: vec![reader],
            deleters: vec![deleter, reader],
            successor,
            ..Policy::default()
        };
        let create_entry = |kind, key| Entry::new(bucket, kind, WriteId([0; 16]), key, encode(&policy).into()).unwrap();
        let accepts_blobs = replaced_bucket != Some(bucket);
        for (kind, expected) in [
            (EntryKind::Blob, [accepts_blobs, accepts_blobs, accepts_blobs, false]),
            (EntryKind::Delete, [true, true, false, false]),
            (EntryKind::Policy, [true, false, false, false]),
        ] {
            let headers = keys.map(|key| create_entry(kind, key).header);
            assert_eq!(headers.each_ref().map(|header| policy.may_append(&owner, header)), expected);
            let policy_entry = create_entry(EntryKind::Policy, owner);
            assert_eq!(
                headers.map(|header| !dispute::is_revoked_by(
                    &header,
                    header.writer == policy_entry.header.writer,
                    &policy_entry
                )),
                expected
            );
        }
    }
}

#[test]
fn limits_are_inclusive() {
    let Fixture { owner, network, record, entries, .. } = Fixture::new();
    let key = owner.public_key();
    for (excess, is_allowed) in [(0, true), (1, false)] {
        let blob = vec![0; MAX_BLOB_BYTES + excess].into();
        assert_eq!(Entry::new(record.bucket, EntryKind::Blob, WriteId([0; 16]), key, blob).is_ok(), is_allowed);
        let policy = Policy { writers: vec![key; MAX_POLICY_KEYS], readers: vec![key; excess], ..Policy::default() };
        assert_eq!(Policy::from_blob(&encode(&policy)).is_ok(), is_allowed);
        let entries = vec![entries[0].clone(); MAX_ENTRIES_PER_SIGNATURE + excess];
        assert_eq!(
            SignedEntry::sign_entries(entries, &owner, &network)[0].to_signed_digest(&network).is_ok(),
            is_allowed
        );
    }
}
