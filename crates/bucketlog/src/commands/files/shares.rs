//! `identity`, `share`, `accept`, `unshare` and `shares`.

use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use bucketlog_client::Bucket;
use bucketlog_proof::policy::KeyAccess;
use bucketlog_proof::{BucketId, PublicKey};
use bucketlog_vault::files::{FileError, Member, Namespace, OwnShare, ShareStatus, VaultPath};
use clap::Subcommand;
use serde_json::{Value, json};

use super::{convert_error, create_path_parser, format_path, open_namespace, show_progress};
use crate::commands::market::warn_of_shorter_term;
use crate::commands::read_input;
use crate::context::{Context, Session};
use crate::output::{format_table, print_diagnostic};

/// An invitation to a full bucket has its file keys, which take at most one entry, as hex digits.
const MAX_INVITATION_BYTES: usize = 4 << 20;

#[derive(Clone, Subcommand)]
pub enum ShareCommand {
    /// Show the identity with which other users share folders with you; it is the same on all of your devices
    Identity,
    /// Give another user access to a directory, and print the invitation; repeat it to resume or to change the access
    Share {
        /// The directory, which moves into a bucket of its own
        #[arg(value_parser = create_path_parser())]
        remote: VaultPath,
        /// The output of the other user's `bucketlog identity`
        #[arg(required_unless_present = "request")]
        identity: Option<PublicKey>,
        /// Allow no changes
        #[arg(long)]
        read_only: bool,
        /// Also allow the permanent deletion of old versions, by `rm` and `gc`
        #[arg(long, conflicts_with = "read_only")]
        delete: bool,
        /// Only print the request with which the account that pays for your vault creates that bucket
        #[arg(long)]
        request: bool,
    },
    /// Attach the folder of an invitation from `share`, for all of your devices
    Accept {
        /// The invitation; `-` is stdin
        invitation: String,
        /// The folder's path in your vault, which must be new or an empty directory
        #[arg(value_parser = create_path_parser())]
        remote: VaultPath,
        /// Refuse the invitation unless it is from this identity
        #[arg(long, value_name = "IDENTITY")]
        owner: Option<PublicKey>,
    },
    /// End a user's access to one of your shared folders
    Unshare {
        /// The shared folder
        #[arg(value_parser = create_path_parser())]
        remote: VaultPath,
        /// The user, as `shares` lists it
        identity: PublicKey,
    },
    /// List the shared folders and their members
    Shares,
}

impl ShareCommand {
    /// Replaces an argument `-` by stdin, which a repeat of the command could not read again.
    pub fn read_stdin(&mut self) -> Result<()> {
        if let Self::Accept { invitation, .. } = self
            && invitation == "-"
        {
            let bytes = read_input(Path::new("-"), MAX_INVITATION_BYTES)?;
            *invitation = String::from_utf8_lossy(&bytes).trim_start_matches('\u{feff}').to_owned();
        }
        Ok(())
    }
}

pub async fn run_share_command(context: &Context, namespace: &Namespace, command: ShareCommand) -> Result<()> {
    match command {
        ShareCommand::Identity => {
            let identity = namespace.get_identity();
            context.print_result(json!({ "identity": identity }), &identity.to_string())
        }
        ShareCommand::Share { remote, identity: Some(identity), read_only, delete, request: false } => {
            let access = match (read_only, delete) {
                (true, _) => KeyAccess::Read,
                (_, true) => KeyAccess::Delete,
                _ => KeyAccess::Write,
            };
            let is_new = namespace.find_attachment(&remote).is_none_or(|attachment| attachment.number.is_none());
            let invitation =
                show_progress(namespace, "Moving", namespace.share_folder(&remote, identity, access)).await?;
            if is_new
                && let Some(attachment) = namespace.find_attachment(&remote)
                && let Ok(client) = context.create_transient_client()
                && let Ok(Some(vault)) = context.get_profile()?.load_access(client.network_id())
            {
                warn_of_shorter_term(&client, vault.bucket(), attachment.share.access.bucket()).await;
            }
            if !context.json {
                print_diagnostic("Send this invitation to the user, who runs `bucketlog accept INVITATION PATH`.");
            }
            context.print_result(json!({ "invitation": invitation, "path": remote.to_string() }), &invitation)
        }
        ShareCommand::Share { remote, .. } => {
            let request = namespace.create_share_request(&remote).await.map_err(convert_error)?.to_string();
            print_diagnostic(
                "Send this request to the payer. After its `account create-buckets`, run `bucketlog share` without --request.",
            );
            context.print_result(json!({ "request": request }), &request)
        }
        ShareCommand::Accept { invitation, remote, owner } => {
            let owner =
                namespace.accept_share(&invitation, &remote, owner).await.map_err(convert_error)?.share.access.owner;
            let text = format!(
                "Attached {}. Its owner, who can read all that you store there, is {owner}.",
                format_path(&remote)
            );
            context.print_result(json!({ "path": remote.to_string(), "owner": owner }), &text)
        }
        ShareCommand::Unshare { remote, identity } => {
            let (was_member, path) =
                (namespace.unshare_folder(&remote, identity).await.map_err(convert_error)?, format_path(&remote));
            ensure!(was_member, "{identity} is not a member of {path}; `bucketlog shares` lists the members");
            let text = format!("{identity} has no access to {path} any more, and cannot decrypt later changes.");
            context.print_result(json!({ "path": remote.to_string(), "identity": identity }), &text)
        }
        ShareCommand::Shares => list_shares(context, namespace).await,
    }
}

