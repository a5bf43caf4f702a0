//! `init`, which enrolls this device in a new bucket, by the recovery phrase, or by a pairing code.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};

use bucketlog_client::{Bucket, Client, Error, InputError, UnavailableCause};
use bucketlog_proof::{BucketId, Primaries, SigningKey};
use bucketlog_vault::device::{NameRequest, Seed};
use bucketlog_vault::files::devices::{Enrolled, enroll_device};
use bucketlog_vault::files::pairing::{Paired, PairingCode, join_pairing_within};
use bucketlog_vault::{BucketAccess, DeviceName, Keys, Profile, ProfileError, RecoveryKey, RecoveryPhrase};
use clap::Args;
use serde_json::{Value, json};

use super::entries::withdraw_unconfirmed_writes;
use super::files::{build_vault_options, convert_error};
use super::market::check_not_deleted;
use super::read_input;
use super::switch::check_vault_index;
use crate::context::Context;
use crate::output::{print_diagnostic, print_once};
use crate::phrase::{MAX_SECRET_BYTES, read_phrase, read_secret};

#[derive(Args, Default)]
pub struct DeviceOptions {
    /// This device's name in `devices` and `history` [default: the host name]
    #[arg(long, value_name = "NAME", conflicts_with = "request")]
    device_name: Option<DeviceName>,
    /// Store the recovery phrase instead of a device key; whoever reads the profile then owns the bucket for good
    #[arg(long, conflicts_with_all = ["device_name", "pair", "request"])]
    keep_phrase: bool,
    /// Also print a recovery key under the password in FILE; with --recover, read such a key from stdin
    #[arg(long, value_name = "FILE", conflicts_with_all = ["pair", "request"])]
    password_file: Option<PathBuf>,
}

/// The phrase is durable from before the bucket exists until it is printed, so that an interrupted `init` can be repeated.
pub async fn create_bucket(context: &Context, primaries: Option<Primaries>, options: &DeviceOptions) -> Result<()> {
    let (client, profile) = (context.create_transient_client()?, context.get_profile()?);
    if let Some(access) = profile.load_access(client.network_id())? {
        let (path, phrase) = (profile.get_phrase_path(), profile.load_phrase()?);
        let has_phrase = phrase.is_some_and(|phrase| Keys::derive(&phrase).owner_key() == access.owner);
        bail!(
            "profile {} already has bucket {}{}; for a new bucket, pass another --profile",
            profile.directory().display(),
            access.bucket(),
            if has_phrase { format!(", and its phrase is in {}", path.display()) } else { String::new() }
        );
    }
    let password = options.password_file.as_deref().map(read_password).transpose()?;
    let primaries = match primaries {
        Some(primaries) => Some(primaries),
        None if profile.load_phrase()?.is_some() => None,
        // Fails before a phrase is generated if the network is unavailable.
        None => Some(client.select_primaries().await?),
    };
    let phrase = match profile.load_or_create_phrase() {
        Err(ProfileError::OtherNetwork { .. }) if context.use_phrase => read_own_phrase(context, &profile)?,
        result => result?,
    };
    let recovery_key = password.map(|password| RecoveryKey::create(&phrase, &password)).transpose()?;
    let keys = Keys::derive(&phrase);
    let bucket_index = client.find_current_bucket_index(keys.signing_key()).await?.unwrap_or(0);
    client.create_bucket(keys.signing_key(), bucket_index, primaries).await?;
    let name = enroll_profile(&client, &profile, &phrase, bucket_index, options).await?;
    // This is the last step that can fail, because after it a repeated `init` does not print the phrase.
    let (mut json, mut text) = select_bucket(context, &client, &profile, bucket_index, name).await?;

    let words = phrase.expose_words();
    json["recovery_phrase"] = words.as_str().into();
    if let Some(key) = recovery_key {
        json["recovery_key"] = key.to_string().into();
        text += &format!("\nRecovery key, which needs the password:\n  {key}");
    }
    let storage = if options.keep_phrase { "" } else { " This device does not store it." };
    let advice = format!("Write the phrase down and keep it secret.{storage} It alone restores the bucket.");
    let output = if context.json { json.to_string() } else { format!("{text}\nRecovery phrase:\n  {words}\n{advice}") };
    let is_stored = profile.load_phrase().is_ok_and(|stored| stored.as_ref() == Some(&phrase));
    print_once(&output, context.json).with_context(|| match is_stored {
        true => {
            format!("the bucket is created, and its recovery phrase stays in {}", profile.get_phrase_path().display())
        }
        false => "the bucket is created".into(),
    })?;
    remove_phrase(&profile, &phrase, options)
}

