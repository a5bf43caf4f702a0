//! The proof that a provider broke a promise.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{FileFormat, ReceiptFile, format_json, format_time, to_malformed};
use crate::audit::ChallengeFailure;
use crate::dispute::DisputedEntry;
use crate::equivocation::Equivocation;
use crate::error::check_field;
use crate::limits::RECEIPT_DEADLINE_MS;
use crate::membership::LedgerSigners;
use crate::verdict::{Exemption, Fault, Sanction, Verdict};
use crate::{
    BucketId, Credits, DirectVerifier, EntryHeader, Genesis, NetworkId, ProviderId, Receipt, Record, RecordProof,
    VerifyError,
};

/// Proves that a provider broke a promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EvidenceFile {
    pub format: FileFormat,
    pub network: NetworkId,
    pub evidence: Evidence,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    LapsedReceipt(Box<LapsedReceiptEvidence>),
    Equivocation(Box<EquivocationEvidence>),
    FailedChallenge(Box<super::FailedChallengeEvidence>),
    Fork(Box<super::ForkEvidence>),
}

/// A receipt, and the ledger's verdict on its dispute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LapsedReceiptEvidence {
    pub entry: EntryHeader,
    pub receipt: Receipt,
    /// The ledger's record of the bucket's primaries in the proposal's epoch.
    pub bucket_record: RecordProof,
    pub verdict: RecordProof,
}

/// Two conflicting signatures. They need no verdict, which only shows the consequence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EquivocationEvidence {
    pub statements: Equivocation,
    pub verdict: Option<RecordProof>,
}

/// What a valid [`EvidenceFile`] proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct EvidenceSummary {
    /// The name of the [`Evidence`] variant in the file.
    pub kind: &'static str,
    /// The provider whose promise was broken. `verdict` says whether it was penalized. A fork names none.
    pub provider: Option<ProviderId>,
    pub bucket: BucketId,
    pub verdict: Option<Verdict>,
    /// Sentences that state what the provider promised and what happened.
    pub description: Vec<String>,
    /// `None` if the file has no ledger record.
    pub ledger_signers: Option<LedgerSigners>,
}

impl EvidenceFile {
    /// Assembles a file without verifying it.
    pub fn new(network: NetworkId, evidence: Evidence) -> Self {
        Self { format: evidence.select_format(), network, evidence }
    }

    /// Returns indented JSON that ends with a newline.
    pub fn to_json(&self) -> String {
        format_json(self)
    }

    pub fn verify(&self, genesis: &Genesis) -> Result<EvidenceSummary, VerifyError> {
        check_field("format", self.evidence.select_format(), self.format)?;
        check_field("network", genesis.network_id(), self.network)?;
        match &self.evidence {
            Evidence::LapsedReceipt(evidence) => evidence.verify(genesis),
            Evidence::Equivocation(evidence) => evidence.verify(genesis),
            Evidence::Fork(evidence) => evidence.verify(genesis),
            Evidence::FailedChallenge(evidence) => evidence.verify(genesis),
        }
    }
}

impl Evidence {
    fn has_certificate(&self) -> bool {
        let proofs = match self {
            Self::Equivocation(evidence) => return evidence.verdict.as_ref().is_some_and(RecordProof::has_certificate),
            Self::Fork(evidence) => [&evidence.first.bucket_record, &evidence.second.bucket_record],
            Self::LapsedReceipt(evidence) => [&evidence.bucket_record, &evidence.verdict],
            Self::FailedChallenge(evidence) => [&evidence.bucket_record, &evidence.verdict],
        };
        proofs.into_iter().any(RecordProof::has_certificate)
    }

    fn select_format(&self) -> FileFormat {
        let proof = match self {
            _ if self.has_certificate() => return FileFormat::EvidenceV3,
            Self::Equivocation(_) => return FileFormat::Evidence,
            Self::Fork(_) => return FileFormat::EvidenceV2,
            Self::LapsedReceipt(evidence) => &evidence.verdict,
            Self::FailedChallenge(evidence) => &evidence.verdict,
        };
        let Record::Verdict(verdict) = &proof.record else { return FileFormat::Evidence };
        let needs_version_2 = match &verdict.fault {
            Fault::LapsedReceipt(lapse) => lapse.exemption == Some(Exemption::LostProof),
            Fault::FailedChallenge(failed) => {
                failed.challenge.request.checkpoint.lock_key.is_some()
                    || failed.failure == ChallengeFailure::Interrupted
            }
            Fault::Equivocation(_) => false,
        };
        if needs_version_2 { FileFormat::EvidenceV2 } else { FileFormat::Evidence }
    }
}

