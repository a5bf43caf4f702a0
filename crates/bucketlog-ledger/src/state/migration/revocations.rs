//! The records whose proofs let a bucket's primaries restore a revocation of devices after an accepted loss.

use bucketlog_proof::devices::{DeviceSet, Revocation, RevocationRecord};
use bucketlog_proof::{BucketRecord, Record};

use crate::state::{Audience, Ledger, RulesVersion, Store, StoreError};

impl<S: Store> Ledger<S> {
    /// Sends the owner's latest revocation, if there is one, to the primaries of the new epoch `record`.
    pub(super) fn publish_revocation(&mut self, record: &BucketRecord) -> Result<(), StoreError> {
        if self.summary.rules >= RulesVersion::V5
            && let Some(set) = self.view().get_device_set(&record.owner)?.filter(|set| set.revocation_version > 0)
        {
            self.send_revocation(record, set);
        }
        Ok(())
    }

    pub(in crate::state) fn send_revocation(&mut self, record: &BucketRecord, set: DeviceSet) {
        let DeviceSet { version, group, devices, revoked_devices, .. } = set;
        let sealed_secrets = devices.into_iter().map(|device| (device.key, device.sealed_secret)).collect();
        let revocation = Revocation { version, group, sealed_secrets };
        let revoked_keys = revoked_devices.iter().map(|device| device.key).collect();
        let item = RevocationRecord { bucket: record.bucket, owner: record.owner, revoked_keys, revocation };
        self.append_record(Record::Revocation(item.into()), Audience::Primaries(record.primaries));
    }
}
