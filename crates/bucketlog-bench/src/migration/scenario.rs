//! `scenario migration`: a large bucket moves to three other providers while several devices use it.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use bucketlog::files::load_genesis;
use bucketlog_proof::WindowConfig;
use clap::Args;

use super::{MigrationPlan, Preload, build_migration};
use crate::load::trace::Placement;
use crate::load::workload::{OperationMix, Workload};
use crate::options::{CommonOptions, MAX_DURATION, parse_size_range};
use crate::plan::{Network, Plan};

/// The entries of a 300 GB bucket of real blobs.
const ENTRY_COUNT: f64 = 5_000_000.0;
const WRITE_RATE: u32 = 200;
const READ_RATE: u32 = 20;
const DEVICE_COUNT: u32 = 4;
/// The load before the request and after the migration.
const MARGIN_US: u64 = 3_000_000;
const WARM_UP_US: u64 = 1_000_000;

#[derive(Args, Debug)]
#[command(next_help_heading = "Options of scenario migration")]
pub struct MigrationScenario {
    /// Size of the blobs in bytes, log-uniform. In scenario repair, that of --bucket-entries
    #[arg(long, value_name = "MIN..MAX", default_value = "64..256", value_parser = parse_size_range)]
    pub blob_size: RangeInclusive<u32>,
    /// Use the running network of this genesis file instead of starting a cluster
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
}

impl MigrationScenario {
    pub fn build_plan(&self, scale: f64, provider_count: usize, common: &CommonOptions) -> Result<Plan> {
        ensure!(provider_count >= 6, "scenario migration needs --providers 6 or more, not {provider_count}");
        let network = match &self.network {
            Some(path) => Network::Existing {
                genesis: load_genesis(path)?.into(),
                faults_file: None,
                start_file: None,
                manager_key: None,
            },
            None => Network::New { provider_count, window: WindowConfig::default() },
        };
        let mix = OperationMix {
            seed: common.seed,
            bucket_count: 1,
            device_count: DEVICE_COUNT,
            popularity: None,
            max_live_blob_count: None,
            read_fraction: f64::from(READ_RATE) / f64::from(WRITE_RATE + READ_RATE),
            blob_size: self.blob_size.clone(),
        };
        let preload = Preload {
            bucket_count: 1,
            entry_count: (ENTRY_COUNT * scale).ceil() as u64,
            blob_size: self.blob_size.clone(),
        };
        let arrivals = vec![build_migration(WARM_UP_US + MARGIN_US, 0, Some([3, 4, 5]))];
        Ok(Plan {
            network,
            bucket_numbers: vec![0],
            placement: Placement::from([(0, [0, 1, 2])]),
            workload: Workload::OpenLoop {
                rate: WRITE_RATE + READ_RATE,
                mix,
                duration_us: MAX_DURATION.as_micros() as u64,
            },
            migrations: MigrationPlan {
                manager: None,
                arrivals,
                tail_us: Some(MARGIN_US),
                preload: Some(preload),
                destruction_us: None,
            },
            faults: Vec::new(),
            abandoned_writes: None,
            warm_up_us: WARM_UP_US,
            start_unix_ms: None,
            common: common.clone(),
        })
    }
}
