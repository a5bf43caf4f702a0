//! `migrate` and `continuity`.

use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use bucketlog_client::{Bucket, Goal, Migrated};
use bucketlog_proof::{BucketRecord, Primaries};
use serde_json::{Value, json};

use super::files::shares::{describe_own_share, list_own_shares};
use super::market::{describe_plan, describe_term, plan_to_json};
use super::switch::open_ledger_session;
use crate::arguments::MigrateOptions;
use crate::context::{Context, Session};
use crate::output::{print_diagnostic, write_stdout};
use crate::progress::{create_byte_bar, set_copy_progress};

/// Moves the vault, and then the user's own shared folders to the same providers.
pub async fn migrate_bucket(context: &Context, options: MigrateOptions) -> Result<()> {
    let session = open_ledger_session(context).await?;
    let (mut primaries, mut is_vault_unchanged) = (options.to, false);
    if primaries.is_none() && !options.cancel {
        let goal = if options.cheapest { Goal::Cheapest } else { Goal::Fastest };
        let plan = context.create_transient_client()?.plan_migration(session.bucket.id(), goal).await?;
        if options.dry_run {
            return context.print_result(json!({ "plan": plan_to_json(&plan) }), &describe_plan(&plan));
        }
        print_diagnostic(&describe_plan(&plan));
        (primaries, is_vault_unchanged) = (Some(plan.proposed.primaries), plan.proposed == plan.current);
    }
    let move_bucket = async |bucket: &Bucket, proof_path| match primaries {
        None => cancel_migration(bucket).await,
        Some(primaries) if options.no_wait => {
            let epoch = bucket.request_migration(primaries).await?;
            let text = format!(
                "Requested epoch {epoch}. The providers continue by themselves; repeat without --no-wait to wait."
            );
            Ok((json!({ "epoch": epoch, "providers": primaries }), text))
        }
        Some(primaries) => wait_for_migration(context, &session, bucket, primaries, proof_path).await,
    };
    let (mut json, mut text) = match is_vault_unchanged {
        true => describe_unchanged_record(&session.bucket.refresh_record().await?),
        false => move_bucket(&session.bucket, options.proof.as_deref()).await?,
    };
    let (mut shares, mut first_error) = (Vec::new(), None);
    for share in list_own_shares(&session, false).await? {
        let (mut value, name) = describe_own_share(&share);
        match move_bucket(&share.bucket, None).await {
            Ok((result, result_text)) => {
                (value["migration"], text) = (result, format!("{text}\nThe {name}: {result_text}"))
            }
            Err(error) => {
                _ = first_error.get_or_insert(error.context(format!("the {name} has not moved; repeat the command")))
            }
        }
        shares.push(value);
    }
    if !shares.is_empty() {
        json["shares"] = shares.into();
    }
    context.print_result(json, &text)?;
    first_error.map_or(Ok(()), Err)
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
    bucket: &Bucket,
    primaries: Primaries,
    proof_path: Option<&Path>,
) -> Result<(Value, String)> {
    let bar = create_byte_bar("copying", None);
    let result = bucket.migrate(primaries, |progress| set_copy_progress(&bar, progress)).await;
    drop(bar);
    let Migrated { record, continuity } = result?;
    let Some(continuity) = continuity else { return Ok(describe_unchanged_record(&record)) };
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
    Ok((json, format!("{summary}\nContinuity proof, for `bucketlog verify`: {}", path.display())))
}

fn describe_unchanged_record(record: &BucketRecord) -> (Value, String) {
    let json = json!({ "bucket": record.bucket, "epoch": record.epoch, "providers": record.primaries, "proof": null });
    (json, "The bucket already has these providers.".to_owned())
}

async fn cancel_migration(bucket: &Bucket) -> Result<(Value, String)> {
    let epoch = bucket.cancel_migration().await?;
    let text =
        epoch.map_or("No migration is open.".to_owned(), |epoch| format!("Cancelled the migration to epoch {epoch}."));
    Ok((json!({ "cancelled_epoch": epoch }), text))
}
