//! Each owner's devices, whose transactions count as the owner's, and the messages with which they pair.
//!
//! Nothing that a device does can make the owner's revocation fail: that needs no credits, no nonce, no allowance that a
//! device can spend, and no current version.

mod acceptances;
mod appointments;
mod losses;
mod members;

use std::borrow::Cow;
use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::devices::{
    Device, DeviceConsent, DeviceKeys, DeviceOperation, DeviceRecord, DeviceSet, Enrollment, FIRST_SHARED_BUCKET_INDEX,
    GroupKey, MAX_DEVICE_BUCKETS, MAX_DEVICES, MAX_MEMBER_BUCKETS, PAIRING_TIMEOUT_MS, PairingMessage, Revocation,
    RevocationRecord, SHARED_BUCKET_STRIDE,
};
use bucketlog_proof::error::check_field;
use bucketlog_proof::market::MarketAction;
use bucketlog_proof::{BucketId, BucketRecord, PublicKey, Record};

use self::appointments::MAX_APPOINTMENTS;
use super::allowances::{Allowance, AllowanceUnit};
use super::deadlines::Deadline;
use super::store::{Table, TableId};
use super::{
    ApplyError, Audience, AuditAction, AuditCommand, Command, DisputeCommand, InvalidOwner, Ledger, ManagementCommand,
    MigrationCommand, Outcome, Rejection, RulesVersion, Store, StoreError, View, split_error,
};

/// How long after a revocation the next one still lets the primaries finish the entries that they had admitted.
const ADMITTED_ENTRY_TIMEOUT_MS: u64 = 3_600_000;
/// How many of an owner's first buckets get each revocation's record even if they are replaced. A ledger that has lost
/// an import or a switch asks the primaries of another bucket than the current one.
const REVOCATION_BUCKET_COUNT: usize = 8;

/// By owner.
const DEVICE_SETS: Table<PublicKey, DeviceRow> = Table::new(TableId::DeviceSets);
/// The owner of every key that has ever been a device, and whether it still is one.
const DEVICE_OWNERS: Table<PublicKey, (PublicKey, bool)> = Table::new(TableId::DeviceOwners);
const ENROLLMENT_VERSIONS: Table<PublicKey, u32> = Table::new(TableId::EnrollmentVersions);
/// By channel: the key that has opened it, and its messages.
const PAIRINGS: Table<u32, (PublicKey, Vec<Vec<u8>>)> = Table::new(TableId::Pairings);

#[derive(BorshSerialize, BorshDeserialize)]
struct DeviceRow {
    set: DeviceSet,
    /// The version that the latest revocation by the owner's own key produced, or 0.
    owner_revocation_version: u32,
    /// See [`DeviceKeys::revoked_keys`].
    revoked_keys: Vec<(PublicKey, u32)>,
    revocation_uptime_ms: u64,
    /// The owner's buckets, whose primaries get each change. Deleted ones are removed when they are next visited.
    buckets: Vec<BucketId>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeviceRejection {
    #[error("device {key:.12} is revoked; enroll it again with `bucketlog init --recover` or `bucketlog init --pair`")]
    Revoked { key: PublicKey },
    #[error("a device cannot name a successor; that needs the recovery phrase, which `--use-phrase` reads from stdin")]
    NeedsOwner,
    #[error("key {key:.12} is, or has been, a device or an owner of devices")]
    UsedKey { key: PublicKey },
    #[error("key {owner:.12} has no bucket 0, or no devices")]
    UnknownOwner { owner: PublicKey },
    #[error("the owner's devices have changed since the request was signed")]
    Outdated,
    #[error("the owner has {MAX_DEVICES} devices, which is the limit; revoke one")]
    TooManyDevices,
    #[error("the owner has devices and {MAX_DEVICE_BUCKETS} buckets, which is the limit; delete one")]
    TooManyBuckets,
    #[error("the pairing code is unknown, expired or already used")]
    UnavailableChannel,
    #[error("the user {identity:.12} is a member of {MAX_MEMBER_BUCKETS} buckets, which is the limit")]
    TooManyMemberBuckets { identity: PublicKey },
    #[error("the owner's devices have appointed {MAX_APPOINTMENTS} managers, which is the limit; add `--use-phrase`")]
    TooManyAppointments,
    #[error(
        "the ledger has lost records, and waits for the primaries of bucket {bucket:.12} to return any revocation of a \
         device; if two of them are gone for good, the owner must revoke each device with `--use-phrase`"
    )]
    Unconfirmed { bucket: BucketId },
}

