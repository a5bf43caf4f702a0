//! Convicts a provider of two conflicting signatures.

use bucketlog_proof::equivocation::Equivocation;
use bucketlog_proof::verdict::{Fault, Sanction};
use bucketlog_proof::{Credits, Digest, ProviderId, Record};

use crate::state::allowances::Allowance;
use crate::state::faults::FaultContext;
use crate::state::history::get_record;
use crate::state::penalties::Demotion;
use crate::state::store::{Table, TableId};
use crate::state::verdicts::Ruling;
use crate::state::{ApplyError, Audience, Ledger, RulesVersion, Store, StoreError};

/// The pairs of a provider's boot IDs for whose conflicting statements it has a verdict without a penalty.
const ROLLBACKS: Table<(ProviderId, [u32; 2]), ()> = Table::new(TableId::Rollbacks);

impl<S: Store> Ledger<S> {
    /// The whole stake is burned. A reward would let an adversary recover part of it by reporting itself.
    pub(super) fn convict_equivocation(&mut self, statements: &Equivocation) -> Result<(), ApplyError> {
        let provider = statements.provider();
        let case = Equivocation::get_case_id(&provider);
        if self.get_provider_row(&provider)?.penalties.is_evicted
            && (self.summary.rules < RulesVersion::V3 || self.has_eviction_verdict(&case)?)
        {
            return Ok(());
        }
        let mut boot_ids = statements.signatures().each_ref().map(|signature| signature.position.boot_id);
        boot_ids.sort_unstable();
        // Logs of version 1 had no collapsed runs.
        let is_attributable = match self.summary.rules < RulesVersion::V2 {
            true => statements.is_of_one_start_and_epoch(),
            false => statements.is_attributable(),
        };
        let (amount, sanction) = match (!is_attributable).then_some(boot_ids) {
            None => (self.slash_stake(&provider, self.view().get_stake(&provider)?)?, Sanction::Eviction),
            Some(boot_ids) if ROLLBACKS.get(&self.store, &(provider, boot_ids))?.is_some() => return Ok(()),
            Some(boot_ids) => {
                let Ok(unit) = self.check_allowance(Allowance::RollbackVerdicts, provider.0)? else { return Ok(()) };
                self.spend_allowance(unit);
                ROLLBACKS.put(&mut self.store, &(provider, boot_ids), &());
                // A leader that votes twice delays its rounds, whatever the cause.
                self.demote_provider(&provider, Demotion::Deprioritization);
                (Credits::ZERO, Sanction::None)
            }
        };
        let (fault, audience) = (Fault::Equivocation(Box::new(statements.clone())), Audience::Nobody);
        // `ROLLBACKS` allows one verdict per pair of boot IDs, and avoidance takes at least three verdicts.
        let context = self.find_fault_context(statements)?;
        self.issue_verdict(Ruling { case, provider, fault, amount, reward: None, sanction, audience, context })?;
        Ok(())
    }

    fn has_eviction_verdict(&self, case: &Digest) -> Result<bool, StoreError> {
        let Some(index) = self.view().find_case(case)? else { return Ok(false) };
        let record = get_record(&self.store, index)?.record;
        Ok(matches!(record, Record::Verdict(verdict) if verdict.sanction == Sanction::Eviction))
    }

    /// Returns the later epoch of `statements`. They count toward avoidance only if both follow its first checkpoint,
    /// because the primaries of an earlier epoch chose the log up to there.
    fn find_fault_context(&self, statements: &Equivocation) -> Result<Option<FaultContext>, StoreError> {
        let positions = match statements {
            Equivocation::Votes(votes) => votes.values.map(|value| (value.epoch, value.round)),
            Equivocation::Checkpoints(pair) => pair.checkpoints.map(|checkpoint| (checkpoint.epoch, checkpoint.round)),
        };
        let (bucket, epoch) = (statements.bucket(), positions[0].0.max(positions[1].0));
        let Some((record, record_index)) = self.view().find_epoch(&bucket, epoch)? else { return Ok(None) };
        let counts_toward_avoidance =
            positions[0].min(positions[1]) > (epoch, self.view().get_first_round(record_index)?);
        Ok(Some(FaultContext { bucket, primaries: record.primaries, counts_toward_avoidance }))
    }
}
