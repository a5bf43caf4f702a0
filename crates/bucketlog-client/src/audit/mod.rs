//! Checks that each primary holds a bucket, first directly and then, to obtain evidence, on the ledger.

mod direct;
pub(crate) mod fetch_counters;
pub(crate) mod ledger;
mod recovery;

use bucketlog_proof::file::EvidenceFile;
use bucketlog_proof::{Checkpoint, ProviderId, SignedCheckpoint};
use bucketlog_protocol::api::Refusal;
use futures::future::join_all;

use self::direct::{CheckFailure, DirectCheck};
use self::fetch_counters::FetchCounters;
use crate::{Bucket, Error, Failure, UnavailableCause};

/// A primary's restart can void one attempt, and its catch-up the next.
const MAX_ATTEMPT_COUNT: usize = 3;

/// How much of a bucket an audit checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AuditScope {
    /// At least this many random live bytes. A loss of the fraction `f` is missed with probability `(1 - f)^count`.
    /// If too few of a bucket's bytes are live for that, the audit checks all of them.
    Samples {
        /// The number of positions per primary.
        count: u32,
    },
    /// Every byte, which downloads the bucket from each primary.
    Full,
}

impl Default for AuditScope {
    /// Finds a loss of 1% with a probability of 99%.
    fn default() -> Self {
        Self::Samples { count: 459 }
    }
}

/// The result of [`Bucket::audit`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuditReport {
    /// The fresh checkpoint whose entries were checked.
    pub checkpoint: Checkpoint,
    /// In the order of the bucket's record.
    pub providers: Vec<ProviderAudit>,
}

/// The audit of one primary.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProviderAudit {
    /// The primary.
    pub provider: ProviderId,
    /// The verified samples, or the verified entries of a full audit.
    pub verified_count: u64,
    /// Whether it holds the data.
    pub outcome: AuditOutcome,
}

/// Whether a primary holds a bucket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AuditOutcome {
    /// Everything that was asked for is verified.
    Passed,
    /// The primary also failed a challenge on the ledger.
    Failed {
        /// How the direct check failed.
        reason: String,
        /// The verified evidence.
        evidence: Box<EvidenceFile>,
    },
    /// The direct check failed and the ledger gave no verdict, or the primary may have fetched the blobs from its peers.
    /// The audit is worth repeating.
    Inconclusive {
        /// How the direct check failed, and what happened on the ledger.
        reason: String,
    },
}

impl Bucket {
    /// Audits each primary against a fresh checkpoint. The handle's key must be allowed to read.
    ///
    /// A primary that fails is challenged on the ledger, with deposits unless the key is the owner's. The call then takes
    /// about 35 s, because the primary has 30 s to answer.
    pub async fn audit(&self, mut scope: AuditScope) -> Result<AuditReport, Error> {
        for _ in 1..MAX_ATTEMPT_COUNT {
            let mut may_repeat = false;
            let report = self.audit_primaries(scope, &mut may_repeat).await?;
            if !may_repeat {
                return Ok(report);
            }
            // Each attempt can miss a loss. If the first does with probability p, the next do with p^2 and p^4.
            if let AuditScope::Samples { count } = &mut scope {
                *count = count.saturating_mul(2);
            }
        }
        self.audit_primaries(scope, &mut false).await
    }

    /// Sets `may_repeat` if all primaries answered, but one may have fetched blobs, as just after its restart.
    async fn audit_primaries(&self, scope: AuditScope, may_repeat: &mut bool) -> Result<AuditReport, Error> {
        let head = self.head().await?;
        let record = self.refresh_record().await?;
        let Some(signed) = head.signed.filter(|signed| signed.checkpoint.byte_count > 0) else {
            let pass = |provider| ProviderAudit { provider, verified_count: 0, outcome: AuditOutcome::Passed };
            return Ok(AuditReport { checkpoint: head.checkpoint, providers: record.primaries.0.map(pass).into() });
        };
        if signed.checkpoint.epoch != record.epoch || signed.checkpoint.is_sealed {
            return Err(UnavailableCause::ChangingPrimaries { bucket: self.id() }.into());
        }
        let start_time_ms = self.client().wait_for_recoveries(&record.primaries.0).await;
        let read_counters = |provider| FetchCounters::read_from_peers(provider, std::slice::from_ref(self));
        let start_counters = join_all(record.primaries.0.map(read_counters)).await;
        let mut checks =
            record.primaries.0.map(|provider| DirectCheck::new(self, record.primaries, provider, &signed, scope));
        let results = join_all(checks.iter_mut().map(DirectCheck::run_to_end)).await;
        let is_unauthorized = |result: &&Result<(), CheckFailure>| {
            matches!(result, Err(CheckFailure { cause: Failure::Refused(Refusal::Unauthorized), .. }))
        };
        if results.iter().filter(is_unauthorized).count() >= 2 {
            return Err(Error::Refused { bucket: self.id(), refusal: Refusal::Unauthorized });
        }
        let finish = async |(mut check, result): (DirectCheck<'_>, Result<(), CheckFailure>)| {
            let outcome = match result {
                Ok(()) => AuditOutcome::Passed,
                Err(failure) => self.resolve_failure(&mut check, &signed, failure).await,
            };
            ProviderAudit { provider: check.provider, verified_count: check.verified_count, outcome }
        };
        let mut providers = join_all(checks.into_iter().zip(results).map(finish)).await;
        let end_counters = join_all(record.primaries.0.map(read_counters)).await;
        let have_all_answered = providers.iter().all(|audit| audit.outcome == AuditOutcome::Passed);
        for (index, audit) in providers.iter_mut().enumerate() {
            if audit.outcome != AuditOutcome::Passed {
                continue;
            }
            let permission = self.client().find_fetch_permission(audit.provider, start_time_ms.clone()).await;
            let fetch = start_counters[index].find_fetch(&end_counters[index], audit.provider, &record);
            if let Some(reason) = fetch.or(permission) {
                audit.outcome = AuditOutcome::Inconclusive { reason };
                *may_repeat = have_all_answered && start_time_ms.is_ok();
            }
        }
        Ok(AuditReport { checkpoint: head.checkpoint, providers })
    }

    /// Challenges what the direct check did not get. A primary that passes, as after a restart, resumes the check.
    async fn resolve_failure(
        &self,
        check: &mut DirectCheck<'_>,
        checkpoint: &SignedCheckpoint,
        CheckFailure { cause, stages }: CheckFailure,
    ) -> AuditOutcome {
        for ranges in stages {
            match self.run_challenges(check.provider, checkpoint, &ranges).await {
                Ok(None) => {}
                Ok(Some(evidence)) => {
                    return AuditOutcome::Failed { reason: cause.to_string(), evidence: Box::new(evidence) };
                }
                Err(error) => return AuditOutcome::Inconclusive { reason: format!("{cause}; {error}") },
            }
        }
        match check.run_to_end().await {
            Ok(()) => AuditOutcome::Passed,
            Err(CheckFailure { cause, .. }) => {
                AuditOutcome::Inconclusive { reason: format!("{cause}; it passed the ledger's challenges") }
            }
        }
    }
}
