//! `init` and `init --recover`.

use std::io::{self, BufRead, IsTerminal};
use std::path::Path;

use anyhow::{Context as _, Result, bail, ensure};
use bucketlog_client::{Bucket, Client, Error, InputError, UnavailableCause};
use bucketlog_proof::{BucketId, Primaries, SigningKey};
use bucketlog_vault::{BucketAccess, Keys, PhraseError, RecoveryPhrase};
use serde_json::{Value, json};

use super::market::check_not_deleted;
use super::read_input;
use crate::context::Context;
use crate::output::print_diagnostic;

const MAX_PHRASE_BYTES: usize = 64 << 10;

/// The phrase is durable before the bucket exists, so that repeating an interrupted `init` finds the same bucket.
pub async fn create_bucket(context: &Context, primaries: Option<Primaries>) -> Result<()> {
    let (client, profile) = (context.create_transient_client()?, context.get_profile()?);
    if let Some(access) = profile.load_access(client.network_id())? {
        bail!(
            "profile {} already has bucket {}, and its phrase is in {}; for a new bucket, pass another --profile",
            profile.directory().display(),
            access.bucket(),
            profile.get_phrase_path().display()
        );
    }
    let primaries = match primaries {
        Some(primaries) => Some(primaries),
        None if profile.load_phrase()?.is_some() => None,
        // Fails before a phrase is generated if the network is unavailable.
        None => Some(client.select_primaries().await?),
    };
    let phrase = profile.load_or_create_phrase()?;
    let keys = Keys::derive(&phrase);
    let bucket_index = client.find_current_bucket_index(keys.signing_key()).await?.unwrap_or(0);
    let access = BucketAccess { bucket_index, ..keys.derive_owner_access() };
    client.create_bucket(keys.signing_key(), access.bucket_index, primaries).await?;
    let bucket = context.open_bucket(client.genesis().clone(), &profile, &keys, &access).await?;
    // This is the last step that can fail, because after it a repeated `init` does not print the phrase.
    profile.save_access(client.network_id(), &access)?;

    let (mut json, text) = describe_bucket(&bucket);
    let words = phrase.expose_words();
    json["recovery_phrase"] = words.as_str().into();
    let advice = "Write the phrase down and keep it secret. It alone restores the bucket on another device.";
    context.print_result(json, &format!("{text}\nRecovery phrase:\n  {words}\n{advice}"))
}

/// Stores nothing unless the ledger knows the phrase's bucket.
pub async fn recover_bucket(context: &Context, bucket_index: Option<u32>) -> Result<()> {
    let (client, profile) = (context.create_transient_client()?, context.get_profile()?);
    let phrase = read_phrase()?;
    let keys = Keys::derive(&phrase);
    let mut pinned_generation = None;
    let bucket_index = match bucket_index {
        Some(index) => {
            pinned_generation = find_replaced_generation(&client, keys.signing_key(), index).await?;
            index
        }
        None => client.find_current_bucket_index(keys.signing_key()).await?.with_context(|| {
            format!("the phrase is valid but owns no bucket on network {:.12}; check --network", client.network_id())
        })?,
    };
    let access = BucketAccess { bucket_index, ..keys.derive_owner_access() };
    profile.save_phrase(&phrase)?;
    let bucket = context.open_bucket(client.genesis().clone(), &profile, &keys, &access).await?;
    profile.save_access(client.network_id(), &access)?;
    profile.save_pin(client.network_id(), pinned_generation)?;
    if let Err(error) = check_not_deleted(&client.get_agreement(bucket.id()).await?) {
        print_diagnostic(&format!("warning: {error}"));
    }
    let (json, text) = describe_bucket(&bucket);
    context.print_result(json, &text)
}

/// Returns the ledger's generation of `owner`'s bucket `bucket_index`, unless that is known to have no successor.
async fn find_replaced_generation(client: &Client, owner: &SigningKey, bucket_index: u32) -> Result<Option<u64>> {
    let bucket = BucketId::derive(&owner.public_key(), bucket_index);
    let (state, _) = client.get_replacement_state(bucket).await?;
    ensure!(!state.is_unfinished_import, Error::InvalidInput(InputError::UnfinishedImport { bucket }));
    match client.follow_successors(&owner.public_key(), bucket_index, owner).await {
        Err(Error::Unavailable(UnavailableCause::AmbiguousSuccessor { .. })) => Ok(Some(state.generation)),
        result => Ok((result? != bucket_index).then_some(state.generation)),
    }
}

pub fn describe_bucket(bucket: &Bucket) -> (Value, String) {
    let providers = bucket.record().primaries.0;
    let [first, second, third] = providers;
    let text = format!("Bucket: {}\nProviders:\n  {first}\n  {second}\n  {third}", bucket.id());
    (json!({ "bucket": bucket.id(), "providers": providers }), text)
}

pub fn read_phrase() -> Result<RecoveryPhrase> {
    if !io::stdin().is_terminal() {
        let bytes = read_input(Path::new("-"), MAX_PHRASE_BYTES)?;
        return Ok(str::from_utf8(&bytes).context("the recovery phrase is not UTF-8 text")?.parse()?);
    }
    print_diagnostic("Type the 24 words of the recovery phrase:");
    let mut text = String::new();
    loop {
        let byte_count = io::stdin().lock().read_line(&mut text).context("cannot read stdin")?;
        match text.parse() {
            // An empty line or the end of input ends an incomplete phrase.
            Err(PhraseError::WordCount { actual: ..24 }) if byte_count > 1 => {}
            result => return Ok(result?),
        }
    }
}
