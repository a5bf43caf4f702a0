//! `account`, `account transfer` and `account create-buckets`.

use std::path::Path;

use anyhow::{Context as _, Result, bail, ensure};
use bucketlog::files::{load_key, load_or_create_key};
use bucketlog_client::{Client, Error};
use bucketlog_proof::market::{Account, MarketAction, SignUpRequest};
use bucketlog_proof::{BucketId, Credits, PublicKey, SigningKey};
use serde_json::json;

use super::arguments::AccountCommand;
use super::buckets::{list_buckets, renew_buckets};
use super::daemon::run_daemon;
use super::failures::Failures;
use super::fund::fund_buckets;
use super::provider_audit::audit_provider;
use super::rebalance::rebalance_buckets;
use super::statement::print_statement;
use crate::commands::{LOST_DEVICE, read_input};
use crate::context::Context;
use crate::progress::create_count_bar;

/// The largest list of requests or bucket IDs. It holds a million requests that each allow 60 operators.
const MAX_LIST_BYTES: usize = 4 << 30;
/// The requests between two steps of the progress bar.
const CREATION_CHUNK_LENGTH: usize = 16_384;

pub async fn run_account_command(
    context: &Context,
    key_file: Option<&Path>,
    command: Option<AccountCommand>,
) -> Result<()> {
    let key = match (key_file, &command) {
        (Some(path), None) => load_or_create_key(path)?,
        (Some(path), Some(_)) => {
            load_key(path).context("cannot load --key-file, which `bucketlog account --key-file FILE` creates")?
        }
        (None, _) => context.load_or_create_keys()?.signing_key().clone(),
    };
    // The ledger takes a device that it does not know for an account of its own. The daemon must start without a ledger.
    let is_checked = !matches!(
        command,
        None | Some(AccountCommand::Buckets { .. } | AccountCommand::Statement { .. } | AccountCommand::Run(_))
    );
    if is_checked && key.account_key() != key.public_key() {
        let account_key = context.create_transient_client()?.get_account_key(key.public_key()).await?;
        ensure!(account_key == key.account_key(), LOST_DEVICE);
    }
    // A retired key has no buckets, so a scheduled job that still uses it would succeed while they expire.
    if let Some(AccountCommand::Renew { .. } | AccountCommand::Audit(_) | AccountCommand::Rebalance(_)) = command
        && let Account { is_retired: true, successor: Some(successor), .. } =
            context.create_transient_client()?.get_account(key.account_key()).await?
    {
        bail!("this key is retired; use the key of account {successor}, which has taken over");
    }
    match command {
        None => print_account(context, key.account_key()).await,
        Some(AccountCommand::Transfer { recipient, amount }) => {
            transfer_credits(context, &key, recipient, amount).await
        }
        Some(AccountCommand::NameSuccessor { file }) => {
            let successor = load_or_create_key(&file)?.public_key();
            execute_and_print(context, &key, MarketAction::NameSuccessor { successor }).await
        }
        Some(AccountCommand::TakeOver { predecessor }) => {
            execute_and_print(context, &key, MarketAction::TakeOver { predecessor }).await
        }
        Some(AccountCommand::CreateBuckets { file, max_quota, max_monthly_cost }) => {
            create_buckets(context, &key, &file, max_quota, max_monthly_cost).await
        }
        Some(AccountCommand::Buckets { expiring_within, provider, no_usage }) => {
            list_buckets(context, &key, provider, expiring_within, !no_usage).await
        }
        Some(AccountCommand::Statement { from, to }) => print_statement(context, key.account_key(), from, to).await,
        Some(AccountCommand::Run(options)) => run_daemon(context, key, options).await,
        Some(AccountCommand::Renew { expiring_within, except, options }) => {
            let skipped_buckets = except.map(|file| parse_lines(&file, parse_bucket_id)).transpose()?;
            renew_buckets(context, &key, expiring_within, skipped_buckets.unwrap_or_default(), &options).await
        }
        Some(AccountCommand::Audit(options)) => audit_provider(context, &key, options).await,
        Some(AccountCommand::Rebalance(arguments)) => rebalance_buckets(context, &key, arguments).await,
        Some(AccountCommand::Fund { file, options }) => {
            fund_buckets(context, &key, read_list(&file, parse_bucket_id)?, &[], &options).await
        }
    }
}

/// Without a network it prints only the account, which the genesis file of a new network needs.
async fn print_account(context: &Context, account: PublicKey) -> Result<()> {
    if context.network.is_none() && context.load_genesis().is_err() {
        let text = format!("Account: {account}\nPass --network to see its balance.");
        return context.print_result(json!({ "account": account, "balance": null }), &text);
    }
    print_balance(context, &context.create_transient_client()?, account, "").await
}

