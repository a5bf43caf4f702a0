//! Rate limits on the operations that add to the ledger without costing credits.

use super::store::{Table, TableId};
use super::{Ledger, Rejection, RulesVersion, Store, StoreError};

/// The uptime at which each allowance is full again.
const ALLOWANCES: Table<(u8, [u8; 32]), u64> = Table::new(TableId::Allowances);

const HOUR_MS: u64 = 3_600_000;

/// The values are part of the stored format.
#[derive(Clone, Copy, Debug)]
pub(super) enum Allowance {
    /// Per bucket.
    Migrations = 0,
    PostedCheckpoints = 1,
    /// Per provider.
    Registrations = 2,
    RollbackVerdicts = 3,
    Anchors = 4,
    /// Per provider that has neither a stake nor a bucket.
    UnstakedAnchors = 5,
    /// Per account.
    MarketOperations = 6,
    /// For the whole network.
    NewAccounts = 7,
    /// Per provider: the damage that liable challenges find before it does. The unit is a byte.
    DamagedBytes = 8,
    LagPeriods = 9,
    /// Per bucket.
    ManagerMigrations = 10,
    OwnerSamples = 11,
    OwnerDisputes = 12,
    GuestDisputes = 13,
    /// Per provider.
    UnreachablePeriods = 14,
    /// Per owner.
    EnrollmentsByOwner = 20,
    EnrollmentsByDevices = 21,
    /// Per bucket. The unit is a new member.
    MemberRegistrations = 22,
    /// Per owner or device.
    Acceptances = 23,
    /// Per bucket.
    RepeatedClosures = 24,
}

/// One unit of an allowance, which [`Ledger::spend_allowance`] takes once its operation has succeeded.
#[must_use]
pub(super) struct AllowanceUnit {
    key: (u8, [u8; 32]),
    full_uptime_ms: u64,
}

impl Allowance {
    /// Returns the name of the operations, the most at once, and the uptime in which one is refilled.
    fn get_limit(self) -> (&'static str, u64, u64) {
        match self {
            Self::Migrations => ("migrations of this bucket", 256, 6 * HOUR_MS),
            Self::PostedCheckpoints => ("posted checkpoints of this bucket", 256, HOUR_MS / 60),
            Self::Registrations => ("registrations of this provider", 1024, HOUR_MS / 60),
            Self::UnreachablePeriods => ("unreachable periods of this provider", 256, HOUR_MS / 60),
            Self::RollbackVerdicts => ("rollback verdicts on this provider", 64, HOUR_MS),
            Self::Anchors => ("anchors of this provider", 4096, 500),
            Self::UnstakedAnchors => ("anchors of a provider without a stake or a bucket", 256, HOUR_MS),
            Self::MarketOperations => ("operations of this account", 256, HOUR_MS),
            Self::EnrollmentsByOwner | Self::EnrollmentsByDevices => ("enrollments and pairing codes", 256, HOUR_MS),
            Self::MemberRegistrations => ("new members of this bucket", 1024, 10_000),
            Self::Acceptances => ("accepted folders of this device", 512, HOUR_MS / 60),
            Self::RepeatedClosures => ("repeated closures of this bucket", 3, 720 * HOUR_MS),
            Self::NewAccounts => ("new accounts", 4096, 10_000),
            Self::DamagedBytes => ("damaged bytes of this provider", 64 << 10, 40_000),
            Self::LagPeriods => ("lag periods of this provider", 256, 3_000),
            Self::ManagerMigrations => ("migrations of this bucket by its manager", 256, 6 * HOUR_MS),
            Self::OwnerSamples => ("challenged samples without a deposit", 1024, HOUR_MS / 60),
            Self::OwnerDisputes | Self::GuestDisputes => ("disputes without a deposit", 1024, HOUR_MS / 60),
        }
    }
}

impl<S: Store> Ledger<S> {
    /// Returns a unit of the allowance of `holder`, an ID or a key, without taking it.
    pub(super) fn check_allowance(
        &self,
        allowance: Allowance,
        holder: [u8; 32],
    ) -> Result<Result<AllowanceUnit, Rejection>, StoreError> {
        self.check_allowance_units(allowance, holder, 1)
    }

    /// Like [`Self::check_allowance`], for `unit_count` units at once.
    pub(super) fn check_allowance_units(
        &self,
        allowance: Allowance,
        holder: [u8; 32],
        unit_count: u64,
    ) -> Result<Result<AllowanceUnit, Rejection>, StoreError> {
        let ((name, max_count, interval_ms), uptime_ms) = (allowance.get_limit(), self.summary.clock.uptime_ms);
        let key = (allowance as u8, holder);
        let full_uptime_ms = ALLOWANCES
            .get(&self.store, &key)?
            .unwrap_or(0)
            .max(uptime_ms)
            .saturating_add(interval_ms.saturating_mul(unit_count));
        Ok(match full_uptime_ms.saturating_sub(uptime_ms + max_count * interval_ms) {
            0 => Ok(AllowanceUnit { key, full_uptime_ms }),
            delay_ms => Err(Rejection::RateLimited { name, retry_after_seconds: delay_ms.div_ceil(1000) }),
        })
    }

    pub(super) fn spend_allowance(&mut self, unit: AllowanceUnit) {
        if self.summary.rules >= RulesVersion::V2 {
            ALLOWANCES.put(&mut self.store, &unit.key, &unit.full_uptime_ms);
        }
    }
}
