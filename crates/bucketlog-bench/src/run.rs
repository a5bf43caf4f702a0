//! Executes a plan: cluster, buckets, load and faults, checks, report.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bucketlog::cluster::Role;
use bucketlog_client::{Client, ClientConfig, MemoryStore};
use bucketlog_proof::{Genesis, ProviderRecord, WindowConfig};
use futures::FutureExt;
use futures::future::OptionFuture;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;
use tokio::time::sleep_until;

use crate::audits::{AuditReport, AuditSample, run_audits};
use crate::checker::ViolationKind;
use crate::checker::statements::SignedStatement;
use crate::cluster::{TestCluster, get_fault_directory};
use crate::devices::Devices;
use crate::devices::link::break_connections;
use crate::devices::report::DeviceReport;
use crate::devices::subscribers::Subscribers;
use crate::evidence::{EvidenceCollector, FaultHistory};
use crate::faults::external::wait_for_external_faults;
use crate::faults::injector::{InjectionResult, Injector};
use crate::findings::write_findings;
use crate::history::{Operation, write_history};
use crate::load::buckets::BucketTable;
use crate::load::generator::Generator;
use crate::load::workload::Workload;
use crate::migration::manager::{Manager, ManagerReport};
use crate::migration::{MigrationReport, MigrationTimes, watch_repair};
use crate::monitor::{Measurement, Monitor};
use crate::node::tap::read_statements;
use crate::options::{CommonOptions, MAX_IN_FLIGHT_COUNT};
use crate::plan::{Network, Plan};
use crate::progress::report_progress;
use crate::raw::interference::Interference;
use crate::report::{Latencies, Rates, Report, RunDetails, build_timeline};
use crate::resources::Sampler;
use crate::retry::retry_for;
use crate::verification::Verification;

const DEFAULT_READ_BACK_LIMIT: usize = 20_000;
const MAX_IN_FLIGHT_BYTES: usize = 2 << 30;
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(30);
/// The time that the generator's threads have to start.
const START_DELAY_MS: u64 = 100;

pub struct RunOutput {
    pub report: Report,
    pub operations: Arc<Vec<Operation>>,
}

/// Runs `plan`, and stops and removes its cluster however the run ends. The nodes may use `available_cpus`.
pub async fn execute_plan(plan: Plan, available_cpus: &[usize]) -> Result<RunOutput> {
    let [mut interrupt, mut terminate, mut hangup] =
        [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?, signal(SignalKind::hangup())?];
    let create_file = |path| File::create(path).with_context(|| format!("cannot create {path:?}"));
    let history_file = plan.common.history.as_ref().map(create_file).transpose()?;
    let findings_file = plan.common.findings.as_ref().map(create_file).transpose()?;
    let (cluster, genesis) = match &plan.network {
        Network::Existing { genesis, .. } => (None, Genesis::clone(genesis)),
        Network::New { provider_count, window } => {
            let cluster = TestCluster::create(*provider_count, *window, &plan.faults, &plan.common, available_cpus)?;
            let genesis = cluster.cluster.genesis().clone();
            (Some(cluster), genesis)
        }
    };
    let wait_for_signal = async {
        tokio::select! { _ = interrupt.recv() => "SIGINT", _ = terminate.recv() => "SIGTERM", _ = hangup.recv() => "SIGHUP" }
    };
    let result = tokio::select! {
        result = run_phases(plan, cluster.as_ref(), genesis, history_file, findings_file) => result,
        name = wait_for_signal => Err(anyhow::anyhow!("interrupted by {name}")),
    };
    if let Some(cluster) = cluster {
        cluster.destroy().await?;
    }
    result
}

