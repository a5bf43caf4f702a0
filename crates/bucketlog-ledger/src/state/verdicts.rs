//! Cases, and the verdicts that close them.

use bucketlog_proof::verdict::{Fault, Sanction, Verdict};
use bucketlog_proof::{Credits, Digest, ProviderId, PublicKey, Record};

use super::faults::FaultContext;
use super::history::get_record;
use super::penalties::Demotion;
use super::store::{OrderedIndex, Table, TableId};
use super::{Audience, FeedRecord, Ledger, RulesVersion, Store, StoreError, View};

/// The most verdicts in one answer.
pub const MAX_LISTED_VERDICTS: usize = 1024;

/// The history index of each case's latest record.
const CASES: Table<Digest, u64> = Table::new(TableId::Cases);
/// The history index of each verdict.
const VERDICTS: Table<OrderedIndex, u64> = Table::new(TableId::Verdicts);
/// The same in descending order.
const LATEST_VERDICTS: Table<OrderedIndex, u64> = Table::new(TableId::LatestVerdicts);

/// A verdict before it is recorded.
pub(super) struct Ruling {
    pub case: Digest,
    pub provider: ProviderId,
    pub fault: Fault,
    /// The credits that the caller has taken from the provider. They are held.
    pub amount: Credits,
    /// Who receives `amount`, and up to how much of it. The rest is burned.
    pub reward: Option<(PublicKey, Credits)>,
    pub sanction: Sanction,
    pub audience: Audience,
    pub context: Option<FaultContext>,
}

impl<S: Store> Ledger<S> {
    /// Pays out the penalty, closes the case with a verdict record, and applies the sanction. Returns the record's index.
    pub(super) fn issue_verdict(&mut self, ruling: Ruling) -> Result<u64, StoreError> {
        let Ruling { case, provider, fault, amount, reward, sanction, audience, context } = ruling;
        self.distribute_held_credits(amount, reward)?;
        let verdict = Verdict { case, provider, fault, amount, sanction };
        let cause = verdict.get_cause().filter(|_| self.summary.rules >= RulesVersion::V2);
        if cause.is_some() || verdict.is_penalty() {
            self.update_track_record(&provider, |record| record.verdict_count += 1)?;
        }
        if let Some(cause) = cause {
            self.count_fault(&provider, cause, context)?;
        }
        let record_index = self.append_case_record(&case, Record::Verdict(Box::new(verdict)), audience);
        VERDICTS.put(&mut self.store, &record_index.to_be_bytes(), &record_index);
        LATEST_VERDICTS.put(&mut self.store, &(!record_index).to_be_bytes(), &record_index);
        match sanction {
            Sanction::None => {}
            Sanction::Suspension => self.demote_provider(&provider, Demotion::Suspension),
            Sanction::Eviction => self.evict_provider(&provider),
        }
        Ok(record_index)
    }

    /// Appends `record` as the latest one of `case`, and returns its index.
    pub(super) fn append_case_record(&mut self, case: &Digest, record: Record, audience: Audience) -> u64 {
        let record_index = self.append_record(record, audience);
        CASES.put(&mut self.store, case, &record_index);
        record_index
    }

    /// Forgets `case`, unless it has a later record than `record_index`.
    pub(super) fn delete_case(&mut self, case: &Digest, record_index: u64) -> Result<(), StoreError> {
        if CASES.get(&self.store, case)? == Some(record_index) {
            CASES.delete(&mut self.store, case);
        }
        Ok(())
    }

    /// Pays up to `payment`'s amount out of `held_amount`, and burns the rest.
    pub(super) fn distribute_held_credits(
        &mut self,
        held_amount: Credits,
        payment: Option<(PublicKey, Credits)>,
    ) -> Result<(), StoreError> {
        let Some((recipient, amount)) = payment else { return self.burn_credits(held_amount) };
        self.release_credits(&recipient, amount.min(held_amount))?;
        self.burn_credits(held_amount.saturating_sub(amount))
    }
}

impl<S: Store> View<'_, S> {
    /// Returns the history index of the latest record of `case`.
    pub fn find_case(&self, case: &Digest) -> Result<Option<u64>, StoreError> {
        CASES.get(self.store, case)
    }

    /// Returns the first 1,024 verdicts whose history index is at least `from_index`.
    pub fn list_verdicts(&self, from_index: u64) -> Result<Vec<FeedRecord>, StoreError> {
        self.load_verdicts(VERDICTS.list_values(
            self.store,
            &from_index.to_be_bytes(),
            &[u8::MAX; 8],
            MAX_LISTED_VERDICTS,
        )?)
    }

    /// Returns the last `max_count` verdicts whose history index is at most `last_index`, the latest first.
    pub fn list_latest_verdicts(&self, last_index: u64, max_count: usize) -> Result<Vec<FeedRecord>, StoreError> {
        self.load_verdicts(LATEST_VERDICTS.list_values(
            self.store,
            &(!last_index).to_be_bytes(),
            &[u8::MAX; 8],
            max_count,
        )?)
    }

    fn load_verdicts(&self, indexes: Vec<u64>) -> Result<Vec<FeedRecord>, StoreError> {
        indexes.into_iter().map(|index| get_record(self.store, index)).collect()
    }
}
