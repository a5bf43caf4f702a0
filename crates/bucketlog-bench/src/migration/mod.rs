//! Migrations in a load: their arrivals, the devices of moved buckets, the epochs for the checker, and the figures.

mod devices;
mod epochs;
pub mod preload;
mod repair;
mod report;
mod scenario;

use bucketlog_client::{Bucket, Error};
use bucketlog_proof::{Checkpoint, Primaries};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

pub use self::devices::MovedBuckets;
pub use self::epochs::{fetch_epochs, wait_until_settled};
pub use self::preload::Preload;
pub use self::repair::{RepairReport, watch_repair};
pub use self::report::{MigrationReport, MigrationTimes};
pub use self::scenario::MigrationScenario;
use crate::history::{OperationKind, Outcome};
use crate::load::recorder::PendingOperation;
use crate::load::workload::Arrival;

/// What a run does about migrations, apart from those in a trace.
#[derive(Clone, Debug, Default)]
pub struct MigrationPlan {
    /// In order of time.
    pub arrivals: Vec<Arrival>,
    /// If set, the load ends this long after the last of `arrivals` has ended.
    pub tail_us: Option<u64>,
    pub preload: Option<Preload>,
    /// The time at which provider 0 is destroyed. The load then ends with its repair.
    pub destruction_us: Option<u64>,
}

impl MigrationPlan {
    /// Spaces `count` migrations evenly over `period_us`. Every bucket moves once before any moves again.
    pub fn generate(count: u32, bucket_count: u32, period_us: std::ops::Range<u64>, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut indexes =
            rand::seq::index::sample(&mut random, bucket_count as usize, count.min(bucket_count) as usize).into_vec();
        indexes.shuffle(&mut random);
        let build_arrival = |(number, bucket_index): (u64, &usize)| {
            let offset_us = u128::from(period_us.end - period_us.start) * u128::from(number) / u128::from(count);
            build_migration(period_us.start + offset_us as u64, *bucket_index as u32, None)
        };
        Self { arrivals: (0..count.into()).zip(indexes.iter().cycle()).map(build_arrival).collect(), ..Self::default() }
    }
}

/// The owner's device is not one that writes, so the others have to notice the migration by themselves.
pub fn build_migration(time_us: u64, bucket_index: u32, destination: Option<[u16; 3]>) -> Arrival {
    Arrival { time_us, kind: OperationKind::Migrate, bucket_index, device: u32::MAX, blob_length: 0, destination }
}

/// Records the first checkpoint of the new epoch as the operation's result.
pub async fn run_migration(bucket: Bucket, primaries: Primaries, mut pending: PendingOperation) {
    match bucket.migrate(primaries, |_| ()).await {
        Ok(migrated) if !migrated.record.primaries.0.iter().all(|provider| primaries.0.contains(provider)) => {
            pending.set_error(&Error::Verification { reason: format!("the bucket moved to {:?}", migrated.record) });
        }
        Ok(migrated) => {
            let first = migrated.continuity.map(|file| file.first.checkpoint.checkpoint);
            pending.set_success(Outcome::Ok, first.unwrap_or(Checkpoint::initial(bucket.id())));
        }
        Err(error) => {
            pending.set_error(&error);
            if matches!(error, Error::LedgerRejected(_) | Error::MigrationAborted { .. }) {
                pending.operation.outcome = Outcome::Aborted;
            }
        }
    }
}
