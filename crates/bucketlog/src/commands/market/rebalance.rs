//! `account rebalance`.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context as _, Result, ensure};
use bucketlog_client::{
    Client, Error, Move, MoveOptions, MoveOutcome, RebalanceOptions, RebalancePlan, Source, UnavailableCause,
};
use bucketlog_proof::encoding::hash_tagged;
use bucketlog_proof::{Credits, ProviderId, SigningKey, decode, encode};
use serde_json::{Value, json};

use super::arguments::RebalanceArguments;
use super::failures::Failures;
use super::plan_file::PlanFile;
use crate::context::Context;
use crate::output::{format_count, format_table, print_diagnostic};
use crate::progress::{create_count_bar, create_counter};

/// The most plans that one command executes.
const MAX_PASS_COUNT: usize = 3;
const INCOMPLETE_MESSAGE: &str = "the rebalancing is not complete; repeat the command to resume it";

pub async fn rebalance_buckets(context: &Context, key: &SigningKey, arguments: RebalanceArguments) -> Result<()> {
    let client = context.create_transient_client()?;
    let options = build_options(&arguments);
    let (mut plan, file) = load_or_create_plan(context, &client, key, &options, arguments.dry_run).await?;
    let mut failures = Failures::default();
    if arguments.dry_run {
        plan.stuck_buckets.iter().for_each(|(bucket, reason)| failures.add_failure(*bucket, reason));
        let (mut json, text) = describe_moves(&plan.moves, "This would move");
        let to_json = |item: &Move| json!({ "bucket": item.bucket, "source": item.source, "target": item.target });
        (json["moves"], json["failed"]) = (plan.moves.iter().map(to_json).collect(), json!(failures));
        context.print_result(json, &text)?;
        return failures.check_empty("move");
    }
    let (mut moved, mut pending, mut unmoved) = (Vec::new(), Vec::new(), HashSet::new());
    let move_options = MoveOptions { concurrency: arguments.concurrency.into(), timeout: arguments.move_timeout };
    for pass_index in 1..=MAX_PASS_COUNT {
        let bar = create_count_bar("moving", plan.moves.len());
        let add_outcome = |item: &Move, outcome| {
            unmoved.extend(matches!(outcome, MoveOutcome::Pending | MoveOutcome::Failed(_)).then_some(item.bucket));
            match outcome {
                MoveOutcome::Moved => moved.push(*item),
                MoveOutcome::Superseded => {}
                MoveOutcome::Pending => pending.push(item.bucket),
                MoveOutcome::Failed(error) => failures.add_failure(item.bucket, error),
            }
            bar.inc(1);
        };
        let result = client.execute_moves(key, &plan.moves, move_options, add_outcome).await;
        drop(bar);
        result.context(INCOMPLETE_MESSAGE)?;
        let remaining_count =
            arguments.limit.map_or(usize::MAX, |limit| limit.saturating_sub(moved.len() + unmoved.len()));
        if remaining_count == 0 {
            break;
        }
        // Sign-ups and repairs since the plan was made may have left buckets on the providers that they must leave.
        let max_move_count = Some(remaining_count.saturating_add(unmoved.len()));
        let options = RebalanceOptions { goal: None, max_move_count, ..options.clone() };
        plan = client.plan_rebalance(key.account_key(), &options, || ()).await.context(INCOMPLETE_MESSAGE)?;
        plan.moves.retain(|item| !unmoved.contains(&item.bucket));
        plan.moves.truncate(remaining_count);
        if plan.moves.is_empty() {
            break;
        } else if pass_index == MAX_PASS_COUNT {
            plan.moves.iter().for_each(|item| {
                failures.add_failure(item.bucket, "it was moved or created meanwhile; repeat the command")
            });
        } else {
            file.write_plan(&encode(&RebalancePlan { moves: [&moved[..], &plan.moves].concat(), ..plan.clone() }))?;
        }
    }
    let stuck_buckets = plan.stuck_buckets.iter().filter(|(bucket, _)| !unmoved.contains(bucket));
    stuck_buckets.for_each(|(bucket, reason)| failures.add_failure(*bucket, reason));
    file.remove_plan()?;
    let (mut json, text) = describe_moves(&moved, "Moved");
    (json["pending"], json["failed"]) = (json!(pending), json!(failures));
    context.print_result(json, &text)?;
    failures.check_empty("move")?;
    let reason = format!("the providers are still copying {}", format_count(pending.len(), "bucket"));
    ensure!(pending.is_empty(), Error::from(UnavailableCause::Application(Source::new(reason))));
    Ok(())
}

fn build_options(arguments: &RebalanceArguments) -> RebalanceOptions {
    RebalanceOptions {
        goal: arguments.by.to_goal(),
        excluded_providers: arguments.exclude.clone(),
        max_monthly_cost: arguments.max_monthly_cost,
        max_move_count: arguments.limit,
    }
}

/// Resumes the stored plan if the options, the prices and the avoided providers are the same. A new plan would
/// count `--limit` from the start.
async fn load_or_create_plan(
    context: &Context,
    client: &Client,
    key: &SigningKey,
    options: &RebalanceOptions,
    is_dry_run: bool,
) -> Result<(RebalancePlan, PlanFile)> {
    let listings = client.list_listings().await?;
    let terms: BTreeMap<_, _> =
        listings.iter().map(|item| (item.id(), (&item.offer, item.faults.is_avoided()))).collect();
    for provider in &options.excluded_providers {
        ensure!(terms.contains_key(provider), "{provider} is not a provider; `bucketlog providers` lists them");
    }
    let digest = hash_tagged("bucketlog/rebalance-plan/1", &(key.account_key(), options, terms));
    let file = PlanFile::new(context, client, "rebalance-plan", digest)?;
    if let Some(plan) = file.read_plan().and_then(|bytes| decode::<RebalancePlan>(&bytes).ok()) {
        print_diagnostic(&format!("Resuming an interrupted plan of {}.", format_count(plan.moves.len(), "move")));
        return Ok((plan, file));
    }
    let counter = create_counter("examining buckets");
    let plan = client.plan_rebalance(key.account_key(), options, || counter.inc(1)).await?;
    if !is_dry_run {
        file.write_plan(&encode(&plan))?;
    }
    Ok((plan, file))
}

/// Returns the totals of `moves`, and what each provider gains and loses.
fn describe_moves(moves: &[Move], verb: &str) -> (Value, String) {
    let mut counts = BTreeMap::<ProviderId, [u64; 2]>::new();
    for (old, new) in moves.iter().flat_map(|item| item.source.0.into_iter().zip(item.target.0)) {
        if old != new {
            counts.entry(old).or_default()[0] += 1;
            counts.entry(new).or_default()[1] += 1;
        }
    }
    let old_cost: Credits = moves.iter().map(|item| item.source_monthly_cost).sum();
    let new_cost: Credits = moves.iter().map(|item| item.target_monthly_cost).sum();
    let json = json!({ "move_count": moves.len(), "old_monthly_cost": old_cost, "new_monthly_cost": new_cost });
    if moves.is_empty() {
        return (json, format!("{verb} no bucket."));
    }
    let rows = counts.iter().map(|(id, [lost, gained])| [id.to_string(), lost.to_string(), gained.to_string()]);
    let (table, count) = (format_table(["PROVIDER", "LOSES", "GAINS"], rows), format_count(moves.len(), "bucket"));
    (json, format!("{table}\n{verb} {count}, from {} to {} credits a month.", old_cost.round(), new_cost.round()))
}