async fn print_balance(context: &Context, client: &Client, account: PublicKey, preamble: &str) -> Result<()> {
    let Account { balance, nonce, successor, is_retired } = client.get_account(account).await?;
    let mut text = format!("{preamble}Account: {account}\nBalance: {balance} credits");
    let mut json = json!({ "account": account, "balance": balance, "nonce": nonce });
    if let Some(successor) = successor {
        (json["successor"], json["is_retired"]) = (json!(successor), json!(is_retired));
        text += &format!("\n{}: {successor}", if is_retired { "Taken over by" } else { "Successor" });
    }
    context.print_result(json, &text)
}

/// `action` must be idempotent.
async fn execute_and_print(context: &Context, key: &SigningKey, action: MarketAction) -> Result<()> {
    let client = context.create_transient_client()?;
    client.execute_action(key, action).await?;
    print_balance(context, &client, key.account_key(), "").await
}

async fn transfer_credits(context: &Context, key: &SigningKey, recipient: PublicKey, amount: Credits) -> Result<()> {
    let client = context.create_transient_client()?;
    let result = client.execute_action(key, MarketAction::Transfer { recipient, amount }).await;
    result.context("the transfer is not confirmed; check `bucketlog account` before you repeat it")?;
    print_balance(context, &client, key.account_key(), &format!("Sent {amount} credits to {recipient}.\n")).await
}

async fn create_buckets(
    context: &Context,
    payer: &SigningKey,
    file: &Path,
    max_quota: Option<u64>,
    max_monthly_cost: Option<Credits>,
) -> Result<()> {
    let (requests, client) = (read_list(file, parse_sign_up_request)?, context.create_transient_client()?);
    let bar = create_count_bar("creating", requests.len());
    let report_progress = |count| bar.inc(count as u64);
    let (created, rejected) =
        submit_sign_ups(&client, payer, &requests, max_quota, max_monthly_cost, report_progress).await?;
    drop(bar);
    let text = Vec::from_iter(created.iter().map(BucketId::to_string)).join("\n");
    context.print_result(json!({ "buckets": created, "rejected": rejected }), &text)?;
    rejected.check_empty("create")
}

pub(super) fn parse_bucket_id(line: &str) -> Result<BucketId> {
    line.parse().ok().context("expected one bucket ID of 64 hexadecimal digits, and nothing else on its line")
}

pub(super) fn parse_sign_up_request(line: &str) -> Result<SignUpRequest> {
    line.parse().ok().context("expected the output of `bucketlog init --request`")
}

/// Returns the created and the rejected buckets.
pub(super) async fn submit_sign_ups(
    client: &Client,
    payer: &SigningKey,
    requests: &[SignUpRequest],
    max_quota: Option<u64>,
    max_monthly_cost: Option<Credits>,
    report_progress: impl Fn(usize),
) -> Result<(Vec<BucketId>, Failures)> {
    let (mut created, mut rejected) = (Vec::new(), Failures::default());
    for chunk in requests.chunks(CREATION_CHUNK_LENGTH) {
        let results = client.sign_up_users_with_limit(payer, chunk, max_quota.unwrap_or(0), max_monthly_cost).await?;
        for (request, result) in chunk.iter().zip(results) {
            let find_bucket = async || {
                let owner = client.get_account_key(request.creation.owner).await;
                owner.map(|owner| BucketId::derive(&owner, request.creation.bucket_index))
            };
            match result {
                Ok(record) => created.push(record.bucket),
                Err(error @ Error::InvalidInput(_)) if request.quota_bytes > max_quota.unwrap_or(0) => {
                    rejected.add_failure(find_bucket().await?, format!("{error}; see --max-quota"))
                }
                Err(error) => rejected.add_failure(find_bucket().await?, error),
            }
        }
        report_progress(chunk.len());
    }
    Ok((created, rejected))
}

/// Like [`parse_lines`], but an empty list is an error.
fn read_list<T>(file: &Path, parse_line: impl Fn(&str) -> Result<T>) -> Result<Vec<T>> {
    let items = parse_lines(file, parse_line)?;
    ensure!(!items.is_empty(), "{} is empty", file.display());
    Ok(items)
}

/// Parses each line of `file` that is not blank.
pub(super) fn parse_lines<T>(file: &Path, parse_line: impl Fn(&str) -> Result<T>) -> Result<Vec<T>> {
    let (bytes, name) = (read_input(file, MAX_LIST_BYTES)?, file.display());
    ensure!(bytes.len() <= MAX_LIST_BYTES, "{name} exceeds the limit of {MAX_LIST_BYTES} bytes; split it");
    parse_text_lines(&bytes, &name.to_string(), parse_line)
}

/// Parses each line of `bytes` that is not blank. `name` describes them in an error.
pub(super) fn parse_text_lines<T>(bytes: &[u8], name: &str, parse_line: impl Fn(&str) -> Result<T>) -> Result<Vec<T>> {
    let text = str::from_utf8(bytes).with_context(|| format!("{name} is not UTF-8; save it as UTF-8"))?;
    let lines =
        text.trim_start_matches('\u{feff}').lines().map(str::trim).zip(1..).filter(|(line, _)| !line.is_empty());
    let items =
        lines.map(|(line, number): (_, u64)| parse_line(line).with_context(|| format!("line {number} of {name}")));
    items.collect()
}
