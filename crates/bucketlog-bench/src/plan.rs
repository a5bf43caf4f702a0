//! A validated description of one run. Every input file is read before any process starts.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bucketlog::files::{load_genesis, load_key};
use bucketlog_proof::{Genesis, SigningKey, WindowConfig};
use rand_distr::Zipf;

use crate::cluster::list_node_names;
use crate::devices::DevicePlan;
use crate::devices::sessions::{generate_sessions, select_returning_devices, split_by_device};
use crate::evidence::abandoned::AbandonedPlan;
use crate::faults::random::generate_schedule;
use crate::faults::schedule::{Fault, read_schedule, sort_schedule};
use crate::load::trace::{Placement, read_placement, read_trace};
use crate::load::workload::{Arrival, OperationMix, Workload};
use crate::migration::MigrationPlan;
use crate::migration::manager::{ManagerPlan, ManagerTask};
use crate::options::{CommonOptions, MAX_BUCKET_COUNT, RunOptions};

const DEFAULT_BUCKET_COUNT: u32 = 1000;
const DEFAULT_RATE: u32 = 1000;
const DEFAULT_DURATION: Duration = Duration::from_secs(10);
const MAX_DEVICE_OPERATIONS: u64 = 100_000_000;

pub enum Network {
    Existing {
        genesis: Box<Genesis>,
        faults_file: Option<PathBuf>,
        start_file: Option<PathBuf>,
        manager_key: Option<Box<SigningKey>>,
    },
    New {
        provider_count: usize,
        window: WindowConfig,
    },
}

pub struct Plan {
    pub network: Network,
    /// The number by which files and the history name each bucket, in ascending order.
    pub bucket_numbers: Vec<u64>,
    pub placement: Placement,
    pub workload: Workload,
    pub migrations: MigrationPlan,
    pub abandoned_writes: Option<AbandonedPlan>,
    /// In order of time.
    pub faults: Vec<Fault>,
    pub warm_up_us: u64,
    pub start_unix_ms: Option<u64>,
    pub common: CommonOptions,
}

pub fn create_window(length: Duration, is_aligned: bool) -> WindowConfig {
    WindowConfig { length_ms: NonZeroU64::new(length.as_millis() as u64).unwrap_or(NonZeroU64::MIN), is_aligned }
}

impl Plan {
    /// Returns the path of `--external-faults`.
    pub fn get_external_faults_file(&self) -> Option<&Path> {
        match &self.network {
            Network::Existing { faults_file, .. } => faults_file.as_deref(),
            Network::New { .. } => None,
        }
    }

    pub fn get_manager_key(&self) -> Option<&SigningKey> {
        match &self.network {
            Network::Existing { manager_key, .. } => manager_key.as_deref(),
            Network::New { .. } => None,
        }
    }

    pub fn get_device_plan(&self) -> Option<&DevicePlan> {
        if let Workload::Devices(plan) = &self.workload { Some(plan) } else { None }
    }

    pub fn has_faults(&self) -> bool {
        !self.faults.is_empty() || self.get_external_faults_file().is_some()
    }

    pub fn from_options(options: RunOptions) -> Result<Self> {
        let provider_count = usize::from(options.providers);
        let network = match &options.network {
            Some(path) => Network::Existing {
                genesis: load_genesis(path)?.into(),
                faults_file: options.external_faults.clone(),
                start_file: options.start_file.clone(),
                manager_key: options.manager_key.as_deref().map(load_key).transpose()?.map(Box::new),
            },
            None => Network::New { provider_count, window: create_window(options.window, options.aligned_windows) },
        };
        // The providers of an existing network are counted once its ledger has listed them.
        let provider_limit = if options.network.is_some() { usize::MAX } else { provider_count };
        let placement = options
            .placement
            .as_ref()
            .map(|path| read_placement(path, provider_limit))
            .transpose()?
            .unwrap_or_default();
        let (bucket_numbers, workload) = build_workload(&options, &placement, provider_limit)?;
        let warm_up_us = options.warm_up.as_micros() as u64;
        ensure!(warm_up_us <= workload.get_duration_us(), "--warm-up is longer than the trace");

        let period_us = warm_up_us..workload.get_duration_us();
        let mut migrations =
            MigrationPlan::generate(options.migrations, bucket_numbers.len() as u32, period_us, options.common.seed);
        migrations.manager = options
            .manager_moves
            .map(|move_count| ManagerPlan { start_delay: options.warm_up, task: ManagerTask::Maintain { move_count } });

        let nodes = list_node_names(provider_count, &options.common);
        let mut faults = match &options.faults {
            Some(path) => read_schedule(path, &nodes)?,
            None if options.random_faults => {
                generate_schedule(options.common.seed, workload.get_duration_us() / 1000, &nodes)
            }
            None => Vec::new(),
        };
        sort_schedule(&mut faults)?;
        let start_unix_ms = options.start_at.map(|seconds| u64::from(seconds) * 1000);
        Ok(Self {
            network,
            bucket_numbers,
            placement,
            workload,
            migrations,
            abandoned_writes: None,
            faults,
            warm_up_us,
            start_unix_ms,
            common: options.common,
        })
    }
}

