//! `switch`, and how other commands continue in the bucket that an import has created.

mod late_writes;
mod shares;

use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use bucketlog_client::{Bucket, Error, ErrorKind, InputError, Refusal};
use bucketlog_proof::bucket_index::{get_first_index, is_share_index};
use bucketlog_proof::file::format_time;
use bucketlog_proof::market::ReplacementState;
use bucketlog_proof::{BucketId, Policy};
use bucketlog_vault::BucketAccess;
use bucketlog_vault::files::FileError;
use serde_json::Value;
use tokio::time::{sleep, timeout};

pub use self::late_writes::copy_late_writes;
use super::files::open_vault;
use super::init::describe_bucket;
use crate::context::{Context, Session};
use crate::output::print_diagnostic;

/// The most successors that one command follows. Release 0.2 could make two buckets name each other.
const MAX_SUCCESSOR_COUNT: usize = 64;
/// How long a command that can continue without the ledger, or without a majority, waits for that.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// A command also asks the ledger for a successor if the primaries take longer than this.
const LEDGER_DELAY: Duration = Duration::from_millis(300);

/// Runs `command`. If that fails because the profile's bucket is replaced, it selects the successor and runs it again.
pub async fn run_on_current_bucket<T>(context: &Context, command: impl AsyncFn() -> Result<T>) -> Result<T> {
    let mut previous_state = ReplacementState::default();
    for _ in 0..MAX_SUCCESSOR_COUNT {
        let error = match command().await {
            Err(error) if context.opened_bucket.get().is_some() => error,
            result => return result,
        };
        let reported_index = match (error.downcast_ref(), error.downcast_ref()) {
            (Some(&FileError::BucketReplaced { bucket_index }), _)
            | (_, Some(&Error::InvalidInput(InputError::BucketReplaced { bucket_index }))) => Some(bucket_index),
            (_, Some(Error::Unavailable(_) | Error::Refused { refusal: Refusal::Unauthorized, .. })) => None,
            _ => return Err(error),
        };
        let Session { network, profile, access, keys, bucket } = context.open_session().await?;
        if profile.is_pinned(&network) {
            return Err(error);
        }
        let request = bucket.client().follow_successors(&access.owner, access.bucket_index, keys.signing_key());
        let is_refused = matches!(error.downcast_ref(), Some(Error::Refused { .. }));
        let bucket_index = match reported_index {
            Some(index) if get_first_index(index) == get_first_index(access.bucket_index) => index,
            // The command has used the bucket of a shared folder, whose successor it finds when it runs again.
            Some(_) => access.bucket_index,
            // The refusal may be a fence's, which is temporary.
            None if is_refused => match bucket.get_successor_index().await {
                Ok(Some(index)) => index,
                Ok(None) if keys.signing_key().public_key() == access.owner => access.bucket_index,
                // Another key's refusal is final unless a fence can have come and gone.
                Ok(None) => match timeout(LOOKUP_TIMEOUT, bucket.client().get_replacement_state(bucket.id())).await {
                    Ok(Ok((state, _))) if state != previous_state => {
                        previous_state = state;
                        access.bucket_index
                    }
                    _ => return Err(error),
                },
                Err(cause) if cause.kind() == ErrorKind::Unavailable => return Err(cause.into()),
                _ => return Err(error),
            },
            None => match timeout(LOOKUP_TIMEOUT, request).await {
                Ok(Ok(index)) if index != access.bucket_index => index,
                _ => return Err(error),
            },
        };
        if bucket_index != access.bucket_index {
            let (client, key) = (bucket.client(), keys.signing_key());
            if let Err(Error::BucketNotFound { .. }) =
                client.open_bucket(BucketId::derive(&access.owner, bucket_index), key).await
            {
                // Its error tells the owner how to choose a bucket.
                client.follow_successors(&access.owner, access.bucket_index, key).await?;
                return Err(error);
            }
            Box::pin(copy_late_writes(context, &context.open_session().await?)).await.with_context(|| {
                format!(
                    "an import has replaced bucket {}, but this profile stays on it until `bucketlog switch`",
                    access.bucket_index
                )
            })?;
            print_diagnostic(&format!(
                "warning: an import has replaced bucket {}, so this profile now uses bucket {bucket_index}",
                access.bucket_index
            ));
            profile.save_access(&network, &BucketAccess { bucket_index, ..access })?;
        }
        if error.downcast_ref::<Error>().is_some_and(|cause| FileError::Client(cause.clone()).is_unconfirmed_change()) {
            return Err(
                error.context("the import may have copied this change; check that before you repeat the command")
            );
        } else if context.streams_to_stdout.get().is_some() {
            return Err(error.context("the output is incomplete; repeat the command"));
        }
    }
    command().await
}

