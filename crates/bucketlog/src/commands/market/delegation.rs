//! An owner's commands about its payer and manager: `manager`, `delete-bucket`, and `--request` of `init` and `import`.

use anyhow::{Context as _, Result, bail, ensure};
use bucketlog_client::{Archive, Client, ImportOptions};
use bucketlog_proof::market::{BucketSummary, Delegation, MarketAnswer, MarketQuery, SignUpRequest};
use bucketlog_proof::{BucketId, Primaries, PublicKey, SigningKey};
use serde_json::json;

use super::arguments::{ManagerCommand, OperatorOptions, RequestOptions};
use super::folder_buckets::list_missed_folders;
use crate::commands::files::shares::list_own_shares;
use crate::commands::switch::{check_no_concurrent_commit, open_ledger_session, run_on_current_bucket};
use crate::context::Context;
use crate::output::{format_count, print_diagnostic};

/// The time after an accepted loss in which a migration may await its activation although all its providers have confirmed.
const RECENT_LOSS_PERIOD_MS: u64 = 24 * 60 * 60 * 1000;

pub async fn run_manager_command(context: &Context, command: Option<ManagerCommand>) -> Result<()> {
    let client = context.create_transient_client()?;
    let update_delegation = async || {
        let session = open_ledger_session(context).await?;
        let bucket = session.bucket.id();
        let delegation = match &command {
            Some(ManagerCommand::Set { manager, operators }) => {
                Some(build_delegation(&client, *manager, operators).await?)
            }
            Some(ManagerCommand::Revoke) => None,
            None => return Ok((bucket, Vec::new())),
        };
        let previous = client.get_bucket_status(bucket).await?.delegation;
        let should_abort = delegation.is_none() || previous.is_some_and(|terms| Some(&*terms) != delegation.as_ref());
        client.set_delegation(session.keys.signing_key(), bucket, delegation.clone()).await?;
        let mut folders = Vec::from_iter(list_own_shares(&session, false).await?.iter().map(|share| share.bucket.id()));
        let mut changed_buckets = Vec::new();
        while !folders.is_empty() {
            for folder in &folders {
                client.set_delegation(session.keys.signing_key(), *folder, delegation.clone()).await?;
            }
            changed_buckets.append(&mut folders);
            folders = list_missed_folders(&session, None, &changed_buckets).await?;
        }
        changed_buckets.push(bucket);
        check_no_concurrent_commit(&session).await?;
        Ok((bucket, if should_abort { changed_buckets } else { Vec::new() }))
    };
    let (bucket, revoked_buckets) = run_on_current_bucket(context, update_delegation).await?;
    for revoked_bucket in revoked_buckets {
        check_migration_aborted(&client, revoked_bucket).await?;
    }
    let delegation = client.get_bucket_status(bucket).await?.delegation;
    let operators = delegation.iter().flat_map(|delegation| delegation.operators.iter().flatten());
    let lines: String = operators.map(|operator| format!("\n  {operator}")).collect();
    let text = format!("Manager: {}{lines}", describe_delegation(delegation.as_deref()));
    context.print_result(json!({ "bucket": bucket, "delegation": delegation.as_deref() }), &text)
}

/// Fails if `bucket` has an open migration that an accepted loss may have kept the ledger from aborting. The ledger does
/// not tell who requested it.
async fn check_migration_aborted(client: &Client, bucket: BucketId) -> Result<()> {
    let BucketSummary { record, agreement, latest_epoch, target, .. } = client.get_bucket_status(bucket).await?.summary;
    let Some(target) = target.filter(|target| *target != record.primaries) else { return Ok(()) };
    let fetch_loss_time = async |provider| -> Result<Option<u64>> {
        let answer = client.ledger().query_market(&MarketQuery::UnrestoredLoss(provider)).await;
        match answer.map_err(bucketlog_client::Error::from)? {
            MarketAnswer::UnrestoredLoss(time_ms) => Ok(time_ms),
            _ => bail!("the ledger's answer does not match the query"),
        }
    };
    // No provider has this key, so the answer is the time of the latest loss.
    let Some(loss_time_ms) = fetch_loss_time(PublicKey([0; 32])).await? else { return Ok(()) };
    let mut may_finish = agreement.time_ms.saturating_sub(loss_time_ms) < RECENT_LOSS_PERIOD_MS;
    for provider in record.primaries.0.into_iter().chain(target.0) {
        may_finish = may_finish || fetch_loss_time(provider).await?.is_some();
    }
    ensure!(
        !may_finish,
        "the delegation is changed, but the migration of bucket {bucket} to epoch {latest_epoch} is open, and the \
         ledger has lost records; if the previous manager requested it, it may still finish; repeat this command once \
         it has ended, and check the bucket's primaries"
    );
    Ok(())
}

pub async fn delete_bucket(context: &Context, bucket: BucketId, allows_current: bool) -> Result<()> {
    let client = context.create_transient_client()?;
    let keys = context.load_keys(client.network_id())?.context("this profile has no key; check --profile")?;
    if allows_current {
        client.delete_bucket(keys.signing_key(), bucket).await?;
    } else {
        client.record_logged_successor(keys.signing_key(), bucket).await?;
        let generation = client.get_replacement_state(bucket).await?.0.generation;
        // A restore ends with the deletion of the previous bucket, which is still the current one if the import did nothing.
        let advice = "pass --current to delete it with all its contents";
        let result = is_current_bucket(&client, keys.signing_key(), bucket).await;
        let is_protected = result.with_context(|| format!("bucket {bucket} may be the current one; {advice}"))?;
        ensure!(!is_protected, "bucket {bucket} is the current one, and no import has replaced it; {advice}");
        client.delete_unchanged_bucket(keys.signing_key(), bucket, generation).await?;
    }
    // The bucket is deleted whether or not the ledger answers this.
    let is_refunded = client.get_held_refund(bucket).await == Ok(bucketlog_proof::Credits::ZERO);
    let refund_state = if is_refunded { "has been refunded" } else { "will be refunded within 10 minutes" };
    let text = format!("Bucket {bucket} is deleted. What was paid beyond the next day {refund_state}.");
    context.print_result(json!({ "bucket": bucket, "is_deleted": true, "is_refunded": is_refunded }), &text)
}

