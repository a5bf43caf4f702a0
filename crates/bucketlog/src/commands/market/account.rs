//! `account` and its subcommands, and `init --request`.

use std::path::Path;

use anyhow::{Context as _, Result, bail, ensure};
use bucketlog::files::{load_key, load_or_create_key};
use bucketlog_client::Client;
use bucketlog_proof::market::MarketAction;
use bucketlog_proof::{BucketRequest, Credits, Primaries, PublicKey, SigningKey, decode, encode};
use bucketlog_vault::Keys;
use serde_json::json;

use super::arguments::AccountCommand;
use super::fund::fund_buckets;
use crate::commands::read_input;
use crate::context::Context;
use crate::output::print_diagnostic;

/// The largest list of requests or bucket IDs. It holds 10 million requests.
const MAX_LIST_BYTES: usize = 4 << 30;
/// The most rejections that are printed as text.
const MAX_PRINTED_ERROR_COUNT: usize = 10;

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
        (None, _) => load_profile_key(context)?,
    };
    match command {
        None => print_account(context, key.public_key()).await,
        Some(AccountCommand::Transfer { recipient, amount }) => {
            transfer_credits(context, &key, recipient, amount).await
        }
        Some(AccountCommand::CreateBuckets { file }) => create_buckets(context, &key, &file).await,
        Some(AccountCommand::Fund { file, options }) => {
            fund_buckets(context, &key, read_list(&file, |line| Ok(line.parse()?))?, &options).await
        }
    }
}

/// Prints the owner's consent to a bucket, which a payer submits.
pub async fn print_bucket_request(context: &Context, primaries: Option<Primaries>) -> Result<()> {
    let client = context.create_transient_client()?;
    let primaries = match primaries {
        Some(primaries) => primaries,
        None => client.select_primaries().await?,
    };
    let keys = Keys::derive(&context.get_profile()?.load_or_create_phrase()?);
    let bucket_index = keys.derive_owner_access().bucket_index;
    let request = BucketRequest::sign(keys.signing_key(), client.network_id(), bucket_index, primaries);
    let text = hex::encode(encode(&request));
    print_diagnostic("Send this request to the payer. After its `account create-buckets`, run `bucketlog init`.");
    context.print_result(json!({ "bucket": request.bucket(), "request": text }), &text)
}

fn load_profile_key(context: &Context) -> Result<SigningKey> {
    Ok(Keys::derive(&context.get_profile()?.load_or_create_phrase()?).signing_key().clone())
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
    let state = client.get_account(account).await?;
    let text = format!("{preamble}Account: {account}\nBalance: {} credits", state.balance);
    context.print_result(json!({ "account": account, "balance": state.balance, "nonce": state.nonce }), &text)
}

async fn transfer_credits(context: &Context, key: &SigningKey, recipient: PublicKey, amount: Credits) -> Result<()> {
    let client = context.create_transient_client()?;
    let result = client.execute_action(key, MarketAction::Transfer { recipient, amount }).await;
    result.context("the transfer is not confirmed; check `bucketlog account` before you repeat it")?;
    print_balance(context, &client, key.public_key(), &format!("Sent {amount} credits to {recipient}.\n")).await
}

async fn create_buckets(context: &Context, payer: &SigningKey, file: &Path) -> Result<()> {
    let parse_request = |line: &str| {
        let request = hex::decode(line).ok().and_then(|bytes| decode::<BucketRequest>(&bytes).ok());
        request.context("expected the output of `bucketlog init --request`")
    };
    let requests = read_list(file, parse_request)?;
    let buckets: Vec<_> = requests.iter().map(BucketRequest::bucket).collect();
    let results = context.create_transient_client()?.create_buckets(payer, requests).await?;
    let (mut created, mut rejected) = (Vec::new(), Vec::new());
    for (bucket, result) in buckets.into_iter().zip(results) {
        match result {
            Ok(_) => created.push(bucket.to_string()),
            Err(error) => {
                if rejected.len() < MAX_PRINTED_ERROR_COUNT {
                    print_diagnostic(&format!("bucket {bucket}: {error}"));
                }
                rejected.push(json!({ "bucket": bucket, "reason": error.to_string() }));
            }
        }
    }
    context.print_result(json!({ "buckets": created, "rejected": rejected }), &created.join("\n"))?;
    ensure!(rejected.is_empty(), "the ledger rejected {} requests; repeating the others costs nothing", rejected.len());
    Ok(())
}

/// Parses each line of `file` that is not blank.
fn read_list<T>(file: &Path, parse_line: impl Fn(&str) -> Result<T>) -> Result<Vec<T>> {
    let (bytes, name) = (read_input(file, MAX_LIST_BYTES)?, file.display());
    ensure!(bytes.len() <= MAX_LIST_BYTES, "{name} exceeds the limit of {MAX_LIST_BYTES} bytes; split it");
    let text = str::from_utf8(&bytes).with_context(|| format!("{name} is not UTF-8; save it as UTF-8"))?;
    let lines =
        text.trim_start_matches('\u{feff}').lines().map(str::trim).zip(1..).filter(|(line, _)| !line.is_empty());
    let items =
        lines.map(|(line, number): (_, u64)| parse_line(line).with_context(|| format!("line {number} of {name}")));
    match items.collect::<Result<Vec<T>>>()? {
        items if items.is_empty() => bail!("{name} is empty"),
        items => Ok(items),
    }
}
