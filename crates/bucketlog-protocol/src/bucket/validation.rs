//! The checks that entries and proposals pass before a primary supports them.

use bucketlog_proof::error::{check_field, check_limit};
use bucketlog_proof::limits::{
    MAX_ENTRIES_PER_SIGNATURE, MAX_ROUND_BYTES, MAX_ROUND_DELETION_SEQUENCES, MAX_ROUND_ENTRIES,
};
use bucketlog_proof::mmr::check_root;
use bucketlog_proof::{
    Canonical, Deletion, Digest, EntryHeader, EntryKind, Policy, Proposal, SignatureVerifier, SignedEntry, Statement,
    StatementSignature, VerifyError,
};

use super::Bucket;
use super::quota::count_deleted_sequences;
use crate::ballot::get_third_index;
use crate::candidate::{EntryList, Supports};
use crate::context::{Context, HandlerError};
use crate::storage::Role;
use crate::verification::{EntryCheck, WriterProof};
use crate::{Storage, StorageError};

const MAX_SIGNATURE_PATH_LENGTH: usize = MAX_ENTRIES_PER_SIGNATURE.ilog2() as usize;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LogStatus {
    Absent,
    Saved {
        sequence: u64,
    },
    /// The log lacks the entry, and may never get it.
    Withdrawn,
}

/// What a blob needs in order to count as its writer's. Every other kind of entry needs a valid signature.
#[derive(Clone, Copy)]
pub(super) enum BlobEvidence {
    Signature,
    SignatureOrAuthenticator,
    /// An honest primary has authenticated it already.
    None,
}

impl Bucket {
    /// Returns what the blobs of a proposal need, given its verified `supports`.
    ///
    /// A blob without a valid signature is accepted only beside its proposer's vote. That vote and this primary's then
    /// convince the third primary, which may be unable to authenticate the blob.
    pub(super) fn select_blob_evidence(
        &self,
        supports: &Supports,
        proposer_index: usize,
        is_decided: bool,
    ) -> BlobEvidence {
        if proposer_index == self.own_index || supports.votes[proposer_index].is_none() {
            BlobEvidence::Signature
        } else if is_decided || supports.votes[get_third_index(self.own_index, proposer_index)].is_some() {
            BlobEvidence::None
        } else {
            BlobEvidence::SignatureOrAuthenticator
        }
    }

    /// Checks what does not depend on the log: the bucket, the blob, and that the entry is its writer's.
    pub(super) fn verify_entry(
        &self,
        context: &Context<impl Storage>,
        signed: &SignedEntry,
        check: EntryCheck,
        evidence: BlobEvidence,
    ) -> Result<(), VerifyError> {
        check_field("bucket", self.id(), signed.entry.header.bucket)?;
        // The size of what is stored must have a limit also if the signature is not verified.
        check_limit("signature path length", signed.signature.inclusion.path.len(), MAX_SIGNATURE_PATH_LENGTH)?;
        if check.proof().is_none() {
            signed.entry.verify_blob()?;
        }
        let evidence = if signed.entry.header.kind == EntryKind::Blob { evidence } else { BlobEvidence::Signature };
        match (evidence, check.proof()) {
            (_, Some(WriterProof::Signature))
            | (BlobEvidence::SignatureOrAuthenticator, Some(WriterProof::Authenticator))
            | (BlobEvidence::None, _) => {}
            _ => {
                let signature = signed.to_signed_digest_with_id(&check.id(), &context.identity.network)?;
                context.verifier.verify_signature(&signature)?;
            }
        }
        match signed.entry.header.kind {
            EntryKind::Blob => (),
            EntryKind::Policy => drop(Policy::from_blob(&signed.entry.blob)?),
            EntryKind::Delete => drop(Deletion::from_blob(&signed.entry.blob)?),
            EntryKind::Collapse => drop(bucketlog_proof::Collapse::from_blob(&signed.entry.blob)?),
        }
        Ok(())
    }

