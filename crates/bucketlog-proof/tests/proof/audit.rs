//! Challenge positions, answers and evidence.

use bucketlog_proof::audit::*;
use bucketlog_proof::file::{Evidence, EvidenceFile, FailedChallengeEvidence};
use bucketlog_proof::verdict::{Fault, Sanction, Verdict};
use bucketlog_proof::*;

use crate::fixture::{ENTRY_COUNT, Fixture, TIME_MS, derive_key};

const DELETED_INDEX: usize = 2;
const DELETE_INDEX: usize = 6;

/// Has blobs of 0 to 5 chunks, and a last entry that deletes one of them.
fn build_fixture() -> Fixture {
    Fixture::with_entries(|entries| {
        let deletion =
            Deletion::split_ranges(std::iter::once(DELETED_INDEX as u64..DELETED_INDEX as u64 + 1)).remove(0);
        for (index, length) in [0, 1, 3000, 1024, 1025, 5000, 0].into_iter().enumerate() {
            let EntryHeader { bucket, write_id, writer, .. } = entries[index].header;
            let (kind, blob) = match index {
                DELETE_INDEX => (EntryKind::Delete, deletion.to_blob()),
                _ => (EntryKind::Blob, (0..length).map(|offset: usize| (offset % 251 + index) as u8).collect()),
            };
            entries[index] = Entry::new(bucket, kind, write_id, writer, blob).unwrap();
        }
    })
}

/// Challenges the primary that did not sign the checkpoint.
fn build_challenge(fixture: &Fixture, bytes: ByteRange, sample_count: u8) -> Challenge {
    let (provider, checkpoint) = (fixture.providers[1].public_key(), fixture.get_signed_checkpoint());
    let request = ChallengeRequest { provider, checkpoint, bytes, sample_count, nonce: 9, vote: None };
    Challenge { request, primaries: fixture.record.primaries, seed: Digest([5; 32]) }
}

fn prove_deletion(fixture: &Fixture) -> SampleContent {
    let (entry, proof) = (fixture.entries[DELETE_INDEX].clone(), fixture.prove_entry(DELETE_INDEX));
    SampleContent::Deleted(Box::new(DeletionProof { entry, proof }))
}

fn build_sample(fixture: &Fixture, position: u64) -> Sample {
    let index = (0..ENTRY_COUNT).rfind(|index| fixture.prove_entry(*index).byte_offset <= position).unwrap();
    let (entry, proof) = (&fixture.entries[index], fixture.prove_entry(index));
    let content = match index {
        DELETED_INDEX => prove_deletion(fixture),
        _ => SampleContent::from_blob(&entry.blob, position - proof.byte_offset),
    };
    Sample { header: entry.header.clone(), proof, content }
}

fn build_answer(fixture: &Fixture, challenge: &Challenge) -> ChallengeAnswer {
    let mut samples: Vec<Sample> = Vec::new();
    for position in challenge.list_positions() {
        if samples.iter().filter(|sample| sample.is_live()).count() < challenge.request.sample_count.into() {
            samples.push(build_sample(fixture, position));
        }
    }
    ChallengeAnswer { checkpoint: fixture.get_signed_checkpoint(), path: Vec::new(), samples }
}

fn challenge_position(fixture: &Fixture, position: u64) -> Challenge {
    build_challenge(fixture, ByteRange { start: position, end: position + 1 }, 1)
}

#[test]
fn positions_are_uniform_and_depend_on_the_seed_and_the_provider() {
    let challenge = build_challenge(&Fixture::new(), ByteRange { start: 10, end: 20 }, MAX_SAMPLE_COUNT);
    let mut counts = [0; 10];
    for seed in 0..100 {
        let positions = Challenge { seed: Digest([seed; 32]), ..challenge.clone() }.list_positions();
        positions.for_each(|position| counts[position as usize - 10] += 1);
    }
    assert!(counts.iter().all(|count| (2400..2720).contains(count)), "{counts:?}");
    let mut other = challenge.clone();
    other.request.provider = derive_key(99).public_key();
    assert!(challenge.list_positions().ne(other.list_positions()));
}

