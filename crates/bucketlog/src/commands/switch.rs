//! `switch`, and how other commands continue in the bucket that an import has created.

use anyhow::{Context as _, Result};
use bucketlog_client::Client;
use bucketlog_proof::{BucketId, SigningKey};
use bucketlog_vault::BucketAccess;
use bucketlog_vault::files::FileError;
use futures::future::try_join_all;

use super::init::describe_bucket;
use crate::context::{Context, Session};
use crate::output::print_diagnostic;

/// The most successors that one command follows. Concurrent switches could make two buckets name each other.
const MAX_SUCCESSOR_COUNT: usize = 64;

/// Runs `command`. If that finds the profile's bucket replaced, it selects the successor and runs it again.
pub async fn run_on_current_bucket<T>(context: &Context, command: impl AsyncFn() -> Result<T>) -> Result<T> {
    for _ in 0..MAX_SUCCESSOR_COUNT {
        let result = command().await;
        let Some(&FileError::BucketReplaced { bucket_index }) =
            result.as_ref().err().and_then(|error| error.downcast_ref())
        else {
            return result;
        };
        let Session { network, profile, access, .. } = context.open_session().await?;
        print_diagnostic(&format!(
            "warning: an import has replaced bucket {0}, so this profile now uses bucket {bucket_index}; what was saved \
             after the export stays in the old one, which `bucketlog init --recover --bucket-index {0}` reads",
            access.bucket_index
        ));
        profile.save_access(&network, &BucketAccess { bucket_index, ..access })?;
    }
    command().await
}

/// Opens the profile's bucket or its last successor.
pub async fn open_current_session(context: &Context) -> Result<Session> {
    let open_session = async || {
        let session = context.open_session().await?;
        check_not_replaced(&session).await.map(|()| session)
    };
    run_on_current_bucket(context, open_session).await
}

/// Fails with [`FileError::BucketReplaced`] if the bucket has a successor, unless the user has selected it by its index.
pub async fn check_not_replaced(session: &Session) -> Result<()> {
    let successor_index = session.bucket.get_successor_index().await?;
    match successor_index.filter(|_| !session.profile.is_pinned(&session.network)) {
        Some(bucket_index) => Err(FileError::BucketReplaced { bucket_index }.into()),
        None => Ok(()),
    }
}

/// With `bucket_index`, the owner selects the bucket for all devices, and any other key for this profile.
pub async fn switch_bucket(context: &Context, bucket_index: Option<u32>) -> Result<()> {
    let (Session { network, profile, keys, access, .. }, client) =
        (context.open_session().await?, context.create_transient_client()?);
    let key = keys.signing_key();
    let is_owner = key.public_key() == access.owner;
    let find_current = async {
        match is_owner {
            true => Ok(client.find_current_bucket_index(key).await?.unwrap_or(access.bucket_index)),
            false => client.follow_successors(&access.owner, access.bucket_index, key).await,
        }
    };
    let (bucket_index, current_index) = match bucket_index {
        Some(index) if is_owner => (index, find_current.await.ok()),
        Some(index) => (index, None),
        None => {
            (find_current.await.context("cannot find the current bucket; pass --bucket-index if it is known")?, None)
        }
    };
    let access = BucketAccess { bucket_index, ..access };
    let bucket = context.open_bucket(client.genesis().clone(), &profile, &keys, &access).await;
    let bucket = bucket.with_context(|| {
        format!("cannot select bucket {bucket_index}; indexes start at 0, and each import adds one")
    })?;
    let is_replaced = bucket.get_successor_index().await?.is_some();
    if is_owner {
        let current_index = current_index.unwrap_or(bucket_index);
        if is_replaced || current_index != bucket_index {
            bucket.copy_access(&client.open_owned_bucket(key, current_index).await?).await?;
        }
        replace_other_buckets(&client, key, bucket_index, bucket_index.max(current_index)).await?;
    }
    profile.save_access(&network, &access)?;
    profile.set_pinned(&network, false)?;
    let (mut json, text) = describe_bucket(&bucket);
    json["bucket_index"] = bucket_index.into();
    context.print_result(json, &text)
}

/// Makes `bucket_index` the successor of each other bucket up to `last_index` that has none.
pub async fn replace_other_buckets(
    client: &Client,
    owner: &SigningKey,
    bucket_index: u32,
    last_index: u32,
) -> Result<()> {
    let replace_bucket = async |index: u32| {
        let result = client.replace_bucket(owner, index, bucket_index).await;
        result.with_context(|| format!("bucket {index} is still writable; run `bucketlog switch` to make it read-only"))
    };
    try_join_all((0..=last_index).filter(|index| *index != bucket_index).map(replace_bucket)).await.map(drop)
}

/// For commands that work on a replaced bucket. An unavailable policy is left for the command to report.
pub async fn warn_if_replaced(session: &Session) {
    if let Ok(Some(bucket_index)) = session.bucket.get_successor_index().await {
        print_diagnostic(&format!("warning: {}", FileError::BucketReplaced { bucket_index }));
    }
}

/// Returns the index after that of the profile's bucket, if the ledger has such a bucket.
pub async fn find_later_bucket(context: &Context) -> Result<Option<u32>> {
    let client = context.create_transient_client()?;
    let access = context.get_profile()?.load_access(client.network_id())?.context("the profile has no bucket")?;
    let bucket_index = access.bucket_index.checked_add(1).context("the bucket has the highest index")?;
    Ok(client.ledger().get_bucket(BucketId::derive(&access.owner, bucket_index)).await?.map(|_| bucket_index))
}
