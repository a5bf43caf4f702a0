//! The failures that appear only at scale, as fixed plans.

use std::time::Duration;

use anyhow::{Result, ensure};
use bucketlog_provider::DEFAULT_AUDIT_SAMPLES_PER_SECOND;
use clap::{Args, ValueEnum};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use crate::checker::ViolationKind;
use crate::evidence::abandoned::AbandonedPlan;
use crate::faults::schedule::{Action, Fault, Isolation, NodeName, sort_schedule};
use crate::history::{Operation, OperationKind};
use crate::load::trace::Placement;
use crate::load::workload::{Arrival, OperationMix, Workload, sample_blob_length};
use crate::migration::manager::{ManagerPlan, ManagerTask, TACTICS};
use crate::migration::{MigrationPlan, MigrationScenario, Preload};
use crate::node::discard::Discard;
use crate::options::{CommonOptions, MAX_DURATION, parse_bounded};
use crate::plan::{Network, Plan, create_window};
use crate::report::Latencies;
use crate::run::RunOutput;

const BLOB_SIZE: std::ops::RangeInclusive<u32> = 64..=4096;

const WINDOW_MS: u64 = 2_000;
/// A burst starts this long before its boundary, so that its writes are in flight during the hand-off.
const BURST_LEAD_MS: u64 = 70;
/// Well above 5,000, because part of a burst is saved before the boundary or submitted after it.
const BURST_WRITE_COUNT: f64 = 15_000.0;
const HANDOFF_BUCKET_COUNT: f64 = 3_000.0;
/// Boundaries without faults. Each has a control burst in the middle of the preceding window.
const HEALTHY_BOUNDARY_COUNT: f64 = 10.0;
const FAULTY_BOUNDARY_COUNT: f64 = 20.0;
const FAULT_KIND_COUNT: u64 = 5;

const FAULTY_PRIMARY_BUCKET_COUNT: f64 = 50_000.0;
const FAULTY_PRIMARY_PASS_MS: f64 = 20_000.0;
/// Further buckets, each with one write whose client does not retry.
const ABANDONED_WRITE_COUNT: f64 = 10_000.0;
const SLOW_PRIMARY_DELAY_MS: u64 = 2_000;
/// How often correct audits may miss dropped blobs for so long that the scenario fails.
const MAX_MISS_PROBABILITY: f64 = 1e-6;
/// Covers a pass over the auditors' buckets, their retries, and the challenge's deadline.
const VERDICT_DELAY_MS: u64 = 120_000;

const REPAIR_BUCKET_COUNT: f64 = 50_000.0;
/// Each bucket gets one write per pass, and the provider is destroyed after the first.
const REPAIR_PASS_MS: f64 = 20_000.0;
/// The run fails if the repair has not finished after this many passes.
const MAX_REPAIR_PASS_COUNT: u64 = 40;
/// For this many buckets of the destroyed provider, there is one on other providers.
const REPAIR_OTHER_BUCKET_DIVISOR: u64 = 5;
/// A prime above any number of buckets.
const REPAIR_STRIDE: u64 = 1_000_003;
const REPAIR_DELAY: Duration = Duration::from_secs(10);

const MANAGER_BUCKET_COUNT: f64 = 3_000_000.0;
const MANAGER_MOVE_COUNT: f64 = 30_000.0;
const MANAGER_WRITES_PER_SECOND: f64 = 40_000.0;
/// The load before the manager starts.
const MANAGER_DELAY_MS: f64 = 20_000.0;
/// The run fails if the manager has not finished after this long.
const MAX_MANAGER_DURATION: Duration = Duration::from_secs(900);

/// The audits that find an evasive provider's dropped blobs until it is avoided, on average.
const AVOIDANCE_HIT_COUNT: u32 = 6;
/// Stands for a lag period of an hour and an allowance of days, each of which the evasive provider uses in full.
const EVASIVE_RECOVERY_MS: f64 = 60_000.0;