/// Returns true if `bucket` is the current one of `owner`, or an unfinished import that a device has used.
async fn is_current_bucket(client: &Client, owner: &SigningKey, bucket: BucketId) -> Result<bool> {
    let (state, agreement) = client.get_replacement_state(bucket).await?;
    let has_index = |index| BucketId::derive(&owner.account_key(), index) == bucket;
    let is_replaced = agreement.successor_index.is_some_and(|index| !has_index(index));
    if is_replaced || agreement.is_closed {
        return Ok(false);
    }
    if state.is_unfinished_import {
        return Ok(client.open_bucket(bucket, owner).await?.holds_complete_import(&state).await);
    }
    Ok(client.list_share_indexes(&owner.account_key()).await?.into_iter().any(has_index)
        || client.find_current_bucket_index(owner).await?.is_some_and(has_index))
}

/// Prints the owner's consent to its first bucket, which a payer submits.
pub async fn print_bucket_request(
    context: &Context,
    primaries: Option<Primaries>,
    options: RequestOptions,
) -> Result<()> {
    let client = context.create_transient_client()?;
    let (primaries, delegation) = resolve_options(&client, primaries, 0, &options).await?;
    let keys = context.load_or_create_keys()?;
    let bucket_index = keys.derive_owner_access().bucket_index;
    print_requests(
        context,
        keys.signing_key(),
        &[SignUpRequest::sign(keys.signing_key(), client.network_id(), bucket_index, primaries, delegation)],
        "init",
    )
}

/// Prints the consent of `owner` to a further bucket that is large enough for `archive`, and to one for each of
/// its shared folders.
pub async fn print_import_request(
    context: &Context,
    owner: &SigningKey,
    archive: &Archive,
    import_options: ImportOptions,
    options: &RequestOptions,
) -> Result<()> {
    let client = context.create_transient_client()?;
    let sign_request = async |archive: &Archive, import_options: ImportOptions| {
        let plan = client.plan_import(archive, owner, import_options).await?;
        let quota_bytes = plan.get_request_quota_bytes();
        let replaced_index = import_options.replaced_index.unwrap_or(0);
        let (bucket_index, primaries) =
            client.find_request_target(owner, replaced_index, import_options.primaries).await?;
        let (primaries, delegation) = resolve_options(&client, primaries, quota_bytes, options).await?;
        let request =
            SignUpRequest::sign(owner, client.network_id(), bucket_index, primaries, delegation.or(plan.delegation));
        anyhow::Ok(SignUpRequest { quota_bytes, ..request })
    };
    let mut requests = vec![sign_request(archive, import_options).await?];
    for index in archive.list_share_indexes() {
        let import_options = ImportOptions { replaced_index: Some(index), ..import_options };
        requests.push(sign_request(&archive.open_share(index)?, import_options).await?);
    }
    print_requests(context, owner, &requests, "import")
}

pub fn describe_delegation(delegation: Option<&Delegation>) -> String {
    let Some(Delegation { manager, operators }) = delegation else { return "none".to_owned() };
    let operators = operators.as_ref().map_or("any operator".to_owned(), |set| format_count(set.len(), "operator"));
    format!("{manager}, which may move the bucket to {operators}")
}

/// The first of `requests` is for the vault.
fn print_requests(context: &Context, owner: &SigningKey, requests: &[SignUpRequest], command: &str) -> Result<()> {
    print_diagnostic(&format!(
        "Send this request to the payer. After its `account create-buckets`, run `bucketlog {command}` without --request."
    ));
    let (bucket, text) = (
        BucketId::derive(&owner.account_key(), requests[0].creation.bucket_index),
        Vec::from_iter(requests.iter().map(ToString::to_string)).join("\n"),
    );
    context.print_result(json!({ "bucket": bucket, "request": text }), &text)
}

async fn resolve_options(
    client: &Client,
    primaries: Option<Primaries>,
    quota_bytes: u64,
    options: &RequestOptions,
) -> Result<(Primaries, Option<Delegation>)> {
    let primaries = match primaries {
        Some(primaries) => primaries,
        None => client.select_primaries_with_quota(quota_bytes).await?,
    };
    match options.manager {
        Some(manager) => Ok((primaries, Some(build_delegation(client, manager, &options.operators).await?))),
        None => Ok((primaries, None)),
    }
}

async fn build_delegation(client: &Client, manager: PublicKey, options: &OperatorOptions) -> Result<Delegation> {
    if options.any_operator {
        return Ok(Delegation { manager, operators: None });
    }
    let Some(operators) = &options.operators else {
        return client.build_default_delegation(manager).await.context("cannot allow all current operators");
    };
    let listings = client.list_listings().await?;
    for operator in operators {
        listings.iter().find(|listing| listing.record.operator == *operator).with_context(|| {
            format!("{operator} is not an operator; `bucketlog providers --json` lists each provider's operator")
        })?;
    }
    let delegation = Delegation { manager, operators: Some(operators.iter().copied().collect()) };
    Ok(delegation.check_limits().map(|()| delegation)?)
}