/// Reads the phrase from stdin. It must be that of the user whose device `profile` is on another network.
fn read_own_phrase(context: &Context, profile: &Profile) -> Result<RecoveryPhrase> {
    let phrase = context.read_phrase()?.clone();
    let owner = Keys::derive(&phrase).owner_key();
    ensure!(
        profile.list_devices()?.iter().any(|device| device.secrets.owner_key() == owner),
        "the recovery phrase is not that of the user of profile {}; pass another --profile",
        profile.directory().display()
    );
    Ok(phrase)
}

/// Stores nothing unless the ledger knows the phrase's bucket. On a profile that stores the phrase, it is the migration.
pub async fn recover_bucket(context: &Context, bucket_index: Option<u32>, options: &DeviceOptions) -> Result<()> {
    let (client, profile) = (context.create_transient_client()?, context.get_profile()?);
    let phrase = match options.password_file.as_deref().map(read_password).transpose()? {
        Some(password) => read_secret("recovery key")?.parse::<RecoveryKey>()?.decrypt_phrase(&password)?,
        None => read_phrase()?,
    };
    let keys = Keys::derive(&phrase);
    profile.check_owner(client.network_id(), &keys.owner_key())?;
    let mut pinned_generation = None;
    let bucket_index = match bucket_index {
        Some(index) => {
            check_vault_index(index)?;
            pinned_generation = find_replaced_generation(&client, keys.signing_key(), index).await?;
            index
        }
        None => client.find_current_bucket_index(keys.signing_key()).await?.with_context(|| {
            format!("the phrase is valid but owns no bucket on network {:.12}; check --network", client.network_id())
        })?,
    };
    // A later `switch` selects the current bucket without the phrase.
    if pinned_generation.is_some()
        && let Ok(Some(current_index)) = client.find_current_bucket_index(keys.signing_key()).await
    {
        enroll_profile(&client, &profile, &phrase, current_index, options).await?;
    }
    let name = enroll_profile(&client, &profile, &phrase, bucket_index, options).await?;
    let (json, text) = select_bucket(context, &client, &profile, bucket_index, name).await?;
    profile.save_pin(client.network_id(), pinned_generation)?;
    remove_phrase(&profile, &phrase, options)?;
    if let Err(error) =
        check_not_deleted(&client.get_agreement(BucketId::derive(&keys.owner_key(), bucket_index)).await?)
    {
        print_diagnostic(&format!("warning: {error}"));
    }
    context.print_result(json, &text)
}

pub async fn pair_bucket(context: &Context, code: &PairingCode, options: &DeviceOptions) -> Result<()> {
    let (client, profile) = (context.create_transient_client()?, context.get_profile()?);
    let seed = select_seed(&client, &profile).await?;
    // Only a revoked device pairs again, because any other profile has a key that the pairing must not replace.
    let is_revoked = profile.load_device(client.network_id())?.is_some_and(|credential| credential.seed != seed);
    if let Some(access) = profile.load_access(client.network_id())?.filter(|_| !is_revoked) {
        bail!(
            "profile {} already has bucket {}; pass another --profile",
            profile.directory().display(),
            access.bucket()
        );
    }
    print_diagnostic("Waiting for the other device, on which `bucketlog devices pair` must still run.");
    let paired = join_pairing_within(&client, code, seed, &options.to_name_request(), context.timeout).await;
    let Paired { credential, name, bucket_index } = paired.map_err(convert_error)?;
    profile.save_device(credential)?;
    let (json, text) = select_bucket(context, &client, &profile, bucket_index, Some(name)).await?;
    context.print_result(json, &text)
}

