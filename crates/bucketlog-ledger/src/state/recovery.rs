//! Which incarnation of a provider has last recovered each bucket, and what precedes each incarnation.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::error::{check_field, check_limit};
use bucketlog_proof::recovery::{BucketClaim, LaterIncarnations, RecoveryOperation};
use bucketlog_proof::{BatchPosition, BucketId, ProviderId};

use super::store::{Table, TableId};
use super::{ApplyError, Ledger, Outcome, Rejection, Store, StoreError, View, split_error};

/// A disk that more incarnations have followed counts as rolled back.
const MAX_LATER_INCARNATION_COUNT: u32 = 1024;

const DECLARATIONS: Table<(ProviderId, u32), Declaration> = Table::new(TableId::IncarnationDeclarations);
const CLAIMS: Table<(BucketId, ProviderId), Claimants> = Table::new(TableId::BucketClaims);

#[derive(BorshSerialize, BorshDeserialize)]
struct Declaration {
    intact_incarnation: u32,
    /// The position that the incarnation's heartbeats replace.
    previous_position: Option<BatchPosition>,
}

/// The last two incarnations that have claimed a bucket, or 0. With both, a repeated claim gets the same answer.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Claimants {
    latest: u32,
    previous: u32,
}

impl<S: Store> Ledger<S> {
    pub(super) fn execute_recovery_operation(
        &mut self,
        sender: &ProviderId,
        operation: &RecoveryOperation,
    ) -> Result<Outcome, ApplyError> {
        match *operation {
            RecoveryOperation::DeclareIncarnation { incarnation, intact_incarnation } => {
                self.check_incarnation(sender, incarnation)?;
                let previous_position = self.get_provider_row(sender)?.position;
                let key = (*sender, incarnation);
                match DECLARATIONS.get(&self.store, &key)? {
                    Some(known) => check_field("intact incarnation", known.intact_incarnation, intact_incarnation)?,
                    None => {
                        DECLARATIONS.put(&mut self.store, &key, &Declaration { intact_incarnation, previous_position });
                    }
                }
                Ok(Outcome::Applied)
            }
            RecoveryOperation::ConfirmRestoration { loss_time_ms } => self.confirm_restoration(sender, loss_time_ms),
            RecoveryOperation::RepeatClosure { bucket } => self.repeat_closure(sender, bucket),
            RecoveryOperation::ClaimBuckets { incarnation, ref claims } => {
                self.check_incarnation(sender, incarnation)?;
                let results = claims.iter().map(|claim| {
                    let result = split_error(self.claim_bucket(sender, incarnation, claim))?;
                    Ok(result.map_err(|rejection| rejection.to_string()))
                });
                Ok(Outcome::Items(results.collect::<Result<_, StoreError>>()?))
            }
        }
    }

    fn claim_bucket(&mut self, sender: &ProviderId, incarnation: u32, claim: &BucketClaim) -> Result<(), ApplyError> {
        let bucket = claim.bucket;
        let (active, _) = self.view().find_active_epoch(&bucket)?.ok_or(Rejection::UnknownBucket { bucket })?;
        active.primaries.get_index(sender)?;
        let known = CLAIMS.get(&self.store, &(bucket, *sender))?.unwrap_or_default();
        let previous = if known.latest == incarnation { known.previous } else { known.latest };
        check_limit("incarnation of the previous claim", previous as usize, claim.max_previous_incarnation as usize)?;
        CLAIMS.put(&mut self.store, &(bucket, *sender), &Claimants { latest: incarnation, previous });
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    /// Examines the incarnations of `provider` after `last_incarnation`. One without a declaration counts only if it has
    /// posted a position, because a provider can stop between its registration and its declaration.
    pub fn get_later_incarnations(
        &self,
        provider: &ProviderId,
        last_incarnation: u32,
    ) -> Result<LaterIncarnations, StoreError> {
        let Some(entry) = self.get_provider(provider)? else { return Ok(LaterIncarnations::Undeclared) };
        if entry.record.incarnation.saturating_sub(last_incarnation) > MAX_LATER_INCARNATION_COUNT {
            return Ok(LaterIncarnations::Undeclared);
        }
        let mut position = entry.position;
        for incarnation in (last_incarnation..entry.record.incarnation).rev().map(|earlier| earlier + 1) {
            let Some(declaration) = DECLARATIONS.get(self.store, &(*provider, incarnation))? else { continue };
            // That incarnation has continued from a copy of the disk.
            if declaration.intact_incarnation <= last_incarnation {
                return Ok(LaterIncarnations::Undeclared);
            }
            if position.is_some_and(|position| position.incarnation == incarnation) {
                position = declaration.previous_position;
            }
        }
        Ok(match position {
            Some(position) if position.incarnation > last_incarnation => LaterIncarnations::Undeclared,
            previous_position => LaterIncarnations::Declared { previous_position },
        })
    }
}