impl LapsedReceiptEvidence {
    fn verify(&self, genesis: &Genesis) -> Result<EvidenceSummary, VerifyError> {
        let Self { entry, receipt, bucket_record, .. } = self.clone();
        let case = DisputedEntry { proposal: receipt.proposal, entry: entry.clone() }.id();
        let summary = ReceiptFile::new(genesis.network_id(), entry, receipt, bucket_record).verify(genesis)?;
        let (provider, bucket) = (summary.provider, summary.bucket);
        let (verdict, signers) = verify_verdict(&self.verdict, genesis, &provider)?;
        check_field("case of verdict", case, verdict.case)?;
        let Fault::LapsedReceipt(lapse) = &verdict.fault else {
            return Err(to_malformed("verdict is not about a lapsed receipt"));
        };
        let deadline_s = RECEIPT_DEADLINE_MS / 1000;
        let is_timing_unknown = lapse.exemption == Some(Exemption::LostProof);
        let mut description = vec![
            match is_timing_unknown {
                true => {
                    format!("Provider {provider} issued a receipt, and it is unknown whether it honored that in time.")
                }
                false => format!("Provider {provider} did not honor a receipt in time."),
            },
            format!(
                "It promised to save entry {:.12} ({} bytes) in bucket {bucket} within {deadline_s} s of {}.",
                summary.entry_id,
                summary.blob_length,
                format_time(lapse.start_time_ms),
            ),
            format!(
                "The receipt was disputed. By {}, {}.",
                format_time(self.verdict.time_ms),
                match lapse.is_saved_late {
                    true if is_timing_unknown => "the entry was shown to be saved, but not when",
                    true => "the entry was shown to be saved, but not before the deadline",
                    false => "nobody had shown the ledger that the entry was saved, or that it was invalid",
                },
            ),
        ];
        description.extend(lapse.exemption.map(describe_exemption));
        description.push(describe_consequence(verdict));
        Ok(EvidenceSummary {
            kind: "lapsed_receipt",
            provider: Some(provider),
            bucket,
            verdict: Some(verdict.clone()),
            description,
            ledger_signers: Some(signers.select_weaker(summary.ledger_signers)),
        })
    }
}

impl EquivocationEvidence {
    fn verify(&self, genesis: &Genesis) -> Result<EvidenceSummary, VerifyError> {
        let statements = &self.statements;
        statements.verify(&genesis.network_id(), &DirectVerifier)?;
        let (provider, bucket) = (statements.provider(), statements.bucket());
        let role = if self.verdict.is_some() { "Provider" } else { "Key" };
        let mut description = vec![
            format!("{role} {provider} signed two conflicting statements for bucket {bucket}."),
            "The file does not show that it was a primary of that bucket. Any key can sign such statements.".into(),
        ];
        description.push(match statements {
            Equivocation::Votes(votes) => {
                let [first, second] = &votes.values;
                format!(
                    "A primary promises one vote per round. In round {} it voted for proposals {:.12} and {:.12}.",
                    first.round, first.proposal, second.proposal,
                )
            }
            Equivocation::Checkpoints(pair) => {
                let [first, second] = pair
                    .checkpoints
                    .map(|item| format!("{:.12} (round {}, size {})", item.root, item.round, item.size));
                format!(
                    "A primary promises one history. It co-signed roots {first} and {second}, which exclude each other."
                )
            }
        });
        if !statements.is_of_one_start_and_epoch() {
            description.push(
                "It restarted or the bucket migrated between the two, so it may have lost the first and been misled by \
                 the other primaries. This does not show that it is to blame."
                    .into(),
            );
        } else if !statements.is_attributable() {
            description.push(
                "The other primaries may have hidden the fork from it in a collapsed run. This alone does not show that \
                 it is to blame."
                    .into(),
            );
        }
        let (verdict, ledger_signers) =
            self.verdict.as_ref().map(|proof| verify_verdict(proof, genesis, &provider)).transpose()?.unzip();
        if let Some(verdict) = verdict {
            if !matches!(&verdict.fault, Fault::Equivocation(judged) if **judged == *statements) {
                return Err(to_malformed("verdict is not about these statements"));
            }
            description.push(describe_consequence(verdict));
        }
        Ok(EvidenceSummary {
            kind: "equivocation",
            provider: Some(provider),
            bucket,
            verdict: verdict.cloned(),
            description,
            ledger_signers,
        })
    }
}

impl fmt::Display for EvidenceSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.description.join("\n"))?;
        self.ledger_signers.map_or(Ok(()), |signers| write!(formatter, "\n{signers}"))
    }
}

fn describe_exemption(exemption: Exemption) -> String {
    let reason = match exemption {
        Exemption::LedgerOutage => "The ledger was down in that period",
        Exemption::Migration => "The bucket was migrated in that period",
        Exemption::PeerOffline => "Another primary of the bucket was offline in that period",
        Exemption::DiskLoss => "The provider declared the loss of its disk in that period",
        Exemption::Uncorroborated => "The other two primaries did not both confirm that it withheld the entry",
        Exemption::FewWitnesses => {
            "The other two primaries say that it withheld the entry, but they could have ignored it, and too few other \
             operators say the same"
        }
        Exemption::LostProof => {
            "The entry may have been invalid, or a disk loss, a migration or a deletion may have erased the proof of a \
             timely save"
        }
    };
    format!("{reason}, so this does not show that the provider is to blame.")
}

/// Checks that `proof` is a verdict of the ledger of `genesis` against `provider`, and returns it.
pub(super) fn verify_verdict<'a>(
    proof: &'a RecordProof,
    genesis: &Genesis,
    provider: &ProviderId,
) -> Result<(&'a Verdict, LedgerSigners), VerifyError> {
    let (Record::Verdict(verdict), signers) = proof.verify_in_file(genesis)? else {
        return Err(to_malformed("verdict does not contain a verdict record"));
    };
    check_field("provider of verdict", provider, &verdict.provider)?;
    Ok((verdict, signers))
}

/// Returns a sentence that states what `verdict` cost the provider.
pub(super) fn describe_consequence(verdict: &Verdict) -> String {
    let sanction = match verdict.sanction {
        Sanction::None => "",
        Sanction::Suspension => ", and suspended it from leading",
        Sanction::Eviction => ", and evicted it",
    };
    match (verdict.amount, &verdict.fault) {
        (Credits::ZERO, _) => format!("The ledger charged the provider nothing{sanction}."),
        (amount, Fault::LapsedReceipt(_)) => {
            format!("The ledger made it pay the bucket's payer {amount} credits{sanction}.")
        }
        (amount, _) => format!("The ledger slashed {amount} credits of its stake{sanction}."),
    }
}