impl From<DeviceRejection> for ApplyError {
    fn from(rejection: DeviceRejection) -> Self {
        Rejection::from(rejection).into()
    }
}

/// Returns the store keys of the rows that show whether `key` is a device, and whether it has devices.
pub(super) fn encode_device_keys(key: &PublicKey) -> [Vec<u8>; 2] {
    [DEVICE_OWNERS.encode_key(key), DEVICE_SETS.encode_key(key)]
}

impl<S: Store> Ledger<S> {
    pub(super) fn execute_device_operation(
        &mut self,
        sender: &PublicKey,
        operation: &DeviceOperation,
    ) -> Result<Outcome, ApplyError> {
        check_field("has rules V4", true, self.summary.rules >= RulesVersion::V4)?;
        match operation {
            DeviceOperation::Enroll(enrollment) => self.enroll_device(sender, enrollment)?,
            DeviceOperation::Revoke(revocation) => self.revoke_devices(sender, revocation)?,
            DeviceOperation::PostMessage(message) => self.post_pairing_message(sender, message)?,
            DeviceOperation::RegisterMembers(registration) => self.register_members(sender, registration)?,
            DeviceOperation::RecordAcceptance(folder) => self.record_acceptance(sender, folder)?,
        }
        Ok(Outcome::Applied)
    }