/// Lists the buckets of the user's own shared folders. With `allows_cache`, an outage of both the ledger and the vault is no error.
pub async fn list_own_shares(session: &Session, allows_cache: bool) -> Result<Vec<OwnShare>> {
    let shares = open_namespace(session).await?.list_own_shares(allows_cache).await;
    let shares = shares.map_err(convert_error).context("cannot list the shared folders")?;
    for (_, name) in shares.iter().filter(|share| share.is_lost).map(describe_own_share) {
        print_diagnostic(&format!(
            "warning: the ledger has lost the bucket of the {name}; run `bucketlog export` and `bucketlog import`"
        ));
    }
    Ok(shares)
}

/// Returns the current bucket of the user's shared folder `path`.
pub async fn find_own_share(session: &Session, path: &VaultPath) -> Result<BucketId> {
    let namespace = open_namespace(session).await?;
    namespace.vault().refresh().await.map_err(convert_error)?;
    let mut shares = namespace.list_own_shares(false).await.map_err(convert_error)?.into_iter();
    let share = shares.find(|share| share.path.as_ref() == Some(path));
    Ok(share
        .with_context(|| format!("{path} is none of your own shared folders; `bucketlog shares` lists them"))?
        .bucket
        .id())
}

/// Returns the session's buckets that may have receipts, its current one first.
pub async fn open_buckets_with_receipts(session: &Session) -> Result<Vec<Bucket>> {
    Ok(open_namespace(session).await?.open_buckets_with_receipts(&session.bucket).await?)
}

/// Returns the JSON keys that identify `share`, and its name for a message.
pub fn describe_own_share(OwnShare { path, bucket, .. }: &OwnShare) -> (Value, String) {
    let name = path.as_ref().map_or_else(|| format!("in bucket {:.12}", bucket.id()), format_path);
    (json!({ "path": path.as_ref().map(VaultPath::to_string), "bucket": bucket.id() }), format!("shared folder {name}"))
}

async fn list_shares(context: &Context, namespace: &Namespace) -> Result<()> {
    let (mut shares, mut rows, mut first_error) = (Vec::new(), Vec::new(), None);
    let statuses = namespace.list_shares().await.map_err(convert_error)?;
    let is_listed = |share: &OwnShare| {
        statuses.iter().any(|status| status.attachment.share.access.data_key == share.access.data_key)
    };
    let mut detached = namespace.list_own_shares(false).await.map_err(convert_error)?;
    detached.retain(|share| !is_listed(share));
    for ShareStatus { attachment, members } in statuses {
        let state = match &members {
            Ok(_) if attachment.number.is_none() => "unfinished",
            Ok(_) => "active",
            Err(FileError::ShareEnded { .. }) => "ended",
            Err(_) => "unavailable",
        };
        let (bucket, members) = members.unwrap_or_else(|error| {
            first_error = first_error.take().or((state != "ended").then_some(error));
            (attachment.share.access.bucket(), Vec::new())
        });
        let (owner, is_own) = (attachment.share.access.owner, namespace.is_own(&attachment));
        let to_json =
            |member: &Member| json!({ "identity": member.identity, "access": get_access_name(member.access) });
        shares.push(json!({
            "path": attachment.path.to_string(),
            "bucket": bucket,
            "owner": owner,
            "is_own": is_own,
            "state": state,
            "members": Value::from_iter(members.iter().map(to_json)),
        }));
        let format_user =
            |user: PublicKey| if user == namespace.get_identity() { "you".to_owned() } else { user.to_string() };
        rows.push([format_path(&attachment.path), state.to_owned(), "owner".to_owned(), format_user(owner)]);
        let to_row = |member: &Member| {
            [String::new(), String::new(), get_access_name(member.access).to_owned(), format_user(member.identity)]
        };
        rows.extend(members.iter().map(to_row));
    }
    let mut text = match rows.is_empty() {
        true => "No folder is shared.".to_owned(),
        false => format_table(["PATH", "STATE", "ACCESS", "USER"], rows),
    };
    for id in detached.iter().map(|share| share.bucket.id()) {
        text += &format!(
            "\nBucket {id} is a shared folder that this state of the vault lacks; `bucketlog delete-bucket --current` ends it."
        );
        shares.push(json!({ "path": null, "bucket": id, "owner": namespace.get_identity(), "is_own": true, "state": "detached", "members": [] }));
    }
    context.print_result(json!({ "shares": shares }), &text)?;
    first_error.map_or(Ok(()), |error| Err(convert_error(error)))
}

fn get_access_name(access: KeyAccess) -> &'static str {
    match access {
        KeyAccess::Audit => "audit",
        KeyAccess::Read => "read",
        KeyAccess::Write => "write",
        KeyAccess::Delete => "delete",
    }
}
