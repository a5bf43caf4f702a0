//! The owner's devices in a random scenario: the ledger enrolls and revokes them, and policy entries repeat that.

use bucketlog_ledger::state::Command;
use bucketlog_proof::devices::{DeviceConsent, DeviceOperation, Enrollment, GroupKey, Revocation};
use bucketlog_proof::{BucketId, EntryKind, Policy, PublicKey, Signature, SignedEntry, SigningKey, encode};

use crate::client::WriteOptions;
use crate::cluster::{Cluster, issue_entry};
use crate::scenario::CLIENT_COUNT;
use crate::topology::derive_key;

impl Cluster {
    /// Changes the devices, or starts a write of a current or a revoked one.
    pub(crate) fn start_device_action(&mut self) {
        let Some(device) = self.env.random.choose_recent(&self.device_keys).cloned() else {
            return drop(self.enroll_device());
        };
        let (topology, random) = (self.env.topology.clone(), &mut self.env.random);
        let (layout, client) = (random.draw_value(&topology.buckets), random.draw_index(CLIENT_COUNT));
        let first_provider = random.draw_bool(0.3).then(|| random.draw_value(&layout.members));
        let options =
            WriteOptions { client, first_provider, is_receipt_final: random.draw_bool(0.15), clock_offset_ms: 0 };
        let (kind, blob) = match random.draw_index(8) {
            0 => return drop(self.enroll_device()),
            1 => return self.revoke_device(&device.public_key()),
            2 | 3 => {
                let devices = self.ledger.get_device_set(&self.env).map(|set| set.to_policy_devices().into());
                (EntryKind::Policy, encode(&Policy { devices, ..Policy::default() }))
            }
            _ => (EntryKind::Blob, vec![1]),
        };
        let entry = issue_entry(layout.id, kind, blob, &device, &mut self.env);
        self.start_write(entry, options);
    }

    /// Returns a blob entry of `device`.
    pub fn create_device_entry(&mut self, bucket: BucketId, device: &SigningKey) -> SignedEntry {
        issue_entry(bucket, EntryKind::Blob, vec![1], device, &mut self.env)
    }

    /// Returns the new device's key, or `None` while the ledger is down.
    pub fn enroll_device(&mut self) -> Option<SigningKey> {
        let (device, owner) = (derive_key("device", self.device_keys.len()), self.env.topology.owner_key.public_key());
        let group = self.ledger.get_device_set(&self.env).map_or_else(|| create_group(0), |set| set.group);
        let consent = DeviceConsent { owner, key: device.public_key(), signature: Signature([0; 64]) };
        let enrollment = Enrollment { consent, encrypted_name: Vec::new(), sealed_secret: Vec::new(), group };
        self.execute_device_operation(DeviceOperation::Enroll(enrollment.into())).then(|| {
            self.env.checker.record_device(device.public_key(), u32::MAX);
            self.device_keys.push(device.clone());
            device
        })
    }

    pub fn revoke_device(&mut self, key: &PublicKey) {
        let Some(set) = self.ledger.get_device_set(&self.env).filter(|set| set.find_device(key).is_some()) else {
            return;
        };
        let others = set.devices.iter().filter(|device| device.key != *key);
        let sealed_secrets = others.map(|device| (device.key, Vec::new())).collect();
        let revocation = Revocation { version: set.version, group: create_group(set.version), sealed_secrets };
        if self.execute_device_operation(DeviceOperation::Revoke(revocation.into())) {
            self.env.checker.record_device(*key, set.version + 1);
        }
    }

    /// Returns false while the ledger is down.
    fn execute_device_operation(&mut self, operation: DeviceOperation) -> bool {
        let command = Command::Devices { sender: self.env.topology.owner_key.public_key(), operation };
        self.ledger.is_available && self.ledger.apply_command(&command, &mut self.env).is_some()
    }
}

fn create_group(version: u32) -> GroupKey {
    let key = derive_key("group", version as usize).public_key();
    GroupKey { key, sealed_secret: Vec::new(), earlier_secrets: Vec::new() }
}