/// Gives the profile a device key of the owner of `phrase`, and returns its name. A current device stays as it is, and
/// gets the keys of the bucket `bucket_index`.
pub async fn enroll_profile(
    client: &Client,
    profile: &Profile,
    phrase: &RecoveryPhrase,
    bucket_index: u32,
    options: &DeviceOptions,
) -> Result<Option<DeviceName>> {
    if options.keep_phrase {
        return Ok(profile.save_phrase(phrase).map(|()| None)?);
    }
    let (keys, seed) = (Keys::derive(phrase), select_seed(client, profile).await?);
    let vault_options =
        build_vault_options(profile, client.network_id(), BucketId::derive(&keys.owner_key(), bucket_index))?;
    let result = enroll_device(client, &keys, bucket_index, (seed, &options.to_name_request()), vault_options).await;
    let Enrolled { credential, name, read_error } = result.map_err(convert_error)?;
    let is_migration =
        profile.load_device(client.network_id())?.is_none() && profile.load_access(client.network_id())?.is_some();
    if is_migration {
        // The stored phrase may be the only key of some files.
        read_error
            .map_or(Ok(()), |error| Err(convert_error(error)))
            .context("the profile keeps its phrase, because the bucket cannot be read")?;
        let bucket = client.open_owned_bucket(keys.signing_key(), bucket_index).await?;
        // A bucket that refuses a withdrawal refuses the entry too.
        match withdraw_unconfirmed_writes(profile, &bucket).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::Refused { .. })) => {}
            result => result?,
        }
    } else if let Some(error) = read_error {
        print_diagnostic(&format!(
            "warning: the bucket cannot be read: {error}; if this device later lacks a key, repeat `bucketlog init --recover`"
        ));
    }
    profile.save_device(credential)?;
    Ok(Some(name))
}

pub fn read_password(path: &Path) -> Result<String> {
    ensure!(path != Path::new("-"), "--password-file must be a file, because stdin has the phrase or the key");
    String::from_utf8(read_input(path, MAX_SECRET_BYTES)?).context("--password-file is not UTF-8 text")
}

pub fn describe_bucket(bucket: &Bucket) -> (Value, String) {
    let providers = bucket.record().primaries.0;
    let [first, second, third] = providers;
    let text = format!("Bucket: {}\nProviders:\n  {first}\n  {second}\n  {third}", bucket.id());
    (json!({ "bucket": bucket.id(), "providers": providers }), text)
}

impl DeviceOptions {
    fn to_name_request(&self) -> NameRequest {
        let host_name = rustix::system::uname().nodename().to_string_lossy().parse().ok();
        let name =
            self.device_name.clone().or(host_name).unwrap_or_else(|| "device".parse().expect("the name is valid"));
        NameRequest { name, allows_suffix: self.device_name.is_none() }
    }
}

/// Returns the secret of the profile's device, or that of an interrupted or a new enrollment if it has no current one.
async fn select_seed(client: &Client, profile: &Profile) -> Result<Seed> {
    let is_revoked = async |seed: &Seed| {
        let key = SigningKey::from_seed(seed).public_key();
        let set = client.get_device_set(client.get_account_key(key).await?).await?;
        anyhow::Ok(set.is_some_and(|set| set.find_device(&key).is_none()))
    };
    if let Some(credential) = profile.load_device(client.network_id())?
        && !is_revoked(&credential.seed).await?
    {
        return Ok(credential.seed);
    }
    let seed = profile.load_or_create_next_seed(client.network_id())?;
    if !is_revoked(&seed).await? {
        return Ok(seed);
    }
    profile.remove_next_seed(client.network_id())?;
    Ok(profile.load_or_create_next_seed(client.network_id())?)
}

/// Makes the owner's bucket `bucket_index` the profile's, and describes it.
async fn select_bucket(
    context: &Context,
    client: &Client,
    profile: &Profile,
    bucket_index: u32,
    name: Option<DeviceName>,
) -> Result<(Value, String)> {
    let keys = profile.load_keys(client.network_id())?.context("the profile's key has been removed")?;
    let access = BucketAccess { bucket_index, ..keys.derive_owner_access() };
    let bucket = context.open_bucket(client.genesis().clone(), profile, &keys, &access).await?;
    profile.save_access(client.network_id(), &access)?;
    let (mut json, mut text) = describe_bucket(&bucket);
    if let Some(name) = name {
        json["device_name"] = name.as_str().into();
        text += &format!("\nThis device: {name}");
    }
    Ok((json, text))
}

fn remove_phrase(profile: &Profile, phrase: &RecoveryPhrase, options: &DeviceOptions) -> Result<()> {
    if !options.keep_phrase
        && let Some(network) = profile.remove_phrase(phrase)?
    {
        print_diagnostic(&format!(
            "warning: the profile keeps the phrase for its bucket on network {network:.12}; run `bucketlog init --recover` \
             with that --network too, or delete that network's directory in {}/networks and repeat this command",
            profile.directory().display()
        ));
    }
    Ok(())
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
