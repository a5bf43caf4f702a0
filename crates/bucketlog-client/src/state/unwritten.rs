//! The changes of failed writes, which the state in memory already reflects and therefore never yields again.

use std::collections::BTreeMap;

use bucketlog_client_core::KnownCheckpoints;
use bucketlog_proof::{Record, RecordProof, SignedCheckpoint};

use super::stored::{Addresses, Change};

/// What one bucket's next write must include. It is no larger than the state in memory, however many writes fail.
#[derive(Default)]
pub(super) struct UnwrittenChanges {
    addresses: Option<Addresses>,
    epochs: BTreeMap<u32, Box<RecordProof>>,
    known: Option<KnownCheckpoints>,
    signed: Option<Box<SignedCheckpoint>>,
}

impl UnwrittenChanges {
    pub fn insert_change(&mut self, change: Change) {
        match change {
            Change::InsertAddresses(addresses) => {
                _ = self.addresses.get_or_insert_default().merge_addresses(&addresses)
            }
            Change::InsertEpoch(proof) => {
                let Record::Bucket(record) = proof.record else { unreachable!("the proof is verified") };
                self.epochs.insert(record.epoch, proof);
            }
            Change::InsertCheckpoint(checkpoint, prefixes) => match &mut self.known {
                // The operation of a conflicting checkpoint has failed with `Fork`.
                Some(known) => _ = known.insert_checkpoint(checkpoint, &prefixes),
                None => self.known = Some(KnownCheckpoints::new(checkpoint)),
            },
            Change::KeepSignatures(signed) => {
                if self.known.as_ref().is_some_and(|known| known.highest() == signed.checkpoint) {
                    self.signed = Some(signed);
                }
            }
            Change::UpgradeEpoch(_) => {}
            // A receipt that is not stored reaches no caller, and the next process resolves one that is not released.
            Change::KeepReceipt(_)
            | Change::RequireReceipt { .. }
            | Change::ReleaseReceipts { .. }
            | Change::ReleaseReceipt { .. } => {}
        }
    }

    pub fn into_changes(self) -> Vec<Change> {
        let checkpoints = self.known.iter().flat_map(KnownCheckpoints::iter);
        let mut changes = Vec::from_iter(self.addresses.map(Change::InsertAddresses));
        changes.extend(self.epochs.into_values().map(Change::InsertEpoch));
        changes.extend(checkpoints.map(|known| Change::InsertCheckpoint(known.clone(), Vec::new())));
        changes.extend(self.signed.map(Change::KeepSignatures));
        changes
    }
}
