//! `key`, `grant`, `revoke`, `grants` and `join`.

use std::cell::Cell;
use std::path::Path;

use anyhow::{Context as _, Result, anyhow, ensure};
use bucketlog_proof::PublicKey;
use bucketlog_proof::policy::KeyAccess;
use bucketlog_vault::{BucketAccess, Invitation, InvitationError};
use serde_json::json;

use super::files::{convert_error, open_vault};
use super::init::describe_bucket;
use super::read_input;
use super::switch::{open_current_session, run_on_current_bucket};
use crate::context::{Context, Session};
use crate::output::format_table;

const MAX_INVITATION_BYTES: usize = 4 << 20;
/// Separates an invitation from the hex digits of the file keys, if the log could not take them.
const FILE_KEYS_SEPARATOR: char = '.';

pub fn print_key(context: &Context) -> Result<()> {
    let key = context.load_or_create_keys()?.owner_key();
    context.print_result(json!({ "key": key }), &key.to_string())
}

pub async fn grant_key(context: &Context, key: PublicKey, access: KeyAccess) -> Result<()> {
    run_on_current_bucket(context, async || invite_key(context, key, access).await).await
}

async fn invite_key(context: &Context, key: PublicKey, access: KeyAccess) -> Result<()> {
    let session = open_owner_session(context, &key).await?;
    let mut invitation =
        Invitation::create(&session.keys, session.access.bucket_index, &session.network, key)?.to_string();
    let sequence = session.bucket.set_access(key, Some(access)).await?.sequence;
    let vault = open_vault(&session).await?;
    match vault.share_file_key().await {
        // A full or unpaid bucket accepts a policy but no key entry.
        Err(error) if error.is_refused_by_majority() => {
            let file_keys = vault.seal_file_keys().await.map_err(convert_error)?;
            invitation = format!("{invitation}{FILE_KEYS_SEPARATOR}{}", hex::encode(file_keys));
        }
        result => result.map_err(convert_error)?,
    }
    let text = format!(
        "Granted in entry {sequence}. On the other profile, run this with your `bucketlog key` as KEY:\n  bucketlog join --owner KEY {invitation}"
    );
    context.print_result(json!({ "sequence": sequence, "invitation": invitation }), &text)
}

/// An auditor is a reader that gets neither an invitation nor a file key.
pub async fn grant_auditor(context: &Context, key: PublicKey) -> Result<()> {
    let grant_access = async || {
        let bucket = open_owner_session(context, &key).await?.bucket;
        // An auditor that has a bucket of its own signs with the group key of its devices.
        let saved = match bucket.client().get_member_key(key).await? == key {
            true => bucket.set_access(key, Some(KeyAccess::Audit)).await?,
            false => bucket.set_member_access(key, Some(KeyAccess::Audit)).await?,
        };
        Ok((bucket.id(), saved.sequence))
    };
    let (bucket, sequence) = run_on_current_bucket(context, grant_access).await?;
    let text =
        format!("Granted in entry {sequence}. On the auditor's profile, run:\n  bucketlog audit --bucket {bucket}");
    context.print_result(json!({ "sequence": sequence, "bucket": bucket }), &text)
}

/// It reads no file metadata, which the key may have damaged. The next write of a file replaces the file key.
pub async fn revoke_key(context: &Context, key: PublicKey) -> Result<()> {
    let has_access = Cell::new(false);
    let revoke_access = async || {
        let session = open_owner_session(context, &key).await?;
        has_access.set(has_access.get() || session.bucket.get_grants().await?.may_read(&session.access.owner, &key));
        // The entry also outdates every grant that is not confirmed yet.
        Ok(session.bucket.revoke_key(key).await?.sequence)
    };
    let sequence = run_on_current_bucket(context, revoke_access).await?;
    ensure!(
        has_access.get(),
        "key {key} has no access to revoke, and no unconfirmed grant can give it any now; `bucketlog grants` lists \
         the keys that have"
    );
    context.print_result(json!({ "sequence": sequence }), &format!("Revoked in entry {sequence}."))
}

