//! Checks that each primary holds a bucket, first directly and then, to obtain evidence, on the ledger.

mod direct;
pub(crate) mod ledger;
pub(crate) mod supply;

use bucketlog_proof::file::EvidenceFile;
use bucketlog_proof::{Checkpoint, Primaries, ProviderId, SignedCheckpoint};
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::audit::supply::SupplyObservation;
use futures::future::join_all;
use parking_lot::Mutex;

use self::direct::{CheckFailure, DirectCheck};
use self::supply::{observe_supply, observe_supply_under_claims};
use crate::{Bucket, Error, Failure, UnavailableCause};

/// A peer's report can void the first attempt, and the primary's restart or its repair of a blob the second.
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

/// What the primaries are audited against.
struct AuditTarget {
    primaries: Primaries,
    signed: SignedCheckpoint,
    scope: AuditScope,
    /// The primaries that have failed the direct check, and whose challenge the ledger has cancelled.
    cancelled_providers: Mutex<Vec<ProviderId>>,
}

impl Bucket {
    /// Audits each primary against a fresh checkpoint. The handle's key must be allowed to read.
    ///
    /// A primary that fails is challenged on the ledger, with deposits unless the key is the owner's. The call then takes
    /// about 35 s, because the primary has 30 s to answer. It takes about 7 s if a primary may have copied entries.
    pub async fn audit(&self, scope: AuditScope) -> Result<AuditReport, Error> {
        let (report, cancelled_providers) = self.audit_primaries(scope).await?;
        let outcomes = || report.providers.iter().map(|audit| &audit.outcome);
        // The answers of a later epoch are not valid for the audited checkpoint.
        let is_outdated = outcomes().any(|outcome| matches!(outcome, AuditOutcome::Inconclusive { .. }))
            && !outcomes().any(|outcome| matches!(outcome, AuditOutcome::Failed { .. }))
            && self.refresh_record().await.is_ok_and(|record| record.epoch != report.checkpoint.epoch);
        if !is_outdated {
            return Ok(report);
        }
        let later = self.audit_primaries(scope).await?.0;
        // A cancelled challenge is no pass, and the later audit does not cover a provider that has left.
        let is_audited = |provider: &ProviderId| later.providers.iter().any(|audit| audit.provider == *provider);
        let has_failure = later.providers.iter().any(|audit| matches!(audit.outcome, AuditOutcome::Failed { .. }));
        Ok(if has_failure || cancelled_providers.iter().all(is_audited) { later } else { report })
    }

    /// Also returns [`AuditTarget::cancelled_providers`].
    async fn audit_primaries(&self, scope: AuditScope) -> Result<(AuditReport, Vec<ProviderId>), Error> {
        let head = self.head().await?;
        let record = self.refresh_record().await?;
        let Some(signed) = head.signed.filter(|signed| signed.checkpoint.byte_count > 0) else {
            let pass = |provider| ProviderAudit { provider, verified_count: 0, outcome: AuditOutcome::Passed };
            let providers = record.primaries.0.map(pass).into();
            return Ok((AuditReport { checkpoint: head.checkpoint, providers }, Vec::new()));
        };
        if signed.checkpoint.epoch != record.epoch || signed.checkpoint.is_sealed {
            return Err(UnavailableCause::ChangingPrimaries { bucket: self.id() }.into());
        }
        let target = AuditTarget { primaries: record.primaries, signed, scope, cancelled_providers: Mutex::default() };
        let audits = join_all(record.primaries.0.map(|provider| self.audit_primary(provider, &target, false))).await;
        let mut providers = Vec::new();
        // A refusal of the key is one primary's failure only if the other two accept it.
        let is_authorized = audits.iter().flatten().count() >= 2;
        for (provider, mut audit) in record.primaries.0.into_iter().zip(audits) {
            if audit.is_none() && is_authorized {
                audit = self.audit_primary(provider, &target, true).await;
            }
            providers.push(audit.ok_or(Error::Refused { bucket: self.id(), refusal: Refusal::Unauthorized })?);
        }
        Ok((AuditReport { checkpoint: head.checkpoint, providers }, target.cancelled_providers.into_inner()))
    }

    /// Returns `None` if `provider` refuses the handle's key, unless the key is known to be authorized.
    async fn audit_primary(
        &self,
        provider: ProviderId,
        target: &AuditTarget,
        is_authorized: bool,
    ) -> Option<ProviderAudit> {
        let (buckets, checkpoints) = (std::slice::from_ref(self), [target.signed.checkpoint]);
        let observe_under_claim = async || observe_supply_under_claims(provider, buckets, &checkpoints).await[0];
        let mut start = SupplyObservation { claim_uptime_ms: None, ..observe_supply(provider, buckets).await[0] };
        let (mut scope, mut attempt_count) = (target.scope, 0);
        loop {
            if attempt_count > 0 || !start.has_all_reports() {
                start = observe_under_claim().await;
            }
            attempt_count += 1;
            let mut check = DirectCheck::new(self, target.primaries, provider, &target.signed, scope);
            let mut outcome = match check.run_to_end().await {
                Ok(()) => AuditOutcome::Passed,
                Err(CheckFailure { cause: Failure::Refused(Refusal::Unauthorized), .. }) if !is_authorized => {
                    return None;
                }
                Err(failure) => self.resolve_failure(&mut check, target, failure).await,
            };
            if outcome == AuditOutcome::Passed
                && let Err(supply) = start.check_no_supply(&observe_supply(provider, buckets).await[0])
            {
                if attempt_count < MAX_ATTEMPT_COUNT {
                    // Each attempt can miss a loss. If the first does with probability p, the next do with p^2 and p^4.
                    if let AuditScope::Samples { count } = &mut scope {
                        *count = count.saturating_mul(2);
                    }
                    continue;
                }
                outcome = AuditOutcome::Inconclusive { reason: supply.to_string() };
            }
            return Some(ProviderAudit { provider, verified_count: check.verified_count, outcome });
        }
    }

    /// Challenges what the direct check did not get. A primary that passes, as after a restart, resumes the check.
    async fn resolve_failure(
        &self,
        check: &mut DirectCheck<'_>,
        target: &AuditTarget,
        CheckFailure { cause, stages }: CheckFailure,
    ) -> AuditOutcome {
        for ranges in stages {
            match self.run_challenges(check.provider, &target.signed, &ranges).await {
                Ok(None) => {}
                Ok(Some(evidence)) => {
                    return AuditOutcome::Failed { reason: cause.to_string(), evidence: Box::new(evidence) };
                }
                Err(error) => {
                    if error == (UnavailableCause::ChangingPrimaries { bucket: self.id() }).into() {
                        target.cancelled_providers.lock().push(check.provider);
                    }
                    return AuditOutcome::Inconclusive { reason: format!("{cause}; {error}") };
                }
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