    /// Searches the log for the entry with `header` and `id`, and then for its withdrawal.
    pub(super) fn find_in_log(
        &self,
        context: &Context<impl Storage>,
        header: &EntryHeader,
        id: &Digest,
    ) -> Result<LogStatus, StorageError> {
        // A withdrawal has the entry's write ID, so this excludes both.
        if self.end.frontier.size() == 0 || context.storage.is_newer_than_log(header)? {
            return Ok(LogStatus::Absent);
        }
        if let Some(sequence) = context.storage.find_entry(&self.id(), id)? {
            return Ok(LogStatus::Saved { sequence });
        }
        let Some(withdrawal) = header.to_withdrawal() else { return Ok(LogStatus::Absent) };
        Ok(match context.storage.find_entry(&self.id(), &withdrawal.id())? {
            // The entry may follow in the withdrawal's own round, of which a copy can have only a part.
            Some(sequence) if sequence < self.checkpoint.size => LogStatus::Withdrawn,
            _ => LogStatus::Absent,
        })
    }

    /// Checks that primary `signer_index` signed `statement`, and reports it if that is an equivocation.
    pub(super) fn verify_peer_statement(
        &self,
        context: &mut Context<impl Storage>,
        signer_index: usize,
        statement: &Statement,
        signature: &StatementSignature,
    ) -> Result<(), VerifyError> {
        check_field("signer", self.get_primary(signer_index), signature.signer)?;
        context.verify_statement(statement, signature)?;
        self.detect_equivocation(context, signer_index, statement, signature);
        Ok(())
    }

    /// Checks that `list` is the entry list of `proposal`, and that it may extend the log.
    pub(super) fn verify_proposal(
        &self,
        context: &Context<impl Storage>,
        proposal: &Proposal,
        list: &EntryList,
        checks: &[EntryCheck],
        evidence: BlobEvidence,
    ) -> Result<(), HandlerError> {
        assert_eq!(checks.len(), list.entries.len(), "each entry needs a check");
        check_field("epoch", self.info.record.epoch, proposal.epoch)?;
        check_field("parent", self.checkpoint.digest(), proposal.parent)?;
        check_field("entry count", proposal.entry_count as usize, list.entries.len())?;
        check_limit("entry count", list.entries.len(), MAX_ROUND_ENTRIES)?;
        check_limit("round bytes", list.count_blob_bytes(), MAX_ROUND_BYTES)?;
        let deleted_count = list.entries.iter().map(|signed| count_deleted_sequences(&signed.entry)).sum();
        check_limit("deleted sequence count", deleted_count, MAX_ROUND_DELETION_SEQUENCES)?;
        check_root(&proposal.entries_root, list.root)?;
        let Some((_, leading_entries)) = list.entries.split_last() else {
            let may_seal = matches!(self.info.role, Role::Active { may_seal: true, .. });
            return if may_seal { Ok(()) } else { Err(reject_proposal("it seals an epoch that has no migration")) };
        };
        if leading_entries.iter().any(|signed| signed.entry.header.kind.ends_round()) {
            return Err(reject_proposal("a policy or collapse entry is not the last entry"));
        }
        if !leading_entries.is_empty() && list.ids.iter().collect::<foldhash::HashSet<_>>().len() < list.ids.len() {
            return Err(reject_proposal("it lists an entry twice"));
        }
        let mut allowance = self.get_round_allowance(proposal.time_ms);
        // One of two primaries that have supported a value is honest. It has checked the time, the devices and the limits,
        // of which it may know more than this primary.
        let has_two_supports =
            matches!(evidence, BlobEvidence::None) || self.decision.is_some_and(|value| value == proposal.to_value());
        for ((signed, id), check) in list.entries.iter().zip(&list.ids).zip(checks) {
            let header = &signed.entry.header;
            if !(self.is_authorized(&signed.entry) || has_two_supports && self.may_ledger_authorize(header)) {
                return Err(reject_proposal("a writer is not authorized"));
            }
            if !has_two_supports {
                allowance.add_entry(&signed.entry).map_err(|error| reject_proposal(&error.to_string()))?;
            }
            // A forwarded entry was verified when it was queued.
            if self.queue.get(id).is_none_or(|queued| queued.entry != *signed) {
                self.verify_entry(context, signed, *check, evidence)?;
            }
            if !has_two_supports && Self::has_premature_horizon(context, header) {
                return Err(reject_proposal("the horizon of a collapse entry is too recent"));
            }
            if self.has_invalid_runs(context, &signed.entry)? {
                return Err(reject_proposal("a collapse entry removes an entry that must stay"));
            }
            if self.find_in_log(context, header, id)? != LogStatus::Absent {
                return Err(reject_proposal("an entry or its withdrawal is already in the log"));
            }
        }
        Ok(())
    }
}

fn reject_proposal(reason: &str) -> HandlerError {
    VerifyError::Malformed { format: "proposal", reason: reason.to_owned() }.into()
}
