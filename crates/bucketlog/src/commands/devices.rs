//! `devices` and `recovery-key`.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use bucketlog_client::Client;
use bucketlog_proof::PublicKey;
use bucketlog_proof::file::format_time;
use bucketlog_vault::files::FileError;
use bucketlog_vault::files::devices::{self, DeviceInfo};
use bucketlog_vault::files::pairing::Pairing;
use bucketlog_vault::{Keys, RecoveryKey};
use clap::Subcommand;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::files::{build_vault_options, convert_error, open_namespace};
use super::init::read_password;
use super::switch::{open_selected_session, run_on_current_bucket};
use crate::context::{Context, Session};
use crate::output::{format_table, print_diagnostic};
use crate::phrase::read_phrase;

const NAME_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Subcommand)]
pub enum DeviceCommand {
    /// Show a code with which `init --pair` enrolls another device, and wait for that device
    Pair,
    /// End a device's access for good; repeat it if it fails
    Revoke {
        /// The device's name, or at least 8 digits of its key
        name: String,
        /// Also revoke the devices that it has paired, directly or through others, and the keys and the manager that
        /// they have added
        #[arg(long)]
        with_enrolled: bool,
    },
}

pub async fn run_device_command(context: &Context, command: Option<DeviceCommand>) -> Result<()> {
    match command {
        None => list_devices(context).await,
        Some(DeviceCommand::Pair) => pair_device(context).await,
        Some(DeviceCommand::Revoke { name, with_enrolled }) => revoke_device(context, &name, with_enrolled).await,
    }
}

pub fn print_recovery_key(context: &Context, password_file: &Path) -> Result<()> {
    let password = read_password(password_file)?;
    let key = RecoveryKey::create(&read_phrase()?, &password)?.to_string();
    context.print_result(json!({ "recovery_key": key }), &key)
}

/// Lists the user's devices for their names, or none if the command has no network or the ledger is slow.
pub async fn list_known_devices(context: &Context) -> Vec<DeviceInfo> {
    let Some((client, keys)) = context.archive.is_none().then(|| open_account(context).ok()).flatten() else {
        return Vec::new();
    };
    timeout(NAME_TIMEOUT, devices::list_devices(&client, &keys)).await.into_iter().flatten().flatten().collect()
}

async fn list_devices(context: &Context) -> Result<()> {
    let (client, keys) = open_account(context)?;
    let devices = devices::list_devices(&client, &keys).await.map_err(convert_error)?;
    let own_key = keys.signing_key().public_key();
    if devices.iter().any(|device| device.key == own_key && device.is_revoked) {
        print_diagnostic(&format!("warning: {}", FileError::DeviceRevoked));
    }
    let is_unlisted = keys.is_device()
        && devices.iter().all(|device| device.key != own_key)
        && client.get_account_key(own_key).await? != keys.owner_key();
    if is_unlisted || client.may_omit_devices(keys.owner_key()).await? {
        print_diagnostic(&format!("warning: {}", devices::UNLISTED_DEVICES_NOTICE));
    }
    warn_if_phrase_is_stored(context, &keys)?;
    let find_name = |key: PublicKey| match devices.iter().find(|device| device.key == key) {
        Some(device) => device.name.to_string(),
        None => format!("{key:.8}"),
    };
    let current = devices.iter().filter(|device| !device.is_revoked);
    let to_json = |device: &DeviceInfo| {
        json!({
            "name": device.name.as_str(),
            "key": device.key,
            "is_this_device": device.key == own_key,
            "enrolled_by": device.enrolled_by,
            "time": format_time(device.enrollment_time_ms),
        })
    };
    let to_row = |device: &DeviceInfo| {
        [
            format!("{}{}", device.name, if device.key == own_key { " (this device)" } else { "" }),
            format!("{:.8}", device.key),
            format_time(device.enrollment_time_ms).to_string(),
            device.enrolled_by.map_or("the recovery phrase".to_owned(), find_name),
        ]
    };
    let json = json!({ "owner": keys.owner_key(), "devices": Value::from_iter(current.clone().map(to_json)) });
    context.print_result(json, &format_table(["NAME", "KEY", "ENROLLED", "BY"], current.map(to_row)))
}

async fn pair_device(context: &Context) -> Result<()> {
    open_account(context)?;
    let session = open_selected_session(context).await?;
    let (client, keys) = (session.bucket.client(), &session.keys);
    let pairing = Pairing::start(client, keys).await.map_err(convert_error)?;
    print_diagnostic(&format!(
        "Pairing code: {0}\nWithin 10 minutes, run this on the new device, and give the code to nobody else:\n  bucketlog \
         init --pair {0}",
        pairing.code
    ));
    let options = build_vault_options(&session.profile, &session.network, session.bucket.id())?;
    let name = pairing.finish(client, keys, session.access.bucket_index, options).await.map_err(convert_error)?;
    context.print_result(json!({ "name": name.as_str() }), &format!("Enrolled the device {name}."))
}

