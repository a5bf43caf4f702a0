//! `migrate` and `continuity`.

use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use bucketlog_client::{Goal, Migrated};
use bucketlog_proof::{BucketRecord, Primaries};
use serde_json::json;

use super::market::{describe_plan, describe_term, plan_to_json};
use super::switch::open_ledger_session;
use crate::arguments::MigrateOptions;
use crate::context::{Context, Session};
use crate::output::{print_diagnostic, write_stdout};
use crate::progress::{create_byte_bar, set_copy_progress};

pub async fn migrate_bucket(context: &Context, options: MigrateOptions) -> Result<()> {
    let session = open_ledger_session(context).await?;
    let primaries = match options.to {
        Some(primaries) => primaries,
        None if options.cancel => return cancel_migration(context, &session).await,
        None => {
            let goal = if options.cheapest { Goal::Cheapest } else { Goal::Fastest };
            let plan = context.create_transient_client()?.plan_migration(session.bucket.id(), goal).await?;
            if options.dry_run {
                return context.print_result(json!({ "plan": plan_to_json(&plan) }), &describe_plan(&plan));
            }
            print_diagnostic(&describe_plan(&plan));
            if plan.proposed == plan.current {
                return print_unchanged_record(context, &session.bucket.refresh_record().await?);
            }
            plan.proposed.primaries
        }
    };
    if options.no_wait {
        let epoch = session.bucket.request_migration(primaries).await?;
        let text =
            format!("Requested epoch {epoch}. The providers continue by themselves; repeat without --no-wait to wait.");
        return context.print_result(json!({ "epoch": epoch, "providers": primaries }), &text);
    }
    wait_for_migration(context, &session, primaries, options.proof.as_deref()).await
}

/// Writes the continuity proof of `epoch`, by default the active one, to stdout.
pub async fn prove_continuity(context: &Context, epoch: Option<u32>) -> Result<()> {
    let bucket = open_ledger_session(context).await?.bucket;
    let active_epoch = bucket.refresh_record().await?.epoch;
    ensure!(active_epoch > 0, "bucket {} has never migrated", bucket.id());
    write_stdout(bucket.prove_continuity(epoch.unwrap_or(active_epoch)).await?.to_json().as_bytes())
}

async fn wait_for_migration(
    context: &Context,
    session: &Session,
    primaries: Primaries,
    proof_path: Option<&Path>,
) -> Result<()> {
    let (bucket, bar) = (&session.bucket, create_byte_bar("copying", None));
    let result = bucket.migrate(primaries, |progress| set_copy_progress(&bar, progress)).await;
    drop(bar);
    let Migrated { record, continuity } = result?;
    let Some(continuity) = continuity else { return print_unchanged_record(context, &record) };
    let summary = continuity.verify(&context.load_genesis()?)?;
    let default_name = format!("continuity-{:.16}-{}.json", record.bucket, record.epoch);
    let default_path = session.profile.create_state_directory(&session.network)?.with_file_name(default_name);
    let path = proof_path.unwrap_or(&default_path);
    std::fs::write(path, continuity.to_json()).with_context(|| {
        format!(
            "the bucket has moved, but {} cannot be written; `bucketlog continuity` prints the proof",
            path.display()
        )
    })?;
    let mut json = serde_json::to_value(&summary)?;
    json["proof"] = path.display().to_string().into();
    // The new prices change how long the escrow lasts. The migration is complete even if this read fails.
    if let Ok(agreement) = context.create_transient_client()?.get_agreement(record.bucket).await {
        let (cost, term) = (agreement.get_monthly_cost().round(), describe_term(&agreement));
        print_diagnostic(&format!("The bucket now costs {cost} credits per month, and is {term}."));
    }
    context.print_result(json, &format!("{summary}\nContinuity proof, for `bucketlog verify`: {}", path.display()))
}

fn print_unchanged_record(context: &Context, record: &BucketRecord) -> Result<()> {
    let json = json!({ "bucket": record.bucket, "epoch": record.epoch, "providers": record.primaries, "proof": null });
    context.print_result(json, "The bucket already has these providers.")
}

async fn cancel_migration(context: &Context, session: &Session) -> Result<()> {
    let epoch = session.bucket.cancel_migration().await?;
    let text =
        epoch.map_or("No migration is open.".to_owned(), |epoch| format!("Cancelled the migration to epoch {epoch}."));
    context.print_result(json!({ "cancelled_epoch": epoch }), &text)
}
