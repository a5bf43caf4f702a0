//! Challenges on the ledger, and the evidence of their verdicts.

use std::time::Duration;

use bucketlog_proof::audit::{
    AuditOperation, AuditRecord, ByteRange, CHALLENGE_DEADLINE_MS, ChallengeRequest, MAX_SAMPLE_COUNT,
};
use bucketlog_proof::file::{Evidence, EvidenceFile, FailedChallengeEvidence};
use bucketlog_proof::random::generate_u64;
use bucketlog_proof::verdict::Fault;
use bucketlog_proof::{BucketId, Digest, Operation, ProviderId, Record, RecordProof, SignedCheckpoint, SigningKey};
use bucketlog_protocol::backoff::Backoff;
use bucketlog_runtime::time::{Instant, sleep};

use crate::{Bucket, Client, Error, InputError, UnavailableCause, VerificationCause};

/// The longest wait for a verdict while none of the provider's challenges starts, as during its recovery.
const VERDICT_TIMEOUT: Duration = Duration::from_millis(3 * CHALLENGE_DEADLINE_MS);
/// The longest wait behind other challenges, of which about 450 can fail in that time.
const QUEUE_TIMEOUT: Duration = Duration::from_mins(15);
const QUEUE_POLL_INTERVAL: Duration = Duration::from_secs(5);
const POLL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(25), Duration::from_millis(500));

impl Client {
    /// Returns the verified evidence of `verdict`, which proves the ledger's record of a failed challenge.
    pub async fn build_challenge_evidence(&self, verdict: RecordProof) -> Result<EvidenceFile, Error> {
        let (provider, index) = match &verdict.record {
            Record::Verdict(verdict) if let Fault::FailedChallenge(failed) = &verdict.fault => {
                (verdict.provider, failed.bucket_record_index)
            }
            _ => return Err(InputError::NotChallengeVerdict { index: verdict.index }.into()),
        };
        let bucket_record = self.ledger().prove_record(index).await?;
        let bucket_record = bucket_record.ok_or(VerificationCause::LedgerRecordMissing { index })?;
        let evidence = FailedChallengeEvidence { provider, bucket_record, verdict };
        self.verify_evidence(Evidence::FailedChallenge(Box::new(evidence)))
    }
}

impl Bucket {
    /// Challenges `provider` on the ledger for 64 random bytes of the bucket, without the direct check of
    /// [`audit`](Self::audit). The key's account pays the deposit. Returns the evidence, or `None` if `provider` passes.
    pub async fn challenge_provider(&self, provider: ProviderId) -> Result<Option<EvidenceFile>, Error> {
        let Some(signed) = self.head().await?.signed.filter(|signed| signed.checkpoint.byte_count > 0) else {
            return Ok(None);
        };
        let bytes = ByteRange::from_checkpoint(&signed.checkpoint);
        self.run_challenges(provider, &signed, &[(bytes, MAX_SAMPLE_COUNT)]).await
    }

    /// Opens one challenge for each range and sample count. Returns the evidence of the first that `provider` fails,
    /// or `None` once it has passed all of them.
    pub(crate) async fn run_challenges(
        &self,
        provider: ProviderId,
        checkpoint: &SignedCheckpoint,
        ranges: &[(ByteRange, u8)],
    ) -> Result<Option<EvidenceFile>, Error> {
        let requests =
            ranges.iter().map(|&(bytes, count)| create_challenge_request(provider, checkpoint, bytes, count));
        self.client.run_challenges(&self.key, requests.collect()).await
    }
}

pub(crate) fn create_challenge_request(
    provider: ProviderId,
    checkpoint: &SignedCheckpoint,
    bytes: ByteRange,
    sample_count: u8,
) -> ChallengeRequest {
    let (checkpoint, nonce) = (checkpoint.clone(), generate_u64() as u32);
    ChallengeRequest { provider, checkpoint, bytes, sample_count, nonce, vote: None }
}

impl Client {
    /// Returns the evidence of the first of `requests` that fails. The ledger opens and charges each only once, so a
    /// repeated call waits for the same challenges.
    pub(crate) async fn run_challenges(
        &self,
        challenger: &SigningKey,
        requests: Vec<ChallengeRequest>,
    ) -> Result<Option<EvidenceFile>, Error> {
        let cases: Vec<_> = requests
            .iter()
            .map(|item| (item.provider, item.bucket(), item.get_case(&challenger.account_key())))
            .collect();
        let operation = Operation::Audit(AuditOperation::OpenChallenges(requests));
        self.submit_item_operation(operation, cases.len(), challenger).await?;
        let mut progress = QueueProgress::new();
        for (provider, bucket, case) in cases {
            if let Some(verdict) = self.wait_for_verdict(provider, bucket, case, &mut progress).await? {
                return self.build_challenge_evidence(verdict).await.map(Some);
            }
        }
        Ok(None)
    }

    /// Returns `None` if the provider passes.
    async fn wait_for_verdict(
        &self,
        provider: ProviderId,
        bucket: BucketId,
        case: Digest,
        progress: &mut QueueProgress,
    ) -> Result<Option<RecordProof>, Error> {
        let mut backoff = POLL_BACKOFF;
        while Instant::now() < progress.deadline {
            // The challenge outlasts an outage of the ledger.
            let proof = self.ledger().prove_case(case).await.ok().flatten();
            match proof.as_ref().map(|proof| &proof.record) {
                Some(Record::Verdict(_)) => return Ok(proof),
                Some(Record::Audit(AuditRecord::ChallengePassed { .. })) => return Ok(None),
                Some(Record::Audit(AuditRecord::ChallengeCancelled { .. })) => {
                    return Err(UnavailableCause::ChangingPrimaries { bucket }.into());
                }
                // The challenge has not started, or it has since the last poll of the queue.
                _ if !progress.running_cases.contains(&case) => progress.poll_queue(self, provider).await,
                _ => {}
            }
            sleep(backoff.take_delay()).await;
        }
        Err(UnavailableCause::ChallengeOpen {
            case,
            timeout: Duration::from_secs(progress.start_time.elapsed().as_secs()),
        }
        .into())
    }
}

/// Extends the wait for a verdict while the provider's queue advances.
struct QueueProgress {
    start_time: Instant,
    deadline: Instant,
    next_poll_time: Instant,
    running_cases: Vec<Digest>,
}

impl QueueProgress {
    fn new() -> Self {
        let now = Instant::now();
        let (deadline, next_poll_time) = (now + VERDICT_TIMEOUT, now + QUEUE_POLL_INTERVAL);
        Self { start_time: now, deadline, next_poll_time, running_cases: Vec::new() }
    }

    async fn poll_queue(&mut self, client: &Client, provider: ProviderId) {
        let now = Instant::now();
        if now < self.next_poll_time {
            return;
        }
        self.next_poll_time = now + QUEUE_POLL_INTERVAL;
        let Ok(status) = client.ledger().get_audit_status(provider, None).await else { return };
        let cases = Vec::from_iter(status.challenges.into_iter().map(|(case, _)| case));
        if cases.iter().any(|case| !self.running_cases.contains(case)) {
            self.deadline = (now + VERDICT_TIMEOUT).min(self.start_time + QUEUE_TIMEOUT);
        }
        self.running_cases = cases;
    }
}
