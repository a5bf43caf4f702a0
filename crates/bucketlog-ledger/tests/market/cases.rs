//! Random disputes, challenges, equivocations, loss declarations and decisions, for the conservation test.

use bucketlog_ledger::state::{
    AuditAction, AuditCommand, Command, DisputeCommand, DisputeRequest, VerifiedAnswer, VerifiedSubmission,
};
use bucketlog_proof::audit::{AuditRecord, ByteRange, ChallengeRequest, Loss};
use bucketlog_proof::dispute::{DisputedEntry, Finding};
use bucketlog_proof::equivocation::{ConflictingVotes, Equivocation};
use bucketlog_proof::{
    BucketRecord, Canonical, Checkpoint, Digest, EntryHeader, EntryKind, Proposal, ProviderId, PublicKey, Record,
    RoundValue, WriteId,
};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::harness::*;
use crate::migration::label_checkpoint;

const BYTES: ByteRange = ByteRange { start: 0, end: 1 << 20 };

/// Applies one random command about the bucket of `record`. The ledger may reject it.
pub fn apply_random_case(harness: &mut Harness, random: &mut StdRng, record: BucketRecord) {
    let BucketRecord { bucket, epoch, primaries, .. } = record;
    let [provider, peer] = [0, 1].map(|offset| primaries.0[(usize::from(epoch as u8) + offset) % 3]);
    let (sender, entropy) = ([PAYER, OWNER, peer][random.random_range(0..3)], Digest(random.random()));
    let round = harness.view().summary.frontier.size() + 1000;
    let value = RoundValue { bucket, epoch, round, proposal: entropy };
    let checkpoint = Checkpoint { epoch, round, size: 1, byte_count: BYTES.end, ..Checkpoint::initial(bucket) };
    let checkpoint = *label_checkpoint(checkpoint, [provider, peer]);
    let build_audit = |sender, action| Command::Audit(AuditCommand { sender, entropy, action });
    let command = match random.random_range(0..40) {
        0..10 => {
            let promise = create_disputed_entry(value, provider, harness.time_ms - 40_000);
            let item = if random.random_bool(0.9) { Ok(promise.clone()) } else { Err("invalid".to_owned()) };
            _ = harness.apply_command(&Command::Dispute(DisputeCommand::Open(vec![DisputeRequest {
                sender,
                id: entropy,
                item,
            }])));
            if random.random_bool(0.5) {
                return;
            }
            let finding = if random.random_bool(0.5) { Finding::Revoked } else { Finding::Saved { anchor_root: None } };
            let answer = VerifiedAnswer { case: promise.id(), epoch, signers: [provider, peer], finding };
            Command::Dispute(DisputeCommand::Answer { sender: provider, answers: vec![Ok(answer)] })
        }
        10..15 => {
            let request =
                ChallengeRequest { provider, checkpoint, bytes: BYTES, sample_count: 4, nonce: 0, vote: None };
            build_audit(sender, AuditAction::OpenChallenges(vec![(request, random.random_bool(0.9))]))
        }
        15..28 => return answer_challenges(harness, entropy),
        28..30 => build_audit(provider, AuditAction::DeclareLoss(Loss { bucket, bytes: BYTES })),
        30 => {
            let signature = checkpoint.signatures[0].clone();
            let values = [value, RoundValue { proposal: Digest([0; 32]), ..value }];
            let votes = ConflictingVotes { values, signatures: [signature.clone(), signature] };
            let item = Ok(Box::new(Equivocation::Votes(votes)));
            Command::Dispute(DisputeCommand::ReportEquivocation(DisputeRequest { sender, id: entropy, item }))
        }
        31..36 => {
            let submission = VerifiedSubmission { value, supporters: Some([(provider, 1), (peer, 1)]) };
            Command::SubmitRounds { sender: provider, submissions: vec![submission] }
        }
        _ => return harness.run_heartbeats(12_000, &[]),
    };
    _ = harness.apply_command(&command);
}

pub fn create_disputed_entry(value: RoundValue, proposer: ProviderId, time_ms: u64) -> DisputedEntry {
    let RoundValue { bucket, epoch, round, proposal: digest } = value;
    let (kind, write_id, writer) = (EntryKind::Blob, WriteId([0; 16]), PublicKey([200; 32]));
    DisputedEntry {
        proposal: Proposal {
            bucket,
            epoch,
            round,
            proposer,
            parent: digest,
            entry_count: 1,
            entries_root: digest,
            time_ms,
        },
        entry: EntryHeader { bucket, kind, write_id, writer, blob_length: 1, blob_hash: digest },
    }
}

/// Answers the challenges among the latest records.
fn answer_challenges(harness: &mut Harness, entropy: Digest) {
    let size = harness.view().summary.frontier.size();
    for item in harness.view().list_records(size.saturating_sub(30)..size).unwrap() {
        if let Record::Audit(AuditRecord::ChallengeStarted { case, challenge }) = item.record {
            let action = AuditAction::AnswerChallenge { case, challenge: challenge.digest() };
            _ = harness.apply_command(&Command::Audit(AuditCommand {
                sender: challenge.request.provider,
                entropy,
                action,
            }));
        }
    }
}