async fn run_phases(
    plan: Plan,
    cluster: Option<&TestCluster>,
    genesis: Genesis,
    history_file: Option<File>,
    findings_file: Option<File>,
) -> Result<RunOutput> {
    if let Some(TestCluster { cluster, .. }) = cluster {
        report_progress!("starting {} nodes", cluster.nodes().len());
        cluster.start_all().await?;
    }
    let client = create_client(genesis, &plan.common)?;
    let providers = retry_for(REGISTRATION_TIMEOUT, || list_providers(&client, cluster)).await?;
    report_progress!("creating {} buckets on {} providers", plan.bucket_numbers.len(), providers.len());
    let collector = EvidenceCollector::create(&plan, &client, &providers).await?;
    let first_provider = providers.first().map(|record| record.provider);
    let creation_start = Instant::now();
    let buckets = BucketTable::create(
        client.clone(),
        plan.get_manager_key(),
        providers,
        &plan.bucket_numbers,
        &plan.placement,
        // Otherwise the busiest buckets of all generators would have the same primaries.
        plan.common.seed ^ (plan.bucket_numbers.first().copied().unwrap_or(0) << 8),
    )
    .await?;
    let bucket_creation_seconds = creation_start.elapsed().as_secs_f64();
    let other_clients = (1..plan.common.clients).map(|_| create_client(client.genesis().clone(), &plan.common));
    buckets.set_other_clients(other_clients.collect::<Result<_>>()?);
    if plan.migrations.manager.is_some() || plan.get_manager_key().is_some() {
        report_progress!("delegating the buckets, which took {bucket_creation_seconds:.0} s to create");
        buckets.delegate_buckets().await?;
    }
    let mut operations = match &plan.migrations.preload {
        Some(preload) => preload.fill_buckets(&buckets).await?,
        None => Vec::new(),
    };
    let device_plan = plan.get_device_plan();
    // Among real devices, the new ones lack keys.
    let keyless_fraction = plan.common.keyless_fraction.unwrap_or(if device_plan.is_some() { 0.0 } else { 0.1 });
    if device_plan.is_none() && keyless_fraction < 1.0 {
        match cluster {
            Some(TestCluster { cluster, .. }) => buckets.derive_writer_keys(cluster, keyless_fraction)?,
            None => buckets.fetch_writer_keys(keyless_fraction).await?,
        }
    }
    let devices = Devices::new(
        buckets.clone(),
        device_plan.and_then(|plan| plan.link),
        plan.common.timeout,
        collector.log().clone(),
    );
    operations.extend(devices.prepare_stores(device_plan.map_or(&[], |plan| &plan.returning), keyless_fraction).await?);
    let (subscriber_count, bucket_count) =
        (device_plan.map_or(0, |plan| plan.subscriber_count), plan.bucket_numbers.len());
    let subscribers = Subscribers::connect(&devices, subscriber_count, bucket_count as u32, plan.common.seed).await?;
    let interference = device_plan.map(|plan| Interference::start(&plan.interference, &client, buckets.providers()));
    let interference = OptionFuture::from(interference).await.transpose()?.flatten();

    let start_unix_ms = match &plan.network {
        Network::Existing { start_file: Some(path), .. } => Some(wait_for_start_time(path).await?),
        _ => plan.start_unix_ms,
    };
    let start = choose_start(start_unix_ms, &client.genesis().window)?;
    let generator =
        Generator::new(buckets.clone(), devices.clone(), plan.workload.clone(), plan.migrations.clone(), start);
    let repair = first_provider.zip(plan.migrations.destruction_us).map(|(provider, destruction_us)| {
        tokio::spawn(watch_repair(client.clone(), generator.clone(), provider, destruction_us))
    });
    let get_initial_bytes = async {
        sleep_until(start.into()).await;
        Ok(subscribers.get_traffic_bytes())
    };
    let ((measurement, mut injection, manager, audit_samples), initial_bytes) =
        tokio::try_join!(run_load(&plan, cluster, &buckets, &generator, &collector), get_initial_bytes)?;
    let subscriber_bytes = subscribers.get_traffic_bytes() - initial_bytes;
    let interference = interference.map(Interference::into_report);
    let repair = OptionFuture::from(repair).await.transpose()?.transpose()?;
    let statistics = if device_plan.is_some() { devices.get_statistics() } else { client.get_statistics() };
    generator.recorder.take_operations(&mut operations);
    operations.extend(subscribers.collect_deliveries(&operations, start, 2 * plan.common.timeout).await);
    // The sort is stable, so a subscriber's deliveries stay in their order.
    operations.sort_by_cached_key(|operation| (operation.bucket_index, operation.start_us));
    let operations = Arc::new(operations);
    if let Some(file) = history_file {
        write_history(file, &operations, &plan.bucket_numbers).context("cannot write the history")?;
    }

    if let Some(path) = plan.get_external_faults_file() {
        injection = wait_for_external_faults(path, client.genesis(), buckets.providers()).await;
    }

    report_progress!("checking {} operations", operations.len());
    let default_limit = if plan.has_faults() { usize::MAX } else { DEFAULT_READ_BACK_LIMIT };
    let start_unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.saturating_sub(start.elapsed()).as_millis() as u64;
    let verification = Verification {
        buckets: buckets.clone(),
        bucket_numbers: plan.bucket_numbers.as_slice().into(),
        operations: operations.clone(),
        statements: load_statements(cluster)?,
        equivocators: injection.equivocators,
        outages: injection.outages.clone(),
        start_unix_ms,
        is_overloaded: plan.common.overload,
        read_back_limit: plan.common.read_back_limit.unwrap_or(default_limit),
        thread_count: plan.common.get_thread_count(),
        catch_up_timeout: 2 * plan.common.timeout,
    };
    let mut checks = verification.check_buckets().await?;
    checks.violations.merge(injection.violations, "");
    let faults = FaultHistory { faults: &injection.faults, outages: &injection.outages, start_unix_ms };
    let audits = (plan.common.audit_rate > 0).then(|| AuditReport::create(audit_samples, &buckets, &faults));
    let audits = OptionFuture::from(audits).await.transpose()?;
    let evidence = collector.judge_evidence(&buckets, &operations, faults, &mut checks).await?;
    if let Some(file) = findings_file {
        write_findings(file, buckets.providers(), &checks, &evidence).context("cannot write the findings")?;
    }

    let measured = || operations.iter().filter(|operation| operation.is_measured(plan.warm_up_us));
    let migration_times = MigrationTimes::from_operations(&operations);
    let is_affected = |operation: &&Operation| {
        migration_times.is_affected(operation)
            || injection.outages.is_affected(buckets.get_provider_indexes(operation.bucket_index), operation.end_us)
    };
    // A trace may end with a burst, so its rates include the completion of its last operations.
    let end_us = match plan.workload {
        Workload::Trace { .. } => operations.iter().map(|operation| operation.end_us).max().unwrap_or(0),
        _ => generator.get_end_us(),
    };
    let (first, last) = (measurement.find_sample(plan.warm_up_us.min(end_us)), measurement.find_sample(end_us));
    let report = Report {
        latencies: Latencies::from_operations(measured()),
        affected: Latencies::from_operations(measured().filter(is_affected)),
        unaffected: Latencies::from_operations(measured().filter(|operation| !is_affected(operation))),
        rates: Rates::from_samples(&operations, first, last, cluster.is_some()),
        violation_count: checks.violations.get_total_count(),
        evidence,
        checks,
        details: RunDetails {
            bucket_count,
            bucket_creation_seconds,
            start_unix_ms,
            retry_count: statistics.retry_count,
            invalid_reply_count: statistics.invalid_reply_count,
            uncached_verification_count: statistics.uncached_verification_count,
            discarded_bytes: injection.discarded_bytes,
            max_restart_ms: injection.max_restart_ms.load(std::sync::atomic::Ordering::Relaxed),
            is_disk_limit_reached: measurement.is_disk_limit_reached,
        },
        devices: device_plan.map(|_| DeviceReport::new(&devices, &operations, plan.warm_up_us, subscriber_bytes)),
        interference,
        handoff: None,
        migration: MigrationReport::from_operations(&operations, &measurement.samples, plan.warm_up_us),
        detection: injection.detection,
        repair: repair.map(|report| report.add_operations(&operations)),
        manager: manager.map(|report| report.add_latencies(&operations)),
        audits,
        timeline: build_timeline(&operations, &measurement.samples),
    };
    Ok(RunOutput { report, operations })
}

