//! Load generator, fault injector and history checker for Bucketlog. It runs on Linux.
//!
#![cfg_attr(doc, doc = include_str!("../README.md"))]

mod audits;
mod autosave;
mod checker;
mod cluster;
mod devices;
mod evidence;
mod faults;
mod findings;
mod history;
mod links;
mod load;
mod migration;
mod monitor;
mod node;
mod options;
mod plan;
mod progress;
mod raw;
mod reads;
mod report;
mod resources;
mod retry;
mod run;
mod scenario;
mod table;
mod verification;

use std::io::Write;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use crate::autosave::{AutosaveOptions, measure_autosave};
use crate::links::LinkOptions;
use crate::node::NodeCommand;
use crate::options::{CommonOptions, RunOptions};
use crate::plan::Plan;
use crate::progress::report_progress;
use crate::raw::transports::{TransportOptions, measure_transport};
use crate::reads::ReadOptions;
use crate::run::{RunOutput, execute_plan};
use crate::scenario::ScenarioOptions;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EXIT_USAGE: u8 = 2;
const EXIT_VIOLATION: u8 = 3;
const EXIT_UNAVAILABLE: u8 = 4;

/// Measures a cluster of real processes under load and faults, and checks every answer.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Print the report as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run generated load or a trace, with optional faults
    Run(Box<RunOptions>),
    /// Run a predefined failure at full size
    Scenario(Box<ScenarioOptions>),
    /// Measure reads, subscriptions, uploads and restores, and their effect on small writes
    Reads(Box<ReadOptions>),
    /// Measure a note's autosave, and a new device's first one after a long history
    Autosave(Box<AutosaveOptions>),
    /// Measure one device on slow links, against plain TLS
    Links(Box<LinkOptions>),
    /// Measure the providers' memory and CPU time per connection and per request
    Transport(Box<TransportOptions>),
    #[command(subcommand, hide = true)]
    Provider(NodeCommand),
    #[command(subcommand, hide = true)]
    Ledger(NodeCommand),
}

fn main() -> ExitCode {
    let Arguments { json, command } = Arguments::parse();
    let (plan, scenario) = match command {
        Command::Provider(command) => return get_exit_code(node::run_provider(command).map(|()| 0)),
        Command::Ledger(command) => return get_exit_code(node::run_ledger(command).map(|()| 0)),
        Command::Autosave(options) => {
            let measure = async |cpus: &[usize]| measure_autosave(&options, cpus).await;
            return run_measurement(&options.common, json, measure, |report| Ok(toml::to_string(report)?));
        }
        Command::Reads(options) => {
            let measure = async |cpus: &[usize]| reads::measure_reads(&options, cpus).await;
            return run_measurement(&options.common, json, measure, |reports| Ok(reads::format_reports(reports)));
        }
        Command::Transport(options) => {
            let measure = async |cpus: &[usize]| measure_transport(&options, cpus).await;
            return run_measurement(&options.common, json, measure, |report| Ok(toml::to_string(report)?));
        }
        Command::Links(options) => {
            let measure = async |cpus: &[usize]| links::measure_links(&options, cpus).await;
            return run_measurement(&options.common, json, measure, |reports| Ok(links::format_reports(reports)));
        }
        Command::Run(options) => (Plan::from_options(*options), None),
        Command::Scenario(options) => (options.build_plan(), Some(*options)),
    };
    match plan {
        Ok(plan) => get_exit_code(run_plan(plan).and_then(|output| print_report(output, scenario, json))),
        Err(error) => {
            report_progress!("error: {error:#}");
            EXIT_USAGE.into()
        }
    }
}

fn run_plan(plan: Plan) -> Result<RunOutput> {
    run_on_generator_cpus(&plan.common.clone(), async |available_cpus| execute_plan(plan, available_cpus).await)
}

/// Runs `measure`, and prints its report as JSON or with `format_report`.
fn run_measurement<T: serde::Serialize>(
    options: &CommonOptions,
    is_json: bool,
    measure: impl AsyncFnOnce(&[usize]) -> Result<T>,
    format_report: impl FnOnce(&T) -> Result<String>,
) -> ExitCode {
    get_exit_code(run_on_generator_cpus(options, measure).and_then(|report| {
        let text = if is_json { serde_json::to_string(&report)? + "\n" } else { format_report(&report)? };
        std::io::stdout().write_all(text.as_bytes()).context("cannot write the report").map(|()| 0)
    }))
}

/// Runs `work` in a new runtime, and passes it the CPUs that the process could use before.
fn run_on_generator_cpus<T>(options: &CommonOptions, work: impl AsyncFnOnce(&[usize]) -> Result<T>) -> Result<T> {
    bucketlog::node::raise_open_file_limit().context("cannot raise the open-file limit")?;
    let this_thread = Pid::from_raw(0);
    let available = sched_getaffinity(this_thread)?;
    let available_cpus: Vec<usize> = (0..CpuSet::count()).filter(|cpu| available.is_set(*cpu) == Ok(true)).collect();
    if let Some(cpus) = &options.generator_cpus {
        let mut cpu_set = CpuSet::new();
        cpus.0.iter().try_for_each(|cpu| cpu_set.set(*cpu))?;
        sched_setaffinity(this_thread, &cpu_set).context("cannot apply --generator-cpus")?;
    }
    let thread_count = options.get_thread_count();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
    let result = runtime.block_on(work(&available_cpus));
    // After an error or a signal, the generator's threads may still be running.
    runtime.shutdown_background();
    result
}

/// Returns the exit code.
fn print_report(mut output: RunOutput, scenario: Option<ScenarioOptions>, is_json: bool) -> Result<u8> {
    if let Some(scenario) = scenario {
        scenario.complete_report(&mut output);
    }
    let report = output.report;
    let text = if is_json { serde_json::to_string(&report)? + "\n" } else { report.to_string() };
    std::io::stdout().write_all(text.as_bytes()).context("cannot write the report")?;
    if report.violation_count > 0 {
        report_progress!(
            "error: {} violations, such as {:#?}",
            report.violation_count,
            report.checks.violations.list_examples()
        );
        return Ok(EXIT_VIOLATION);
    }
    Ok(0)
}

fn get_exit_code(result: Result<u8>) -> ExitCode {
    ExitCode::from(result.unwrap_or_else(|error| {
        report_progress!("error: {error:#}");
        if matches!(error.downcast_ref(), Some(bucketlog_rpc::LedgerError::Unavailable(_))) {
            return EXIT_UNAVAILABLE;
        }
        error.downcast_ref().map_or(1, bucketlog_client::Error::exit_code)
    }))
}