    /// Returns `command` with each device replaced by its owner. Fails if its sender is a revoked device. A delegation
    /// keeps its signer, which the ledger records.
    pub(super) fn resolve_devices<'a>(&self, command: &'a Command) -> Result<Cow<'a, Command>, ApplyError> {
        let is_client_command = match command {
            Command::Audit(AuditCommand { action, .. }) => matches!(action, AuditAction::OpenChallenges(_)),
            Command::Dispute(command) => {
                matches!(command, DisputeCommand::OpenWithReceipts(_) | DisputeCommand::ReportEquivocation(_))
            }
            Command::Migration(command) => {
                matches!(command, MigrationCommand::Request(_) | MigrationCommand::RequestWithLimits(..))
            }
            Command::CreateBuckets { .. }
            | Command::CreateBucketsWithLimit { .. }
            | Command::Market { .. }
            | Command::PostCheckpointWithSender { .. }
            | Command::Management(ManagementCommand::DeleteBucket { .. }) => true,
            _ => false,
        };
        if !is_client_command || self.summary.rules < RulesVersion::V4 {
            return Ok(Cow::Borrowed(command));
        }
        let (view, mut command) = (self.view(), command.clone());
        let resolve_sender = |sender: &mut PublicKey| view.resolve_key(sender).map(|owner| *sender = owner);
        match &mut command {
            Command::CreateBuckets { payer, requests } | Command::CreateBucketsWithLimit { payer, requests, .. } => {
                resolve_sender(payer)?;
                view.resolve_signers(requests, |request| &mut request.owner)?;
            }
            Command::Market { sender, operation } => {
                let owner = view.resolve_key(sender)?;
                // A bucket's successor that does not exist, or a cycle of them, would leave the owner without a bucket.
                let needs_owner = matches!(
                    operation.action,
                    MarketAction::NameSuccessor { .. }
                        | MarketAction::TakeOver { .. }
                        | MarketAction::SetSuccessor { .. }
                );
                if owner != std::mem::replace(sender, owner) && needs_owner {
                    return Err(DeviceRejection::NeedsOwner.into());
                }
            }
            Command::Audit(AuditCommand { sender, .. })
            | Command::PostCheckpointWithSender { sender, .. }
            | Command::Management(ManagementCommand::DeleteBucket { sender, .. }) => resolve_sender(sender)?,
            Command::Migration(
                MigrationCommand::Request(requests) | MigrationCommand::RequestWithLimits(requests, _),
            ) => view.resolve_signers(requests, |request| &mut request.owner)?,
            Command::Dispute(DisputeCommand::OpenWithReceipts(items)) => {
                items.iter_mut().try_for_each(|(request, _)| resolve_sender(&mut request.sender))?
            }
            Command::Dispute(DisputeCommand::ReportEquivocation(request)) => resolve_sender(&mut request.sender)?,
            _ => {}
        }
        Ok(Cow::Owned(command))
    }

    /// Fails if `owner` has devices, and no room for another bucket.
    pub(super) fn check_device_bucket_count(&self, owner: &PublicKey) -> Result<(), ApplyError> {
        let row = DEVICE_SETS.get(&self.store, owner)?;
        let Some(row) = row.filter(|row| row.buckets.len() >= MAX_DEVICE_BUCKETS) else { return Ok(()) };
        let is_full = self.view().list_open_buckets(&row.buckets)?.len() >= MAX_DEVICE_BUCKETS;
        if is_full { Err(DeviceRejection::TooManyBuckets.into()) } else { Ok(()) }
    }

    /// Gives the devices of the owner, if it has any, access to the new bucket of `record`.
    pub(super) fn add_device_bucket(&mut self, record: &BucketRecord) -> Result<(), StoreError> {
        let Some(mut row) = DEVICE_SETS.get(&self.store, &record.owner)? else { return Ok(()) };
        if row.buckets.len() >= MAX_DEVICE_BUCKETS {
            row.buckets = self.view().list_open_buckets(&row.buckets)?.iter().map(|record| record.bucket).collect();
        }
        row.buckets.push(record.bucket);
        DEVICE_SETS.put(&mut self.store, &record.owner, &row);
        self.append_device_record(record, Some(&row))
    }

    /// Sends the owner's devices and the members' keys, if there are any, to the primaries of `record`.
    pub(super) fn publish_devices(&mut self, record: &BucketRecord) -> Result<(), StoreError> {
        let row = DEVICE_SETS.get(&self.store, &record.owner)?.filter(|row| row.buckets.contains(&record.bucket));
        if row.is_some() || !self.view().list_member_keys(&record.bucket)?.is_empty() {
            self.append_device_record(record, row.as_ref())?;
        }
        Ok(())
    }

    fn enroll_device(&mut self, sender: &PublicKey, enrollment: &Enrollment) -> Result<(), ApplyError> {
        let Enrollment { consent: DeviceConsent { owner, key, .. }, encrypted_name, sealed_secret, group } = enrollment;
        check_field("owner", *owner, self.view().resolve_key(sender)?)?;
        match DEVICE_OWNERS.get(&self.store, key)? {
            Some(stored) if stored == (*owner, true) => return Ok(()),
            None if key != owner && DEVICE_SETS.get(&self.store, key)?.is_none() => {}
            _ => return Err(DeviceRejection::UsedKey { key: *key }.into()),
        }
        let unit = self.check_device_allowance(sender, owner)?;
        let mut row = match DEVICE_SETS.get(&self.store, owner)? {
            Some(row) if row.set.group.key != group.key => return Err(DeviceRejection::Outdated.into()),
            Some(row) if row.set.devices.len() >= MAX_DEVICES => return Err(DeviceRejection::TooManyDevices.into()),
            Some(row) => row,
            None => {
                let (group, devices, revoked_devices) = (group.clone(), Vec::new(), Vec::new());
                DeviceRow {
                    set: DeviceSet { version: 0, revocation_version: 0, group, devices, revoked_devices },
                    owner_revocation_version: 0,
                    revoked_keys: Vec::new(),
                    revocation_uptime_ms: 0,
                    buckets: self.view().list_consecutive_buckets(owner)?,
                }
            }
        };
        self.spend_allowance(unit);
        row.set.version += 1;
        row.set.devices.push(Device {
            key: *key,
            enrolled_by: *sender,
            enrollment_time_ms: self.summary.clock.time_ms,
            encrypted_name: encrypted_name.clone(),
            sealed_secret: sealed_secret.clone(),
        });
        DEVICE_OWNERS.put(&mut self.store, key, &(*owner, true));
        if self.summary.rules >= RulesVersion::V5 {
            ENROLLMENT_VERSIONS.put(&mut self.store, key, &row.set.version);
        }
        if row.set.version == 1 {
            self.publish_member_key(owner, &row.set)?;
        }
        Ok(self.save_device_row(owner, row)?)
    }

    fn revoke_devices(&mut self, sender: &PublicKey, revocation: &Revocation) -> Result<(), ApplyError> {
        // The repeated request of a device that has revoked itself succeeds too.
        let owner = self.view().get_device_owner(sender)?.unwrap_or(*sender);
        let row = DEVICE_SETS.get(&self.store, &owner)?.ok_or(DeviceRejection::UnknownOwner { owner })?;
        if row.set.group == revocation.group {
            return Ok(());
        }
        let is_owner = self.view().resolve_key(sender)? == *sender;
        let min_version = if is_owner { row.owner_revocation_version } else { row.set.version };
        if !(min_version..=row.set.version).contains(&revocation.version) || row.set.group.key == revocation.group.key {
            return Err(DeviceRejection::Outdated.into());
        }
        let is_kept = |device: &&Device| find_sealed_secret(revocation, device).is_some();
        let is_rotation = row.set.devices.iter().all(|device| is_kept(&device));
        let unconfirmed =
            split_error(self.view().check_devices_confirmed(&row, row.set.devices.iter().filter(is_kept)))?;
        // The number of enrollments bounds that of the revocations that remove a device.
        if is_rotation {
            unconfirmed.clone()?;
            let unit = self.check_device_allowance(sender, &owner)?;
            self.spend_allowance(unit);
        }
        self.record_rotation(&owner);
        // Other users' folders would admit a revoked device that gets the new group key.
        if unconfirmed.is_err() {
            return Ok(self.withdraw_group_key(owner, row, revocation)?);
        }
        Ok(self.apply_revocation(owner, row, revocation, is_owner)?)
    }

    /// Repeats a revocation that `ledger resume --accept-data-loss` has given up. It also revokes the devices that were
    /// enrolled since the loss. A record of the current history has no effect, because its keys are revoked.
    pub(super) fn restore_revocation(&mut self, record: &RevocationRecord) -> Result<(), StoreError> {
        let RevocationRecord { owner, revoked_keys, revocation, .. } = record;
        let Some(mut row) = DEVICE_SETS.get(&self.store, owner)? else { return Ok(()) };
        // A revocation of unlisted devices names no key.
        let mut is_lost = revocation.version > row.set.version && revocation.group.key != row.set.group.key;
        for key in revoked_keys {
            // A device whose enrollment is lost too still has the current group key.
            if DEVICE_OWNERS.get(&self.store, key)?.is_none_or(|stored| stored == (*owner, true)) {
                DEVICE_OWNERS.put(&mut self.store, key, &(*owner, false));
                is_lost = true;
            }
        }
        if !is_lost {
            return Ok(());
        }
        // The buckets' policies have the lost version.
        row.set.version = row.set.version.max(revocation.version.saturating_sub(1));
        // A revocation since the loss has also removed the unlisted devices, which may have the record's group key.
        let mut is_exposed = self.view().has_rotated_since_loss(owner)?;
        for (key, _) in &revocation.sealed_secrets {
            is_exposed |= DEVICE_OWNERS.get(&self.store, key)? == Some((*owner, false));
        }
        if !is_exposed {
            return self.apply_revocation(*owner, row, revocation, true);
        }
        // One revoked device has the restored group key, and another has the current one.
        self.withdraw_group_key(*owner, row, revocation)
    }

    /// Applies `revocation` without its group key. The owner's key, which no device has, is the group key until a client
    /// generates one. The sealed secrets stay, to decrypt earlier entries.
    fn withdraw_group_key(
        &mut self,
        owner: PublicKey,
        row: DeviceRow,
        revocation: &Revocation,
    ) -> Result<(), StoreError> {
        let kept = row.set.devices.iter().filter(|device| find_sealed_secret(revocation, device).is_some());
        let sealed_secrets = kept.map(|device| (device.key, device.sealed_secret.clone())).collect();
        let group = GroupKey { key: owner, ..row.set.group.clone() };
        self.apply_revocation(owner, row, &Revocation { version: revocation.version, group, sealed_secrets }, true)
    }

    /// With `outdates_owner_requests`, no revocation that the owner has signed before can follow.
    fn apply_revocation(
        &mut self,
        owner: PublicKey,
        mut row: DeviceRow,
        revocation: &Revocation,
        outdates_owner_requests: bool,
    ) -> Result<(), StoreError> {
        let previous_uptime_ms = std::mem::replace(&mut row.revocation_uptime_ms, self.summary.clock.uptime_ms);
        row.revoked_keys.retain(|_| self.summary.clock.uptime_ms < previous_uptime_ms + ADMITTED_ENTRY_TIMEOUT_MS);
        for device in std::mem::take(&mut row.set.devices) {
            match find_sealed_secret(revocation, &device) {
                Some(secret) => row.set.devices.push(Device { sealed_secret: secret.clone(), ..device }),
                None => {
                    DEVICE_OWNERS.put(&mut self.store, &device.key, &(owner, false));
                    row.revoked_keys.push((device.key, row.set.version + 1));
                    row.set.revoked_devices.push(Device { sealed_secret: Vec::new(), ..device });
                }
            }
        }
        row.revoked_keys.drain(..row.revoked_keys.len().saturating_sub(MAX_DEVICES));
        let set = &mut row.set;
        set.revoked_devices.drain(..set.revoked_devices.len().saturating_sub(MAX_DEVICES));
        set.version += 1;
        (set.revocation_version, set.group) = (set.version, revocation.group.clone());
        if outdates_owner_requests {
            row.owner_revocation_version = set.version;
        }
        if self.summary.rules >= RulesVersion::V5 {
            self.append_revocation_record(&row)?;
        }
        self.publish_member_key(&owner, &row.set)?;
        self.save_device_row(&owner, row)
    }

    fn append_revocation_record(&mut self, row: &DeviceRow) -> Result<(), StoreError> {
        let mut records = self.view().list_open_buckets(&row.buckets)?;
        records.truncate(REVOCATION_BUCKET_COUNT);
        let unreplaced = self.view().find_unreplaced_bucket(&row.buckets)?.filter(|record| !records.contains(record));
        for record in records.iter().chain(&unreplaced) {
            self.send_revocation(record, row.set.clone());
        }
        Ok(())
    }

    /// Sends the records of the revocations that precede [`RulesVersion::V5`].
    pub(super) fn publish_earlier_revocations(&mut self) -> Result<(), StoreError> {
        let mut owners = Vec::new();
        DEVICE_SETS.scan_rows(&self.store, &PublicKey([0; 32]), &PublicKey([u8::MAX; 32]), |owner, row| {
            owners.extend((row.set.revocation_version > 0).then_some(owner));
            ControlFlow::Continue(())
        })?;
        owners
            .iter()
            .try_for_each(|owner| self.append_revocation_record(&DEVICE_SETS.get_required(&self.store, owner)?))
    }

    fn post_pairing_message(&mut self, sender: &PublicKey, message: &PairingMessage) -> Result<(), ApplyError> {
        let (channel, step) = (&message.channel, usize::from(message.step));
        let (opener, mut messages) = PAIRINGS.get(&self.store, channel)?.unwrap_or((*sender, Vec::new()));
        if messages.get(step) == Some(&message.bytes) {
            return Ok(());
        }
        if messages.len() != step || step == 2 && opener != *sender {
            return Err(DeviceRejection::UnavailableChannel.into());
        }
        let owner = self.view().resolve_key(sender)?;
        if step == 0 {
            let unit = self.check_device_allowance(sender, &owner)?;
            self.spend_allowance(unit);
            let deletion = Deadline::RowDeletion(PAIRINGS.encode_key(channel));
            self.schedule_deadline(self.summary.clock.uptime_ms + PAIRING_TIMEOUT_MS, deletion);
        }
        messages.push(message.bytes.clone());
        PAIRINGS.put(&mut self.store, channel, &(opener, messages));
        Ok(())
    }

    /// A key costs nothing, so an owner has an allowance only through its bucket. Its devices share another one.
    fn check_device_allowance(&self, sender: &PublicKey, owner: &PublicKey) -> Result<AllowanceUnit, ApplyError> {
        if self.view().find_active_epoch(&BucketId::derive(owner, 0))?.is_none() {
            return Err(DeviceRejection::UnknownOwner { owner: *owner }.into());
        }
        let allowance = if sender == owner { Allowance::EnrollmentsByOwner } else { Allowance::EnrollmentsByDevices };
        Ok(self.check_allowance(allowance, owner.0)??)
    }

    fn save_device_row(&mut self, owner: &PublicKey, mut row: DeviceRow) -> Result<(), StoreError> {
        let records = self.view().list_open_buckets(&row.buckets)?;
        row.buckets = records.iter().map(|record| record.bucket).collect();
        records.iter().try_for_each(|record| self.append_device_record(record, Some(&row)))?;
        DEVICE_SETS.put(&mut self.store, owner, &row);
        Ok(())
    }

    /// `row` is `None` if no device of the owner has access to the bucket.
    fn append_device_record(&mut self, record: &BucketRecord, row: Option<&DeviceRow>) -> Result<(), StoreError> {
        let mut devices = row.map_or_else(DeviceKeys::default, |DeviceRow { set, revoked_keys, .. }| DeviceKeys {
            version: set.version,
            keys: set.devices.iter().map(|device| device.key).collect(),
            revoked_keys: revoked_keys.clone(),
            ..DeviceKeys::default()
        });
        if self.summary.rules >= RulesVersion::V5 {
            devices.group_key = row.filter(|row| row.set.revocation_version > 0).map(|row| row.set.group.key);
            devices.member_keys = self.view().list_member_keys(&record.bucket)?;
        }
        let device_record = DeviceRecord { bucket: record.bucket, devices: devices.into() };
        self.append_record(Record::Devices(device_record), Audience::Primaries(record.primaries));
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    /// Returns the first version of its owner's devices that had `key`, or 0 if that precedes [`RulesVersion::V5`].
    pub(super) fn get_enrollment_version(&self, key: &PublicKey) -> Result<Option<u32>, StoreError> {
        let version = ENROLLMENT_VERSIONS.get(self.store, key)?.unwrap_or(0);
        Ok(DEVICE_OWNERS.get(self.store, key)?.map(|_| version))
    }

    pub fn get_device_set(&self, owner: &PublicKey) -> Result<Option<DeviceSet>, StoreError> {
        Ok(DEVICE_SETS.get(self.store, owner)?.map(|row| row.set))
    }

    /// Returns the owner of which `key` is or was a device.
    pub fn get_device_owner(&self, key: &PublicKey) -> Result<Option<PublicKey>, StoreError> {
        Ok(DEVICE_OWNERS.get(self.store, key)?.map(|(owner, _)| owner))
    }

    pub fn list_pairing_messages(&self, channel: u32) -> Result<Vec<Vec<u8>>, StoreError> {
        Ok(PAIRINGS.get(self.store, &channel)?.map(|(_, messages)| messages).unwrap_or_default())
    }

    /// Returns true if `key` is the owner of the bucket of `record`, or a current device that its primaries admit.
    pub(super) fn has_owner_access(&self, record: &BucketRecord, key: &PublicKey) -> Result<bool, StoreError> {
        Ok(*key == record.owner
            || DEVICE_SETS
                .get(self.store, &record.owner)?
                .is_some_and(|row| row.set.find_device(key).is_some() && row.buckets.contains(&record.bucket)))
    }

    /// Returns the owner of the current device `key`, or `key` itself if it has never been a device.
    pub(super) fn resolve_key(&self, key: &PublicKey) -> Result<PublicKey, ApplyError> {
        match DEVICE_OWNERS.get(self.store, key)? {
            None => Ok(*key),
            Some((owner, true)) => self.check_device_confirmed(&owner, key).map(|()| owner),
            Some((_, false)) => Err(DeviceRejection::Revoked { key: *key }.into()),
        }
    }

    /// The request of a revoked device fails alone, like one with an invalid signature.
    fn resolve_signers<T>(
        &self,
        requests: &mut [Result<T, InvalidOwner>],
        get_signer: fn(&mut T) -> &mut PublicKey,
    ) -> Result<(), ApplyError> {
        let is_only_request = requests.len() == 1;
        for item in requests {
            let Ok(signer) = item.as_mut().map(get_signer) else { continue };
            match split_error(self.resolve_key(signer))? {
                Ok(owner) => *signer = owner,
                Err(rejection) if is_only_request && rejection.is_temporary() => return Err(rejection.into()),
                Err(_) => *item = Err(InvalidOwner(*signer)),
            }
        }
        Ok(())
    }

    /// The ledger has no index of buckets by owner, so an owner's first device gets those that the SDK numbers.
    fn list_consecutive_buckets(&self, owner: &PublicKey) -> Result<Vec<BucketId>, StoreError> {
        let mut buckets = Vec::new();
        for first_index in [0].into_iter().chain((FIRST_SHARED_BUCKET_INDEX..).step_by(SHARED_BUCKET_STRIDE)) {
            let previous_count = buckets.len();
            for bucket in (first_index..).map(|index| BucketId::derive(owner, index)) {
                if buckets.len() == MAX_DEVICE_BUCKETS || self.find_active_epoch(&bucket)?.is_none() {
                    break;
                }
                buckets.push(bucket);
            }
            if buckets.len() == previous_count {
                break;
            }
        }
        Ok(buckets)
    }

    /// Returns the first of `buckets` that is neither deleted nor replaced. A replaced one may have lost its primaries.
    fn find_unreplaced_bucket(&self, buckets: &[BucketId]) -> Result<Option<BucketRecord>, StoreError> {
        for bucket in buckets {
            if !self.is_closed(bucket)? && !self.has_open_successor(bucket)? {
                return Ok(self.find_active_epoch(bucket)?.map(|(record, _)| record));
            }
        }
        Ok(None)
    }

    fn list_open_buckets(&self, buckets: &[BucketId]) -> Result<Vec<BucketRecord>, StoreError> {
        let mut records = Vec::new();
        for bucket in buckets {
            if !self.is_closed(bucket)? {
                records.extend(self.find_active_epoch(bucket)?.map(|(record, _)| record));
            }
        }
        Ok(records)
    }
}

fn find_sealed_secret<'a>(revocation: &'a Revocation, device: &Device) -> Option<&'a Vec<u8>> {
    revocation.sealed_secrets.iter().find(|(key, _)| *key == device.key).map(|(_, secret)| secret)
}