/// Runs the workload and the fault schedule. Faults that the schedule leaves active end after the last operation.
async fn run_load(
    plan: &Plan,
    cluster: Option<&TestCluster>,
    buckets: &BucketTable,
    generator: &Arc<Generator>,
    collector: &EvidenceCollector,
) -> Result<(Measurement, InjectionResult, Option<ManagerReport>, Vec<AuditSample>)> {
    let client = buckets.client();
    let monitor = Monitor {
        sampler: Sampler::new(cluster.map(|cluster| cluster.cluster.clone()), client.clone()),
        generator: generator.clone(),
        warm_up_us: plan.warm_up_us,
        max_disk_bytes: get_disk_limit(cluster, &plan.common)?,
    };
    let (finish, finished) = oneshot::channel();
    let measurement = tokio::spawn(monitor.collect_samples(finished));
    let (thread_count, own_generator) = (plan.common.get_thread_count(), generator.clone());
    let load = tokio::spawn(async move {
        let result = own_generator.run_workload(thread_count).await;
        finish.send(()).ok();
        result
    });
    let mut injector =
        cluster.map(|cluster| Injector::new(cluster, client.clone(), generator.recorder.start, plan.common.seed));
    let inject_faults = async {
        let Some(injector) = &mut injector else { return Ok(()) };
        injector.run_schedule(&plan.faults).await
    };
    let force_reconnection = async {
        let Some(time) = plan.get_device_plan().and_then(|plan| plan.reconnect_time) else { return Ok(()) };
        sleep_until((generator.recorder.start + time).into()).await;
        report_progress!("broke {} connections", break_connections()?);
        Ok(())
    };
    let manager = Manager { buckets, generator };
    let manage_buckets =
        OptionFuture::from(plan.migrations.manager.map(|plan| manager.run_plan(plan, cluster))).map(Ok);
    let (managed, audit_samples, ..) = tokio::try_join!(
        manage_buckets,
        run_audits(buckets, generator, plan.warm_up_us, plan.common.audit_rate, plan.common.seed).map(Ok),
        inject_faults,
        force_reconnection,
        collector.run_abandoned_writes(generator.recorder.start)
    )?;
    load.await??;
    let measurement = measurement.await?;
    if let Some(injector) = &mut injector {
        injector.end_faults().await.context("a node does not recover after all faults have ended")?;
    }
    let mut injection = injector.map(|injector| injector.result).unwrap_or_default();
    if let Some(Err(error)) = &managed {
        injection.violations.add(ViolationKind::FailedManagement, format!("{error:#}"));
    }
    Ok((measurement, injection, managed.and_then(Result::ok), audit_samples))
}