#[test]
fn only_live_positions_count_and_a_deleted_range_has_a_bounded_answer() {
    let fixture = build_fixture();
    let all_bytes = ByteRange::from_checkpoint(&fixture.checkpoint);
    for (bytes, expected_live_count) in [(all_bytes, 64), (ByteRange { start: 1, end: 3001 }, 0)] {
        let challenge = build_challenge(&fixture, bytes, 64);
        let mut answer = build_answer(&fixture, &challenge);
        assert!((65..=256).contains(&answer.samples.len()));
        assert_eq!(answer.verify(&challenge, &fixture.network, &DirectVerifier), Ok(expected_live_count));
        answer.samples.pop();
        assert!(answer.verify(&challenge, &fixture.network, &DirectVerifier).is_err());
    }
}

#[test]
fn release_challenge_needs_each_sampled_entry_however_small_it_is() {
    let fixture = build_fixture();
    let mut challenge = challenge_position(&fixture, 7000);
    (challenge.request.nonce, challenge.request.sample_count) = (ENTRY_SAMPLING_FLAG, MAX_SAMPLE_COUNT);
    assert_eq!(challenge.list_entry_positions(&challenge.request.get_case(&derive_key(99).public_key())), []);
    let positions = challenge.list_entry_positions(&challenge.request.get_case(&LEDGER_CHALLENGER));
    let build_entry_sample = |position: &EntryPosition| {
        let (index, entry) = (position.sequence as usize, &fixture.entries[position.sequence as usize]);
        let content = match position.get_offset(entry.header.blob_length) {
            _ if index == DELETED_INDEX => prove_deletion(&fixture),
            Some(offset) => SampleContent::from_blob(&entry.blob, offset),
            None => SampleContent::Chunk(Vec::new()),
        };
        Sample { header: entry.header.clone(), proof: fixture.prove_entry(index), content }
    };
    let is_valid = |answer: &ChallengeAnswer| {
        answer.verify_with_entries(&challenge, &positions, &fixture.network, &DirectVerifier).is_ok()
    };
    let mut answer = build_answer(&fixture, &challenge);
    assert!(!is_valid(&answer));
    answer.samples.extend(positions.iter().map(build_entry_sample));
    assert!(is_valid(&answer));

    // Entry 1 has one byte. Neither other bytes, another entry nor a deletion replace it.
    let index = answer.samples.iter().position(|sample| sample.proof.sequence == 1).unwrap();
    let sample = answer.samples[index].clone();
    for replacement in [
        Sample { content: SampleContent::from_blob(b"x", 0), ..sample.clone() },
        Sample { content: prove_deletion(&fixture), ..sample },
        answer.samples[0].clone(),
    ] {
        answer.samples[index] = replacement;
        assert!(!is_valid(&answer));
    }
}

#[test]
fn sample_proves_exactly_the_chunk_of_its_position() {
    let fixture = build_fixture();
    // The first and the last byte of chunks, in blobs that start at 0, 3001, 4025 and 5050.
    let chunks = [(0, 0), (3001, 4024), (4025, 5048), (5049, 5049), (5050, 6073), (6074, 7097), (9146, 10049)];
    for (first, last) in chunks {
        let answer = build_answer(&fixture, &challenge_position(&fixture, first));
        for position in chunks.iter().flat_map(|chunk| [chunk.0, chunk.1]) {
            let result = answer.verify(&challenge_position(&fixture, position), &fixture.network, &DirectVerifier);
            assert_eq!(result.is_ok(), (first..=last).contains(&position), "{first} {position}");
        }
    }
}

#[test]
fn every_chunk_of_a_long_blob_is_provable() {
    for length in [16 << 10, (16 << 10) + 1, (17 << 10) + 1, 100_000] {
        let fixture = Fixture::with_entries(|entries| {
            let EntryHeader { bucket, kind, write_id, writer, .. } = entries[0].header;
            let blob = (0..length).map(|offset| (offset % 251) as u8).collect();
            entries[0] = Entry::new(bucket, kind, write_id, writer, blob).unwrap();
        });
        for position in (0..length).step_by(1024) {
            let challenge = challenge_position(&fixture, position);
            assert_eq!(build_answer(&fixture, &challenge).verify(&challenge, &fixture.network, &DirectVerifier), Ok(1));
        }
    }
}