fn build_workload(options: &RunOptions, placement: &Placement, provider_limit: usize) -> Result<(Vec<u64>, Workload)> {
    let first_bucket = u64::from(options.first_bucket.unwrap_or(0));
    let default_count = if options.trace.is_some() || !placement.is_empty() { 0 } else { DEFAULT_BUCKET_COUNT };
    let own_range = first_bucket..first_bucket + u64::from(options.buckets.unwrap_or(default_count));
    let is_own = |number: &u64| options.first_bucket.is_none() || own_range.contains(number);
    let duration_us = options.duration.map(|duration| (options.warm_up + duration).as_micros() as u64);
    let mut rows =
        options.trace.as_deref().map(|path| read_trace(path, provider_limit)).transpose()?.unwrap_or_default();
    rows.retain(|(number, arrival)| is_own(number) && duration_us.is_none_or(|end_us| arrival.time_us < end_us));

    let named_numbers = rows.iter().map(|(number, _)| number).chain(placement.keys()).copied().filter(is_own);
    let mut numbers: Vec<u64> = own_range.clone().chain(named_numbers).collect();
    numbers.sort_unstable();
    numbers.dedup();
    ensure!(
        numbers.len() <= MAX_BUCKET_COUNT as usize,
        "{} buckets exceed the limit of {MAX_BUCKET_COUNT}",
        numbers.len()
    );
    if options.trace.is_some() {
        ensure!(!rows.is_empty(), "the trace has no operation to replay");
        let assign_index = |(number, arrival): (u64, Arrival)| Arrival {
            bucket_index: numbers.partition_point(|other| *other < number) as u32,
            ..arrival
        };
        let arrivals: Vec<Arrival> = rows.into_iter().map(assign_index).collect();
        let workload = if options.real.real_devices {
            plan_devices(options, &arrivals, arrivals[arrivals.len() - 1].time_us)
        } else {
            Workload::Trace { arrivals: arrivals.into(), max_live_blob_count: None }
        };
        return Ok((numbers, workload));
    }

    let mix = OperationMix {
        seed: options.common.seed ^ (first_bucket << 8),
        bucket_count: numbers.len() as u32,
        device_count: options.devices,
        popularity: (options.zipf > 0.0).then(|| Zipf::new(numbers.len() as f64, options.zipf)).transpose()?,
        read_fraction: options.read_fraction,
        max_live_blob_count: options.max_live_blobs,
        blob_size: options.blob_size.clone(),
    };
    let duration_us = duration_us.unwrap_or((options.warm_up + DEFAULT_DURATION).as_micros() as u64);
    let rate = options.rate.unwrap_or(DEFAULT_RATE);
    let check_operation_count = |rate: u64| {
        let count = rate * duration_us.div_ceil(1_000_000);
        ensure!(
            count <= MAX_DEVICE_OPERATIONS,
            "{count} operations exceed the limit of {MAX_DEVICE_OPERATIONS} for real devices"
        );
        Ok(())
    };
    let workload = if let Some(concurrency) = options.concurrency {
        Workload::ClosedLoop { concurrency, mix, duration_us }
    } else if let Some(session_rate) = options.real.sessions {
        let length = options.real.session_length;
        check_operation_count(u64::from(session_rate) * u64::from(length))?;
        plan_devices(options, &generate_sessions(&mix, session_rate, length, duration_us), duration_us)
    } else if options.real.real_devices {
        check_operation_count(rate.into())?;
        let arrivals = mix.generate_arrivals(rate, 0, 1).take_while(|arrival| arrival.time_us < duration_us);
        plan_devices(options, &arrivals.collect::<Vec<_>>(), duration_us)
    } else {
        Workload::OpenLoop { rate, mix, duration_us }
    };
    Ok((numbers, workload))
}

fn plan_devices(options: &RunOptions, arrivals: &[Arrival], duration_us: u64) -> Workload {
    let schedules = split_by_device(arrivals);
    Workload::Devices(Arc::new(DevicePlan {
        returning: select_returning_devices(&schedules, options.real.new_device_fraction, options.common.seed),
        schedules,
        duration_us,
        max_live_blob_count: options.max_live_blobs,
        subscriber_count: options.real.subscribers.unwrap_or(0),
        link: options.real.link,
        reconnect_time: options.real.reconnect_at,
        interference: options.real.interference.clone(),
    }))
}
