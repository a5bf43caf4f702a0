//! `status`.

use anyhow::{Result, ensure};
use bucketlog_proof::file::format_time;
use bucketlog_proof::market::{Agreement, Listing};
use bucketlog_proof::{Checkpoint, Operation, Transaction};
use bucketlog_vault::files::FileError;
use bytesize::ByteSize;
use serde_json::json;

use super::delegation::describe_delegation;
use super::providers::describe_status;
use crate::commands::audit::{AuditSummary, load_last_audit};
use crate::commands::switch::open_ledger_session;
use crate::context::Context;
use crate::output::{format_table, print_diagnostic};

/// The ledger's part is shown even if the primaries do not answer, because that is when it is most needed.
pub async fn print_status(context: &Context, is_published: bool) -> Result<()> {
    let (session, client) = (open_ledger_session(context).await?, context.create_transient_client()?);
    let bucket = session.bucket.id();
    let (record, status, listings) =
        futures::try_join!(session.bucket.refresh_record(), client.get_bucket_status(bucket), client.list_listings())?;
    let (agreement, delegation) = (status.summary.agreement, status.delegation.as_deref());
    check_not_deleted(&agreement)?;
    let head = session.bucket.head().await;
    let keys = &session.keys;
    // Checkpoints are public, so no primary refuses a revoked device here.
    if keys.is_device()
        && let Ok(Some(set)) = client.get_device_set(keys.owner_key()).await
        && set.revoked_devices.iter().any(|device| device.key == keys.device_key())
    {
        print_diagnostic(&format!("warning: {}", FileError::DeviceRevoked));
    }

    let last_audit = load_last_audit(&session.profile, &session.network, &bucket)?;
    let (mut providers, mut rows) = (Vec::new(), Vec::new());
    for (provider, prices) in record.primaries.0.iter().zip(agreement.prices) {
        let Some(listing @ Listing { record, offer, .. }) = listings.iter().find(|item| item.id() == *provider) else {
            continue;
        };
        let (cost, region) = (prices.get_monthly_cost(&agreement.plan), offer.as_ref().map(|offer| &offer.region));
        providers.push(json!({ "id": provider, "address": record.address, "status": record.status, "is_avoided": listing.faults.is_avoided(), "region": region, "monthly_cost": cost }));
        let region = region.cloned().unwrap_or_default();
        rows.push([
            provider.to_string(),
            describe_status(listing),
            cost.round().to_string(),
            record.address.clone(),
            region,
        ]);
    }
    let checkpoint = head.as_ref().ok().map(|head| head.checkpoint);
    let checkpoint_text = checkpoint.map_or("unknown".to_owned(), |checkpoint| {
        format!("round {}, {} entries, root {}", checkpoint.round, checkpoint.size, checkpoint.root)
    });
    let describe_use = |get_bytes: fn(Checkpoint) -> u64, limit_bytes| {
        let used = checkpoint.map_or("unknown".to_owned(), |checkpoint| ByteSize(get_bytes(checkpoint)).to_string());
        format!("{used} of {}", ByteSize(limit_bytes))
    };
    let written = describe_use(|checkpoint| checkpoint.byte_count, agreement.limits.write_limit_bytes);
    let lines = [
        format!("Bucket:     {bucket} (epoch {})", record.epoch),
        format!("Checkpoint: {checkpoint_text}"),
        format!("Storage:    {}", describe_use(|checkpoint| checkpoint.live_byte_count, agreement.plan.quota_bytes)),
        format!("Written:    {written}; each paid month adds {}", ByteSize(agreement.plan.monthly_write_bytes)),
        format!(
            "Cost:       {} credits per month, {} in escrow",
            agreement.get_monthly_cost().round(),
            agreement.escrow.round()
        ),
        format!("Term:       {}", describe_term(&agreement)),
        format!("Manager:    {}", describe_delegation(delegation)),
        format!(
            "Last audit: {}",
            last_audit.as_ref().map_or("none; run `bucketlog audit`".to_owned(), AuditSummary::describe)
        ),
    ];
    let table = format_table(["PROVIDER", "STATUS", "CREDITS/MONTH", "ADDRESS", "REGION"], rows);
    let json = json!({
        "bucket": bucket,
        "epoch": record.epoch,
        "providers": providers,
        "checkpoint": checkpoint,
        "payer": agreement.payer,
        "delegation": delegation,
        "plan": agreement.plan,
        "limits": agreement.limits,
        "monthly_cost": agreement.get_monthly_cost(),
        "escrow": agreement.escrow,
        "is_paid": agreement.is_paid(),
        "kept_until_ms": agreement.kept_until_ms,
        "last_audit": last_audit,
    });
    context.print_result(json, &format!("{}\n\n{table}", lines.join("\n")))?;
    if let Some(signed) = head?.signed.filter(|_| is_published) {
        let operation = Operation::PostCheckpoint(Box::new(signed));
        let transaction = Transaction::sign(operation, session.keys.signing_key(), &session.network);
        client.ledger().submit(&transaction).await.map_err(bucketlog_client::Error::from)?;
    }
    Ok(())
}

pub fn check_not_deleted(agreement: &Agreement) -> Result<()> {
    ensure!(
        !agreement.is_closed,
        "the bucket stayed unpaid or its owner ended it, and its providers have deleted it; run `bucketlog switch` if \
         another bucket has replaced it, restore an archive with `bucketlog import`, or start again with another --profile"
    );
    Ok(())
}

pub fn describe_term(agreement: &Agreement) -> String {
    let [paid_until, kept_until] = [agreement.limits.paid_until_ms, agreement.kept_until_ms].map(format_time);
    if agreement.is_paid() {
        format!("paid until {paid_until}")
    } else {
        format!("READ-ONLY since {paid_until}, kept until {kept_until}; run `bucketlog fund` or `bucketlog export`")
    }
}