pub async fn list_grants(context: &Context) -> Result<()> {
    let session = open_current_session(context).await?;
    let policy = session.bucket.get_grants().await?;
    let owner = session.access.owner;
    let (deleters, writers): (Vec<_>, Vec<_>) =
        policy.writers.iter().copied().partition(|key| policy.may_delete(&owner, key));
    let (auditors, readers): (Vec<_>, Vec<_>) =
        policy.readers.iter().copied().partition(|key| policy.is_auditor(&owner, key));
    let roles = [
        ("owner", &[owner][..]),
        ("writer, deleter", &deleters),
        ("writer", &writers),
        ("reader", &readers),
        ("auditor", &auditors),
    ];
    let rows = roles.iter().flat_map(|(role, keys)| keys.iter().map(|key| [key.to_string(), role.to_string()]));
    let mut json = json!({ "owner": owner, "writers": policy.writers, "readers": policy.readers });
    if !deleters.is_empty() {
        json["deleters"] = json!(deleters);
    }
    if !auditors.is_empty() {
        json["auditors"] = json!(auditors);
    }
    context.print_result(json, &format_table(["KEY", "ACCESS"], rows))
}

pub async fn join_bucket(context: &Context, mut invitation: String, owner: Option<PublicKey>) -> Result<()> {
    if invitation == "-" {
        invitation = String::from_utf8_lossy(&read_input(Path::new("-"), MAX_INVITATION_BYTES)?).into_owned();
    }
    let (genesis, profile) = (context.load_genesis()?, context.get_profile()?);
    let network = genesis.network_id();
    let keys = context.load_keys(&network)?.context("this profile has no key; check --profile")?;
    let (invitation, file_keys) = invitation.split_once(FILE_KEYS_SEPARATOR).unwrap_or((&invitation, ""));
    let file_keys = hex::decode(String::from_iter(file_keys.split_whitespace())).or(Err(InvitationError::Malformed))?;
    let invitation: Invitation = invitation.parse()?;
    let is_for_this_user = invitation.get_recipient() == keys.owner_key();
    if let Some(current) =
        profile.load_access(&network)?.filter(|access| access.owner == keys.owner_key() && is_for_this_user)
    {
        return Err(report_second_bucket(&current));
    }
    let access = invitation.accept(&keys, &network)?;
    // The messages have no complete key to copy, because only one from another source authenticates the sender.
    let owner = owner.or(profile.load_access(&network)?.map(|access| access.owner)).context(
        "anyone who knows this profile's key can invite it, and then read what it stores; ask the person whose bucket \
         you expect for the output of `bucketlog key`, and pass that as --owner",
    )?;
    ensure!(
        access.owner == owner,
        "the invitation is from key {:.12}, but the expected owner is {owner}",
        access.owner
    );
    if let Some(current) = profile.load_access(&network)?.filter(|current| current.owner != owner) {
        return Err(report_second_bucket(&current));
    }
    let bucket = context.open_bucket(genesis, &profile, &keys, &access).await?;
    let previous =
        context.open_session().await.ok().filter(|previous| previous.access.bucket_index != access.bucket_index);
    profile.save_access(&network, &access)?;
    if !file_keys.is_empty() {
        profile.save_file_keys(&network, &file_keys)?;
    }
    if let Some(previous) = previous
        && let Err(error) = Box::pin(super::switch::copy_late_writes(context, &previous)).await
    {
        crate::output::print_diagnostic(&format!("warning: {error:#}"));
    }
    let (json, text) = describe_bucket(&bucket);
    context.print_result(json, &text)
}

/// Opens the bucket in order to change the access of `key`.
async fn open_owner_session(context: &Context, key: &PublicKey) -> Result<Session> {
    let session = open_current_session(context).await?;
    let owner = session.access.owner;
    ensure!(session.keys.owner_key() == owner, "only the bucket's owner, key {owner}, changes access");
    ensure!(*key != owner, "key {key} is the owner's, which always has access; pass the other profile's key");
    let is_device = *key == session.keys.device_key() || session.bucket.get_grants().await?.has_device(key);
    ensure!(!is_device, "key {key} is a device of the owner; see `bucketlog devices revoke`");
    Ok(session)
}

fn report_second_bucket(current: &BucketAccess) -> anyhow::Error {
    anyhow!(
        "a profile has one bucket on each network, and this one has bucket {:.12}; to use a folder of another user beside \
         it, ask for `bucketlog share`, or else run `bucketlog key` with another --profile and have that key granted",
        current.bucket()
    )
}