#[derive(Args, Debug)]
pub struct ScenarioOptions {
    name: ScenarioName,
    /// Multiplies the numbers of writes, buckets and boundaries
    #[arg(long, value_name = "F", default_value_t = 1.0, value_parser = |text: &str| parse_bounded(text, 10.0))]
    scale: f64,
    /// What the faulty primary does
    #[arg(long, value_enum, default_value_t = Misbehavior::Withhold)]
    behavior: Misbehavior,
    /// The fraction of its blobs that the faulty primary drops [default: 0.1, and 0.01 if it is evasive]
    #[arg(long, value_name = "F", value_parser = |text: &str| parse_bounded(text, 1.0))]
    fraction: Option<f64>,
    /// Number of providers
    #[arg(long, value_name = "N", default_value_t = 6, value_parser = clap::value_parser!(u16).range(3..=60))]
    providers: u16,
    /// The entries that each of the destroyed provider's buckets has before the load of scenario repair
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u64).range(0..=1_000_000))]
    bucket_entries: u64,
    #[command(flatten)]
    migration: MigrationScenario,
    #[command(flatten)]
    common: CommonOptions,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum ScenarioName {
    /// 5,000 writes in flight at each of 20 aligned window boundaries, under faults
    Handoff,
    /// A bucket of 5 million entries moves while it takes 200 writes/s
    Migration,
    /// One misbehaving primary across 50,000 buckets
    FaultyPrimary,
    /// A provider with 50,000 buckets is destroyed, and the ledger replaces it while writes continue
    Repair,
    /// Under 40,000 writes/s, a manager moves 30,000 of 3 million buckets to cheaper providers, and renews all
    Manager,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Misbehavior {
    Equivocate,
    Slow,
    Withhold,
    /// Drops `--fraction` of its blobs at random, and keeps their hashes
    DropBlobs,
    /// Drops the oldest `--fraction` of each bucket
    DropOldBlobs,
    /// Drops blobs, and fetches them from a peer on demand
    Outsource,
    /// Drops blobs, and votes but never co-signs
    SkipCosigning,
    /// Drops blobs, and uses every exemption from the slash. A manager then runs the default rebalancing
    Evasive,
}

#[derive(Debug, Serialize)]
pub struct HandoffReport {
    pub faulty_boundary_count: u64,
    /// The fewest writes that were submitted and not yet saved at any boundary.
    pub min_in_flight_count: usize,
    /// The slowest write of the bursts at boundaries without faults.
    pub boundary_max_ms: f64,
    /// The slowest write of equal bursts in the middle of a window.
    pub control_max_ms: f64,
    pub extra_max_ms: f64,
    /// The median, over those pairs of bursts, of the difference between their slowest writes.
    pub median_extra_max_ms: f64,
}

impl ScenarioOptions {
    pub fn build_plan(&self) -> Result<Plan> {
        ensure!(self.scale > 0.0, "--scale must be above 0");
        let is_evasive = self.name == ScenarioName::FaultyPrimary && matches!(self.behavior, Misbehavior::Evasive);
        ensure!(!is_evasive || self.providers >= 5, "--behavior evasive needs --providers 5 or more");
        let mut plan = match self.name {
            ScenarioName::FaultyPrimary if is_evasive => self.build_evasive_plan(),
            ScenarioName::Handoff => self.build_handoff_plan(),
            ScenarioName::FaultyPrimary => self.build_faulty_primary_plan(),
            ScenarioName::Manager => self.build_manager_plan(),
            ScenarioName::Repair => self.build_repair_plan()?,
            ScenarioName::Migration => self.migration.build_plan(self.scale, self.providers.into(), &self.common)?,
        };
        sort_schedule(&mut plan.faults)?;
        Ok(plan)
    }

    /// Adds the scenario's own figures and requirement: every bucket has a quorum, so every operation completes.
    pub fn complete_report(&self, output: &mut RunOutput) {
        let report = &mut output.report;
        for operation in output.operations.iter().filter(|operation| !operation.has_checkpoint()) {
            let Operation { bucket_index, kind, start_us, outcome, .. } = operation;
            let description = format!("{kind:?} on bucket {bucket_index} at {start_us} us ended as {outcome:?}");
            report.checks.violations.add(ViolationKind::StalledBucket, description);
        }
        report.violation_count = report.checks.violations.get_total_count();
        report.handoff = (self.name == ScenarioName::Handoff).then(|| self.measure_handoff(&output.operations));
    }

    fn scale_count(&self, count: f64, min: u64) -> u64 {
        ((count * self.scale).ceil() as u64).max(min)
    }

    /// Returns the numbers of boundaries without and with faults.
    fn get_boundary_counts(&self) -> (u64, u64) {
        (self.scale_count(HEALTHY_BOUNDARY_COUNT, 2), self.scale_count(FAULTY_BOUNDARY_COUNT, FAULT_KIND_COUNT))
    }

    /// Boundary `index`, counted from 1, is at `index * WINDOW_MS`.
    fn build_handoff_plan(&self) -> Plan {
        let (healthy_count, faulty_count) = self.get_boundary_counts();
        let bucket_count = self.scale_count(HANDOFF_BUCKET_COUNT, 1);
        let mut random = SmallRng::seed_from_u64(self.common.seed);
        let mut arrivals = Vec::new();
        let mut add_burst = |time_ms: u64| {
            for _ in 0..self.scale_count(BURST_WRITE_COUNT, 1) {
                let bucket_index = random.random_range(0..bucket_count);
                arrivals.push(build_append(&mut random, time_ms * 1000, bucket_index));
            }
        };
        // This burst opens the connections, and belongs to no comparison.
        add_burst(0);
        let mut faults = Vec::new();
        for index in 1..=healthy_count + faulty_count {
            let boundary_ms = index * WINDOW_MS;
            match index.checked_sub(healthy_count + 1) {
                None => add_burst(boundary_ms - WINDOW_MS / 2 - BURST_LEAD_MS),
                Some(fault_index) => faults.extend(self.list_boundary_faults(fault_index, boundary_ms)),
            }
            add_burst(boundary_ms - BURST_LEAD_MS);
        }
        self.assemble_plan(create_window(Duration::from_millis(WINDOW_MS), true), bucket_count, arrivals, faults)
    }

    /// At every boundary, a third of the clocks are fast and a third are slow, so two primaries often both lead.
    /// One provider, a different one each time, has one more fault.
    fn list_boundary_faults(&self, fault_index: u64, boundary_ms: u64) -> Vec<Fault> {
        let provider_count = u64::from(self.providers);
        let skew_clock = |index: u64| {
            let offset_ms = ((index + fault_index) % 3) as i64 * 300 - 300;
            Fault::new(boundary_ms - 500, Action::ClockOffset { offset_ms }, NodeName::Provider(index as usize))
        };
        let steps = match fault_index % FAULT_KIND_COUNT {
            // The leader is paused with rounds open, and by its clock the old window still runs when it resumes.
            0 => vec![(-400, Action::ClockOffset { offset_ms: -1_500 }), (10, Action::Pause), (900, Action::Resume)],
            1 => vec![(-50, Action::Isolate(Isolation::Inbound)), (900, Action::Heal)],
            2 => vec![(-50, Action::Isolate(Isolation::Outbound)), (900, Action::Heal)],
            3 => vec![(10, Action::Kill), (700, Action::Start)],
            _ => vec![(-400, Action::Kill), (700, Action::Start)],
        };
        let target = NodeName::Provider((fault_index % provider_count) as usize);
        let to_fault = |(offset_ms, action)| Fault::new(boundary_ms.saturating_add_signed(offset_ms), action, target);
        (0..provider_count).map(skew_clock).chain(steps.into_iter().map(to_fault)).collect()
    }

    fn measure_handoff(&self, operations: &[Operation]) -> HandoffReport {
        let (healthy_count, faulty_boundary_count) = self.get_boundary_counts();
        let get_max_ms = |time_ms: u64| {
            let burst = operations.iter().filter(|operation| operation.start_us == (time_ms - BURST_LEAD_MS) * 1000);
            Latencies::from_operations(burst).saved_max_ms
        };
        let get_pair = |index| (get_max_ms(index * WINDOW_MS), get_max_ms(index * WINDOW_MS - WINDOW_MS / 2));
        let pairs: Vec<(f64, f64)> = (1..=healthy_count).map(get_pair).collect();
        let (boundary_max_ms, control_max_ms) =
            pairs.iter().fold((0.0, 0.0), |max, pair| (pair.0.max(max.0), pair.1.max(max.1)));
        let mut differences: Vec<f64> =
            pairs.iter().map(|(boundary_ms, control_ms)| boundary_ms - control_ms).collect();
        differences.sort_by(f64::total_cmp);
        let count_in_flight = |index: u64| {
            let time_us = index * WINDOW_MS * 1000;
            let get_submit_us = |operation: &Operation| operation.start_us + u64::from(operation.submit_latency_us);
            operations
                .iter()
                .filter(|operation| (get_submit_us(operation)..operation.end_us).contains(&time_us))
                .count()
        };
        HandoffReport {
            faulty_boundary_count,
            min_in_flight_count: (1..=healthy_count + faulty_boundary_count).map(count_in_flight).min().unwrap_or(0),
            boundary_max_ms,
            control_max_ms,
            extra_max_ms: boundary_max_ms - control_max_ms,
            median_extra_max_ms: differences[differences.len() / 2],
        }
    }

    /// Provider 0 is a primary of every bucket, and misbehaves throughout. Three passes over the buckets each send
    /// two simultaneous writes, which an equivocating leader can order in two ways. The last pass also reads.
    fn build_faulty_primary_plan(&self) -> Plan {
        let bucket_count = self.scale_count(FAULTY_PRIMARY_BUCKET_COUNT, 1);
        let pass_ms = self.scale_count(FAULTY_PRIMARY_PASS_MS, 2_000);
        let mut random = SmallRng::seed_from_u64(self.common.seed);
        let mut arrivals = Vec::new();
        for index in 0..3 * bucket_count {
            let time_us = 100_000 + index * pass_ms * 1000 / bucket_count;
            arrivals.extend([(); 2].map(|()| build_append(&mut random, time_us, index % bucket_count)));
            if index >= 2 * bucket_count && index % 10 == 0 {
                let kind = if index % 20 == 0 { OperationKind::ReadFresh } else { OperationKind::ReadLatest };
                arrivals.push(Arrival { kind, ..build_append(&mut random, time_us, index % bucket_count) });
            }
        }
        let actions = match self.behavior {
            Misbehavior::Equivocate => vec![(0, Action::Equivocate)],
            Misbehavior::Slow => vec![(0, Action::Delay { delay_ms: SLOW_PRIMARY_DELAY_MS })],
            Misbehavior::Withhold => vec![(0, Action::Withhold)],
            Misbehavior::DropBlobs | Misbehavior::DropOldBlobs => self.list_discard_actions(pass_ms, None),
            Misbehavior::Evasive => {
                let discard = Discard::new(self.get_fraction(), false);
                vec![(0, Action::SkipCosigning), (pass_ms, Action::DropBlobs(discard)), (pass_ms, Action::Evade)]
            }
            Misbehavior::Outsource => self.list_discard_actions(pass_ms, Some((pass_ms, Action::Outsource))),
            Misbehavior::SkipCosigning => self.list_discard_actions(pass_ms, Some((0, Action::SkipCosigning))),
        };
        let awaits_eviction = actions.iter().any(|(_, action)| matches!(action, Action::AwaitEviction { .. }));
        let faults =
            actions.into_iter().map(|(time_ms, action)| Fault::new(time_ms, action, NodeName::Provider(0))).collect();
        let placement = self.place_on_first_provider(bucket_count, &mut random);
        let abandoned_writes =
            matches!(self.behavior, Misbehavior::Withhold | Misbehavior::Slow).then(|| AbandonedPlan {
                placement: self.place_on_first_provider(self.scale_count(ABANDONED_WRITE_COUNT, 30), &mut random),
                duration: Duration::from_millis(pass_ms / 2),
            });
        let window = create_window(Duration::from_millis(pass_ms), false);
        let mut plan = self.assemble_plan(window, bucket_count, arrivals, faults);
        if awaits_eviction {
            // The network allows no late answer, so the slash comes at the challenge's deadline.
            plan.common
                .repair_delay
                .get_or_insert(Duration::from_millis(bucketlog_proof::audit::CHALLENGE_DEADLINE_MS));
            plan.common.unbonding_period = Some(Duration::ZERO);
        }
        Plan { placement, abandoned_writes, ..plan }
    }

    /// Drops blobs once every bucket has some, and waits for as long as the default audits may take to find that.
    fn list_discard_actions(&self, time_ms: u64, other_action: Option<(u64, Action)>) -> Vec<(u64, Action)> {
        let discard = Discard::new(self.get_fraction(), matches!(self.behavior, Misbehavior::DropOldBlobs));
        let timeout_ms = self.get_detection_timeout_ms();
        other_action
            .into_iter()
            .chain([(time_ms, Action::DropBlobs(discard)), (time_ms, Action::AwaitEviction { timeout_ms })])
            .collect()
    }

    fn get_fraction(&self) -> f64 {
        self.fraction.unwrap_or(if matches!(self.behavior, Misbehavior::Evasive) { 0.01 } else { 0.1 })
    }

    fn get_detection_timeout_ms(&self) -> u64 {
        let samples_per_second = f64::from(DEFAULT_AUDIT_SAMPLES_PER_SECOND * u32::from(self.providers - 1));
        let search_ms = -MAX_MISS_PROBABILITY.ln() / (self.get_fraction() * samples_per_second) * 1000.0;
        (search_ms as u64).min(MAX_DURATION.as_millis() as u64) + VERDICT_DELAY_MS
    }

    /// Adds a fourth pass that deletes a blob of each bucket, a manager, and a tenth as many buckets on the honest
    /// providers alone, which must stay there.
    fn build_evasive_plan(&self) -> Plan {
        let (mut plan, mut random) = (self.build_faulty_primary_plan(), SmallRng::seed_from_u64(self.common.seed));
        let first_number = plan.bucket_numbers.len() as u64;
        let pass_ms = self.scale_count(FAULTY_PRIMARY_PASS_MS, 2_000);
        if let Workload::Trace { arrivals, max_live_blob_count } = &mut plan.workload {
            let get_time_us = |index| 100_000 + (3 * first_number + index) * pass_ms * 1000 / first_number;
            let deletions = (0..first_number).map(|index| build_append(&mut random, get_time_us(index), index));
            *arrivals = arrivals.iter().copied().chain(deletions).collect();
            *max_live_blob_count = Some(6);
        }
        let recovery_time = format!("{}ms", self.scale_count(EVASIVE_RECOVERY_MS, 5_000));
        plan.common.ledger_setting.push(toml::Table::from_iter([("max_recovery_time".into(), recovery_time.into())]));
        for number in first_number..first_number + first_number.div_ceil(10) {
            plan.placement.insert(number, self.draw_other_providers(&mut random));
            plan.bucket_numbers.push(number);
        }
        let detection_timeout = Duration::from_millis(self.get_detection_timeout_ms()) * AVOIDANCE_HIT_COUNT;
        plan.migrations.manager = Some(ManagerPlan {
            start_delay: Duration::from_millis(plan.faults.last().map_or(0, |fault| fault.time_ms)),
            task: ManagerTask::LeaveEvasiveProvider {
                detection_timeout,
                discard: Discard::new(self.get_fraction(), false),
                tactic_count: self.scale_count(TACTICS.len() as f64, 1) as usize,
            },
        });
        plan
    }

    fn build_manager_plan(&self) -> Plan {
        let bucket_count = self.scale_count(MANAGER_BUCKET_COUNT, 100);
        let mix = OperationMix {
            seed: self.common.seed,
            bucket_count: bucket_count as u32,
            device_count: 2,
            popularity: None,
            read_fraction: 0.0,
            max_live_blob_count: None,
            blob_size: BLOB_SIZE,
        };
        let (rate, duration_us) =
            (self.scale_count(MANAGER_WRITES_PER_SECOND, 100) as u32, MAX_MANAGER_DURATION.as_micros() as u64);
        let mut plan = self.assemble_plan(Default::default(), bucket_count, Vec::new(), Vec::new());
        plan.workload = Workload::OpenLoop { rate, mix, duration_us };
        plan.migrations.manager = Some(ManagerPlan {
            start_delay: Duration::from_millis(self.scale_count(MANAGER_DELAY_MS, 2_000)),
            task: ManagerTask::Maintain { move_count: self.scale_count(MANAGER_MOVE_COUNT, 1) as usize },
        });
        plan
    }

    fn build_repair_plan(&self) -> Result<Plan> {
        ensure!(self.providers >= 4, "scenario repair needs --providers 4 or more, not {}", self.providers);
        let (bucket_count, pass_ms) =
            (self.scale_count(REPAIR_BUCKET_COUNT, 1), self.scale_count(REPAIR_PASS_MS, 4_000));
        let mut random = SmallRng::seed_from_u64(self.common.seed);
        let total_count = bucket_count + bucket_count.div_ceil(REPAIR_OTHER_BUCKET_DIVISOR);
        // The stride spreads the other buckets' writes over each pass.
        let build_arrival = |index| {
            build_append(&mut random, index * pass_ms * 1000 / total_count, index * REPAIR_STRIDE % total_count)
        };
        let arrivals = (0..MAX_REPAIR_PASS_COUNT * total_count).map(build_arrival).collect();
        let faults = [Action::Kill, Action::WipeDisk].map(|action| Fault::new(pass_ms, action, NodeName::Provider(0)));
        let mut plan = self.assemble_plan(Default::default(), total_count, arrivals, faults.into());
        plan.placement = self.place_on_first_provider(bucket_count, &mut random);
        plan.placement
            .extend((bucket_count..total_count).map(|number| (number, self.draw_other_providers(&mut random))));
        let (entry_count, blob_size) = (self.bucket_entries, self.migration.blob_size.clone());
        plan.migrations.preload = Some(Preload { bucket_count: bucket_count as u32, entry_count, blob_size });
        plan.migrations.destruction_us = Some(pass_ms * 1000);
        plan.common.repair_delay.get_or_insert(REPAIR_DELAY);
        Ok(plan)
    }

    /// Returns three random providers other than provider 0.
    fn draw_other_providers(&self, random: &mut SmallRng) -> [u16; 3] {
        let indexes = rand::seq::index::sample(random, usize::from(self.providers) - 1, 3);
        [0, 1, 2].map(|position| indexes.index(position) as u16 + 1)
    }

    /// Places each bucket on provider 0 and two random others.
    fn place_on_first_provider(&self, bucket_count: u64, random: &mut SmallRng) -> Placement {
        let place_bucket = |number| {
            let others = rand::seq::index::sample(random, usize::from(self.providers) - 1, 2);
            (number, [0, others.index(0) as u16 + 1, others.index(1) as u16 + 1])
        };
        (0..bucket_count).map(place_bucket).collect()
    }

    fn assemble_plan(
        &self,
        window: bucketlog_proof::WindowConfig,
        bucket_count: u64,
        arrivals: Vec<Arrival>,
        faults: Vec<Fault>,
    ) -> Plan {
        Plan {
            network: Network::New { provider_count: self.providers.into(), window },
            bucket_numbers: (0..bucket_count).collect(),
            placement: Placement::new(),
            workload: Workload::Trace { arrivals: arrivals.into(), max_live_blob_count: None },
            migrations: MigrationPlan::default(),
            abandoned_writes: None,
            faults,
            warm_up_us: 0,
            start_unix_ms: None,
            common: self.common.clone(),
        }
    }
}

fn build_append(random: &mut SmallRng, time_us: u64, bucket_index: u64) -> Arrival {
    let (device, blob_length) = (random.random_range(0..2), sample_blob_length(random, &BLOB_SIZE));
    Arrival {
        time_us,
        kind: OperationKind::Append,
        bucket_index: bucket_index as u32,
        device,
        blob_length,
        destination: None,
    }
}