/// Opens the profile's bucket or its last successor, which must have a majority.
pub async fn open_current_session(context: &Context) -> Result<Session> {
    open_checked_session(context, check_not_replaced).await
}

/// Like [`open_current_session`], for a command that needs the ledger and no primary.
pub async fn open_ledger_session(context: &Context) -> Result<Session> {
    let check_session = async |session: &Session| {
        let Session { access, keys, bucket, .. } = session;
        let index = bucket.client().follow_successors(&access.owner, access.bucket_index, keys.signing_key()).await?;
        report_successor(session, Some(index).filter(|index| *index != access.bucket_index))
    };
    open_checked_session(context, check_session).await
}

/// Like [`open_current_session`], for a command that also works without a majority and without the ledger.
pub async fn open_selected_session(context: &Context) -> Result<Session> {
    let check_session = async |session: &Session| {
        let bucket = &session.bucket;
        // Without a majority the ledger's answer suffices, but a delay of both is no answer.
        let wait_for_ledger = async {
            sleep(LEDGER_DELAY + LOOKUP_TIMEOUT).await;
            let agreement = bucket.client().get_agreement(bucket.id()).await.ok()?;
            Some(agreement.successor_index.filter(|index| *index != session.access.bucket_index))
        };
        let successor_index = tokio::select! {
            result = find_successor_index(bucket) => result.ok().flatten(),
            Some(index) = wait_for_ledger => index,
        };
        report_successor(session, successor_index)
    };
    open_checked_session(context, check_session).await
}

/// Fails with [`FileError::BucketReplaced`] if the bucket has a successor, unless the user has selected it by its index.
pub async fn check_not_replaced(session: &Session) -> Result<()> {
    report_successor(session, find_successor_index(&session.bucket).await?)
}

/// Like [`check_not_replaced`], but succeeds if no successor is known after `duration`.
pub async fn check_not_replaced_within(session: &Session, duration: Duration) -> Result<()> {
    let bucket = &session.bucket;
    // The check is slow if it waits for the ledger to confirm the log's successor.
    let read_log = async {
        sleep(LEDGER_DELAY).await;
        let (result, ()) = tokio::join!(timeout(duration, bucket.get_policy()), sleep(duration));
        result.ok()?.ok()?.get_successor_index(&bucket.id()).filter(|index| *index != session.access.bucket_index)
    };
    tokio::select! {
        result = check_not_replaced(session) => result,
        successor_index = read_log => report_successor(session, successor_index),
    }
}

/// Like [`check_not_replaced`], but asks only the ledger, and succeeds if that does not answer.
pub async fn check_ledger_successor(session: &Session) -> Result<()> {
    let answer = timeout(LOOKUP_TIMEOUT, session.bucket.client().get_agreement(session.bucket.id())).await;
    let successor_index = answer.ok().and_then(|result| result.ok()?.successor_index);
    report_successor(session, successor_index.filter(|index| *index != session.access.bucket_index))
}

/// Like [`check_not_replaced`], after a change on the ledger. An import or a switch copies the manager and the term between
/// its fence and its commit, and so may have missed the change.
pub async fn check_no_concurrent_commit(session: &Session) -> Result<()> {
    let (state, agreement) = session.bucket.client().get_replacement_state(session.bucket.id()).await?;
    let may_be_replaced = state.fence_expiry_ms > Some(0) || agreement.successor_index.is_some();
    if may_be_replaced { check_not_replaced(session).await } else { Ok(()) }
}

