//! Decides which entries a provider may copy from a peer, so that it cannot pass audits by fetching on demand.

use std::time::Duration;

use bucketlog_proof::BucketId;
use bucketlog_proof::audit::{ByteRange, PossessionClaim, Recovery, RecoveryKind};

/// A primary supplies the unclaimed entries of its epoch for this long after it took part in their round.
pub const RECENT_AGE: Duration = Duration::from_secs(10);
/// The interval at which a provider measures ages. An entry can count as recent for this much longer.
pub const AGE_RESOLUTION: Duration = Duration::from_secs(2);
/// How long after the start of its query a [`FetchLease`] applies.
pub const LEASE_DURATION: Duration = Duration::from_secs(5);

/// The first entry of a fetch, as its supplier stores it.
#[derive(Clone, Copy, Debug)]
pub struct RequestedEntry {
    pub bucket: BucketId,
    pub byte_offset: u64,
    /// A lower bound of the time since the supplier stored it.
    pub age: Duration,
    /// True if the supplier took part in its round within [`RECENT_AGE`]. After a pause, that round can be of any age.
    pub is_recent: bool,
    /// True if the caller has co-signed a later round, which it does only while it holds the entry.
    pub is_signed_by_caller: bool,
}

/// What the ledger lets one provider copy in any of its buckets. A supplier may cache it for [`LEASE_DURATION`].
#[derive(Clone, Debug, Default)]
pub struct FetchLease {
    pub recovery: Option<Recovery>,
    pub claims: Vec<PossessionClaim>,
}

/// What the ledger lets one provider copy in one bucket. It applies only to fetches that arrived before its query.
#[derive(Clone, Debug, Default)]
pub struct FetchPermissions {
    pub lease: FetchLease,
    pub losses: Vec<ByteRange>,
    pub is_joining: bool,
    /// The bytes of earlier epochs, if the provider has confirmed its copy of them.
    pub confirmed_byte_count: u64,
}

/// Returns true if a provider in `recovery` may lack an entry of `age`.
pub fn is_recoverable(recovery: Option<Recovery>, age: Duration) -> bool {
    recovery.is_some_and(|recovery| {
        recovery.kind == RecoveryKind::DiskLoss || age <= RECENT_AGE + Duration::from_millis(recovery.age_ms)
    })
}

impl FetchLease {
    /// Returns true if the provider may copy the log from `entry` on. Requires that `entry` is of the active epoch.
    pub fn permits_entry(&self, entry: &RequestedEntry) -> bool {
        let has_lost_disk = self.recovery.is_some_and(|recovery| recovery.kind == RecoveryKind::DiskLoss);
        let is_missing = is_recoverable(self.recovery, entry.age) && (has_lost_disk || !entry.is_signed_by_caller);
        (entry.is_recent || is_missing) && !self.is_claimed(entry)
    }

    fn is_claimed(&self, entry: &RequestedEntry) -> bool {
        self.claims.iter().any(|claim| claim.bucket == entry.bucket && entry.byte_offset < claim.byte_count)
    }
}

impl FetchPermissions {
    /// Returns the byte offset at which the provider must stop copying from `entry` on, or `None` if there is no limit.
    pub fn get_end_offset(&self, entry: &RequestedEntry) -> Option<u64> {
        if self.is_joining {
            return None;
        }
        if self.lease.is_claimed(entry) {
            return Some(entry.byte_offset);
        }
        if entry.byte_offset >= self.confirmed_byte_count && self.lease.permits_entry(entry) {
            return None;
        }
        let losses = self.losses.iter().filter(|loss| loss.contains(entry.byte_offset));
        Some(losses.map(|loss| loss.end).max().unwrap_or(entry.byte_offset))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENTRY: RequestedEntry = RequestedEntry {
        bucket: BucketId([1; 32]),
        byte_offset: 100,
        age: Duration::from_secs(30),
        is_recent: false,
        is_signed_by_caller: false,
    };
    const REFUSED: Option<u64> = Some(100);

    fn create_permissions(kind: RecoveryKind) -> FetchPermissions {
        let recovery = Some(Recovery { kind, record_index: 0, age_ms: 60_000 });
        FetchPermissions { lease: FetchLease { recovery, claims: Vec::new() }, ..FetchPermissions::default() }
    }

    #[test]
    fn lag_permits_only_unsigned_entries_of_its_period() {
        let (lag, disk_loss) = (create_permissions(RecoveryKind::Lag), create_permissions(RecoveryKind::DiskLoss));
        assert_eq!(FetchPermissions::default().get_end_offset(&ENTRY), REFUSED);
        assert_eq!(lag.get_end_offset(&ENTRY), None);
        let old_entry = RequestedEntry { age: Duration::from_secs(71), ..ENTRY };
        for entry in [old_entry, RequestedEntry { is_signed_by_caller: true, ..ENTRY }] {
            assert_eq!((lag.get_end_offset(&entry), disk_loss.get_end_offset(&entry)), (REFUSED, None));
        }
    }

    #[test]
    fn claim_overrides_every_permission_for_its_bytes_only() {
        for (bucket, byte_count, expected) in [([1; 32], 101, REFUSED), ([1; 32], 100, None), ([2; 32], 101, None)] {
            let mut permissions = create_permissions(RecoveryKind::DiskLoss);
            permissions.losses.push(ByteRange { start: 0, end: 200 });
            permissions.lease.claims.push(PossessionClaim { bucket: BucketId(bucket), byte_count, start_uptime_ms: 0 });
            assert_eq!(permissions.get_end_offset(&RequestedEntry { is_recent: true, ..ENTRY }), expected);
            assert_eq!(permissions.lease.permits_entry(&ENTRY), expected.is_none());
            permissions.lease.recovery = None;
            let recent_entry = RequestedEntry { is_recent: true, ..ENTRY };
            assert_eq!(permissions.lease.permits_entry(&recent_entry), expected.is_none());
        }
    }

    #[test]
    fn confirmed_copy_is_supplied_only_within_a_declared_loss() {
        for kind in [RecoveryKind::Lag, RecoveryKind::DiskLoss] {
            let mut permissions = FetchPermissions { confirmed_byte_count: 101, ..create_permissions(kind) };
            assert_eq!(permissions.get_end_offset(&RequestedEntry { is_recent: true, ..ENTRY }), REFUSED);
            assert_eq!(permissions.get_end_offset(&RequestedEntry { byte_offset: 101, ..ENTRY }), None);
            permissions.losses.push(ByteRange { start: 100, end: 101 });
            assert_eq!(permissions.get_end_offset(&ENTRY), Some(101));
        }
    }
}