pub fn create_client(genesis: Genesis, options: &CommonOptions) -> Result<Client> {
    let config = ClientConfig {
        append_timeout: options.timeout,
        read_timeout: options.timeout,
        migration_timeout: options.timeout,
        max_pending_appends: MAX_IN_FLIGHT_COUNT as usize,
        max_pending_bytes: MAX_IN_FLIGHT_BYTES,
        uncached_verification_fraction: options.uncached_fraction,
        ..ClientConfig::default()
    };
    Ok(Client::new(genesis, config, Arc::new(MemoryStore::default()))?)
}

/// Returns the providers in the order of their indexes: that of the node names, or else that of the ledger's list.
pub async fn list_providers(client: &Client, cluster: Option<&TestCluster>) -> Result<Vec<ProviderRecord>> {
    let mut records = client.ledger().list_providers().await?;
    let Some(TestCluster { cluster, .. }) = cluster else {
        records.retain(|record| record.status.accepts_buckets());
        return Ok(records);
    };
    let find_record = |node: &bucketlog::cluster::Node| match records.iter().find(|record| record.provider == node.id) {
        Some(record) => Ok(record.clone()),
        None => bail!("{} has not registered on the ledger", node.name),
    };
    cluster.get_nodes(Role::Provider).map(find_record).collect()
}

/// Returns the Unix time in `path`, in milliseconds, once that file exists and is not empty.
async fn wait_for_start_time(path: &Path) -> Result<u64> {
    report_progress!("prepared; waiting for the start time in {path:?}");
    while !path.metadata().is_ok_and(|metadata| metadata.len() > 0) {
        tokio::time::sleep(Duration::from_millis(START_DELAY_MS)).await;
    }
    let seconds = std::fs::read_to_string(path)?.trim().parse::<u32>();
    Ok(1000 * u64::from(seconds.with_context(|| format!("expected a Unix time in seconds in {path:?}"))?))
}

/// Returns time 0 of the load, which is a window boundary if windows are aligned.
fn choose_start(requested_unix_ms: Option<u64>, window: &WindowConfig) -> Result<Instant> {
    let (now, unix_time) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?);
    let earliest_ms = unix_time.as_millis() as u64 + START_DELAY_MS;
    let alignment_ms = if window.is_aligned { window.length_ms.get() } else { 1 };
    let start_ms = requested_unix_ms.unwrap_or(earliest_ms.next_multiple_of(alignment_ms));
    ensure!(start_ms >= earliest_ms, "--start-at passed {} ms before the buckets were ready", earliest_ms - start_ms);
    let delay = Duration::from_millis(start_ms) - unix_time;
    report_progress!("starting the load in {:.1} s", delay.as_secs_f64());
    Ok(now + delay)
}

fn get_disk_limit(cluster: Option<&TestCluster>, options: &CommonOptions) -> Result<u64> {
    let Some(TestCluster { cluster, .. }) = cluster else { return Ok(u64::MAX) };
    let statistics = nix::sys::statvfs::statvfs(cluster.directory())?;
    Ok(options.max_disk.map_or(statistics.blocks_available() * statistics.fragment_size() / 10 * 7, |size| size.0))
}

fn load_statements(cluster: Option<&TestCluster>) -> Result<Vec<SignedStatement>> {
    let mut statements = Vec::new();
    for node in cluster.iter().flat_map(|cluster| cluster.cluster.get_nodes(Role::Provider)) {
        read_statements(&get_fault_directory(node).get_statement_directory(), &mut statements)?;
    }
    statements.sort_unstable();
    statements.dedup();
    Ok(statements)
}