/// With `bucket_index`, the owner selects the bucket for all devices, and any other key for this profile.
pub async fn switch_bucket(context: &Context, bucket_index: Option<u32>) -> Result<()> {
    let (previous, client) = (context.open_session().await?, context.create_transient_client()?);
    let Session { network, profile, keys, access, .. } = &previous;
    let key = keys.signing_key();
    bucket_index.map_or(Ok(()), check_vault_index)?;
    let is_owner = key.account_key() == access.owner;
    let selected_index = match bucket_index {
        Some(index) => Ok(index),
        None if is_owner => {
            client.find_current_bucket_index(key).await.map(|index| index.unwrap_or(access.bucket_index))
        }
        None => client.follow_successors(&access.owner, access.bucket_index, key).await,
    };
    let selected_index =
        selected_index.context("cannot find the current bucket; pass --bucket-index if it is known")?;
    let session = open_other_bucket(context, &previous, selected_index).await.with_context(|| {
        format!("cannot select bucket {selected_index}; indexes start at 0, and each import adds one")
    })?;
    let (is_replacement, mut share_paths) = (is_owner && bucket_index.is_some(), Vec::new());
    if !is_owner {
        session.bucket.get_successor_index().await?;
        if selected_index != access.bucket_index
            && let Err(error) = Box::pin(copy_late_writes(context, &previous)).await
        {
            print_diagnostic(&format!("warning: {error:#}"));
        }
    } else if !is_replacement {
        client.record_successors(key).await?;
        if selected_index != access.bucket_index
            && !profile.is_pinned(network)
            && let Err(error) = Box::pin(copy_late_writes(context, &previous)).await
        {
            print_diagnostic(&format!("warning: {error:#}"));
        }
    } else {
        share_paths = Box::pin(shares::switch_with_shares(&client, &session)).await?;
    }
    let (json, mut text) = adopt_bucket(&session, is_replacement).await?;
    if !share_paths.is_empty() {
        shares::share_folder_keys(&session).await;
        text += &format!("\nShared folders that were switched too: {}", share_paths.join(", "));
    }
    context.print_result(json, &text)
}

/// Rejects the index of a shared folder's bucket, which no profile may select.
pub fn check_vault_index(bucket_index: u32) -> Result<()> {
    ensure!(
        !is_share_index(bucket_index),
        "--bucket-index {bucket_index} is a shared folder's; pass one of the vault, which also selects its folders"
    );
    Ok(())
}

/// Opens the bucket `bucket_index` of the same owner as `session`.
async fn open_other_bucket(context: &Context, session: &Session, bucket_index: u32) -> Result<Session> {
    let Session { network, profile, keys, access, bucket } = session;
    let access = BucketAccess { bucket_index, ..access.clone() };
    let bucket = context.open_bucket(bucket.client().genesis().clone(), profile, keys, &access).await?;
    Ok(Session { network: *network, profile: profile.clone(), keys: keys.clone(), access, bucket })
}

/// Makes the bucket of `session` the profile's, and describes it. After `is_replacement`, its members get the file key.
pub async fn adopt_bucket(session: &Session, is_replacement: bool) -> Result<(Value, String)> {
    let Session { network, profile, access, bucket, .. } = session;
    profile.save_access(network, access)?;
    profile.save_pin(network, None)?;
    if is_replacement {
        Box::pin(shares::leave_reattached_folders(session)).await?;
    }
    let share_key = async {
        if is_replacement && !bucket.get_policy().await?.has_same_grants(&Policy::default()) {
            open_vault(session).await?.share_file_key().await?;
        }
        anyhow::Ok(())
    };
    if let Err(error) = share_key.await {
        print_diagnostic(&format!("warning: a recently granted key can decrypt only after the next write: {error:#}"));
    }
    let paid_until_ms = bucket.client().get_agreement(bucket.id()).await?.limits.paid_until_ms;
    let (mut json, text) = describe_bucket(bucket);
    (json["bucket_index"], json["paid_until_ms"]) = (access.bucket_index.into(), paid_until_ms.into());
    Ok((json, format!("{text}\nPaid until: {}", format_time(paid_until_ms))))
}

/// For commands that work on a replaced bucket. An unavailable policy is left for the command to report.
pub async fn warn_if_replaced(session: &Session) {
    if let Ok(Some(bucket_index)) = session.bucket.get_successor_index().await {
        print_diagnostic(&format!("warning: {}", FileError::BucketReplaced { bucket_index }));
    }
}

async fn open_checked_session(
    context: &Context,
    check_session: impl AsyncFn(&Session) -> Result<()>,
) -> Result<Session> {
    let open_session = async || {
        let session = context.open_session().await?;
        check_session(&session).await.map(|()| session)
    };
    run_on_current_bucket(context, open_session).await
}

async fn find_successor_index(bucket: &Bucket) -> Result<Option<u32>, Error> {
    let ask_ledger = async {
        sleep(LEDGER_DELAY).await;
        let index = bucket.client().get_agreement(bucket.id()).await.ok()?.successor_index?;
        (BucketId::derive(&bucket.record().owner, index) != bucket.id()).then_some(index)
    };
    tokio::select! {
        result = bucket.get_successor_index() => result,
        Some(index) = ask_ledger => Ok(Some(index)),
    }
}

fn report_successor(session: &Session, successor_index: Option<u32>) -> Result<()> {
    match successor_index.filter(|_| !session.profile.is_pinned(&session.network)) {
        Some(bucket_index) => Err(FileError::BucketReplaced { bucket_index }.into()),
        None => Ok(()),
    }
}