#[test]
fn deletion_does_not_excuse_another_entry() {
    let fixture = build_fixture();
    let challenge = challenge_position(&fixture, 3001);
    let sample = Sample { content: prove_deletion(&fixture), ..build_sample(&fixture, 3001) };
    let answer = ChallengeAnswer { samples: vec![sample; 4], ..build_answer(&fixture, &challenge) };
    assert!(answer.verify(&challenge, &fixture.network, &DirectVerifier).is_err());
}

#[test]
fn altering_any_byte_of_an_answer_makes_it_fail() {
    let (fixture, verifier) = (build_fixture(), CachingVerifier::new(64));
    for position in [2, 7000] {
        let challenge = challenge_position(&fixture, position);
        let bytes = encode(&build_answer(&fixture, &challenge));
        let verify = |bytes: &[u8]| decode::<ChallengeAnswer>(bytes)?.verify(&challenge, &fixture.network, &verifier);
        assert!(verify(&bytes).is_ok());
        for index in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[index] ^= 1;
            assert!(verify(&altered).is_err(), "byte {index}");
        }
    }
}

/// Returns the evidence of `challenge`, with the verdict that a ledger would give.
fn build_evidence(fixture: &Fixture, challenge: Challenge) -> EvidenceFile {
    let (provider, case) = (challenge.request.provider, challenge.request.get_case(&fixture.owner.public_key()));
    let bucket_record = fixture.prove_record(Record::Bucket(fixture.record));
    let (bucket_record_index, start_time_ms) = (bucket_record.index, TIME_MS - CHALLENGE_DEADLINE_MS);
    let failed =
        FailedChallenge { challenge, bucket_record_index, start_time_ms, failure: ChallengeFailure::Unanswered };
    let (fault, amount) = (Fault::FailedChallenge(Box::new(failed)), Credits::from_whole(500));
    let verdict = Verdict { case, provider, fault, amount, sanction: Sanction::Eviction };
    let verdict = fixture.prove_record(Record::Verdict(Box::new(verdict)));
    let evidence = FailedChallengeEvidence { provider, bucket_record, verdict };
    EvidenceFile::new(fixture.network, Evidence::FailedChallenge(Box::new(evidence)))
}

pub fn build_challenge_evidence(fixture: &Fixture) -> EvidenceFile {
    let mut challenge = build_challenge(fixture, ByteRange::from_checkpoint(&fixture.checkpoint), 8);
    challenge.request.vote = Some(sign_vote(fixture, &fixture.providers[1]));
    build_evidence(fixture, challenge)
}

fn sign_vote(fixture: &Fixture, key: &SigningKey) -> Box<SignedVote> {
    let value = RoundValue { bucket: fixture.record.bucket, epoch: 0, round: 2, proposal: Digest([6; 32]) };
    Box::new(SignedVote { value, signature: fixture.sign_statement(Statement::Vote(value), key) })
}

#[test]
fn evidence_blames_only_a_primary_for_a_cosigned_checkpoint() {
    let fixture = Fixture::new();
    let summary = build_challenge_evidence(&fixture).verify(&fixture.genesis).unwrap();
    assert_eq!((summary.provider.unwrap(), summary.kind), (fixture.providers[1].public_key(), "failed_challenge"));
    assert!(summary.to_string().contains("online for 30 s and had sent no valid answer"), "{summary}");

    let [mut non_primary, mut unsigned] = [(); 2].map(|()| challenge_position(&fixture, 0));
    non_primary.request.provider = derive_key(99).public_key();
    unsigned.request.checkpoint = fixture.sign_checkpoint([&fixture.providers[0], &derive_key(99)]);
    for challenge in [non_primary, unsigned] {
        let result = build_evidence(&fixture, challenge).verify(&fixture.genesis);
        assert!(matches!(result, Err(VerifyError::NotPrimary { .. })), "{result:?}");
    }
    let mut foreign_vote = challenge_position(&fixture, 0);
    foreign_vote.request.vote = Some(sign_vote(&fixture, &fixture.providers[0]));
    let error = build_evidence(&fixture, foreign_vote).verify(&fixture.genesis).unwrap_err();
    assert!(error.to_string().contains("signer of the vote"), "{error}");
}