async fn revoke_device(context: &Context, name: &str, with_enrolled: bool) -> Result<()> {
    let (client, keys) = open_account(context)?;
    let revoked = devices::revoke_device(&client, &keys, name, with_enrolled).await.map_err(convert_error)?;
    let revoked_keys = Vec::from_iter(revoked.iter().map(|device| device.key));
    let names = Vec::from_iter(revoked.iter().map(|device| device.name.as_str())).join(", ");
    let update_bucket = async || {
        let session = open_owner_bucket(context, &client, &keys).await?;
        let granters = if with_enrolled { &revoked_keys[..] } else { &[] };
        let managers = client.remove_managers_appointed_by(keys.signing_key(), granters).await?;
        let namespace = open_namespace(&session).await?;
        let (guests, members) =
            tokio::join!(devices::finish_revocation(&session.bucket, granters), namespace.finish_revocation(granters));
        let (guests, shares) = match (guests.map_err(convert_error)?, members.map_err(convert_error)) {
            (guests, Ok(shares)) => (guests, shares),
            (guests, Err(error)) => {
                describe_removals(&guests, &managers).lines().skip(1).for_each(print_diagnostic);
                return Err(error);
            }
        };
        shares.warnings.iter().for_each(|warning| print_diagnostic(&format!("warning: {warning}")));
        let guests = [guests, shares.removed_keys].concat();
        Ok((guests, managers, shares.left_folders, session.bucket.get_grants().await?, session.bucket.id()))
    };
    let (guests, managers, folders, grants, bucket) = run_on_current_bucket(context, update_bucket).await.with_context(|| {
        format!(
            "the ledger has revoked {names}, but the vault or a shared folder has no new file key yet; repeat this command, \
             with --use-phrase if this device is refused"
        )
    })?;
    let mut text = format!("Revoked {names}.{}", describe_removals(&guests, &managers));
    for folder in &folders {
        let (path, owner) = (folder.path.to_string(), folder.share.access.owner);
        text +=
            &format!("\nLeft the shared folder {path:?} of {owner}; if you expect it, accept its invitation again.");
    }
    if !(grants.writers.is_empty() && grants.readers.is_empty()) {
        text += "\nOther keys still have access; check them with `bucketlog grants`.";
    }
    if client.get_bucket_status(bucket).await.is_ok_and(|status| status.delegation.is_some()) {
        text += "\nThe bucket has a manager; check it with `bucketlog manager`.";
    }
    if with_enrolled {
        text += "\nA revocation does not undo payments, deletions, or moves of files, folders and buckets; check them \
                 with `bucketlog account`, `bucketlog head` and `bucketlog shares`.";
    }
    let to_json = |device: &DeviceInfo| json!({ "name": device.name.as_str(), "key": device.key });
    let revoked = Value::from_iter(revoked.iter().map(to_json));
    let folders = Vec::from_iter(folders.iter().map(|folder| folder.path.to_string()));
    let json =
        json!({ "revoked": revoked, "revoked_keys": guests, "removed_managers": managers, "left_folders": folders });
    context.print_result(json, &text)
}

/// Returns one line for each of `guests` and `managers`, each after a line break.
fn describe_removals(guests: &[PublicKey], managers: &[PublicKey]) -> String {
    let guests = guests.iter().map(|key| format!("\nRevoked the granted key {key}."));
    guests.chain(managers.iter().map(|key| format!("\nRemoved the manager {key}."))).collect()
}

/// Opens the profile's bucket, or the owner's current one if the profile has none or has selected a replaced one.
async fn open_owner_bucket(context: &Context, client: &Client, keys: &Keys) -> Result<Session> {
    let (profile, network) = (context.get_profile()?, *client.network_id());
    if profile.load_access(&network)?.is_some() && !profile.is_pinned(&network) {
        return context.open_session().await;
    }
    let bucket_index =
        client.find_current_bucket_index(keys.signing_key()).await?.context("the owner has no bucket")?;
    let access = bucketlog_vault::BucketAccess { bucket_index, ..keys.derive_owner_access() };
    let bucket = client.open_bucket(access.bucket(), keys.signing_key()).await?;
    Ok(Session { network, profile, keys: keys.clone(), access, bucket })
}

/// Returns the keys of the user that owns the profile's bucket.
fn open_account(context: &Context) -> Result<(Client, Keys)> {
    let client = context.create_transient_client()?;
    let keys = context.load_keys(client.network_id())?.context("this profile has no key; run `bucketlog init`")?;
    let access = context.get_profile()?.load_access(client.network_id())?;
    ensure!(
        access.is_none_or(|access| access.owner == keys.owner_key()),
        "this profile has joined another owner's bucket, and has no devices"
    );
    Ok((client, keys))
}

/// Names the migration on a profile of an earlier release.
fn warn_if_phrase_is_stored(context: &Context, keys: &Keys) -> Result<()> {
    if context.get_profile()?.load_phrase()?.is_some_and(|phrase| Keys::derive(&phrase).owner_key() == keys.owner_key())
    {
        print_diagnostic(
            "warning: this profile stores the recovery phrase, so it cannot be revoked; `bucketlog init --recover` checks \
             that you have the phrase, and replaces it with a device key",
        );
    }
    Ok(())
}
