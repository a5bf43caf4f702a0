//! Keeps a caller's latest membership in a file.

use std::io;
use std::path::PathBuf;

use bucketlog_fs::{PUBLIC_MODE, replace_file};
use bucketlog_proof::{Membership, decode, encode};
use futures::future::BoxFuture;
use tokio::task::spawn_blocking;

use super::MembershipStore;

/// The ledger supplies the membership again, so a missing or damaged file is no error, and neither is a missing directory.
#[derive(Clone, Debug)]
pub struct MembershipFile(pub PathBuf);

impl MembershipFile {
    fn read_membership(&self) -> Option<Membership> {
        decode(&std::fs::read(&self.0).ok()?).ok()
    }
}

impl MembershipStore for MembershipFile {
    fn load_membership(&self) -> BoxFuture<'_, Option<Membership>> {
        let file = self.clone();
        Box::pin(async { spawn_blocking(move || file.read_membership()).await.ok()? })
    }

    fn save_membership<'a>(&'a self, membership: &'a Membership) -> BoxFuture<'a, ()> {
        let (path, contents) = (self.0.clone(), encode(membership));
        Box::pin(async {
            let result = spawn_blocking(move || replace_file(&path, &contents, PUBLIC_MODE)).await;
            if let Err(error) = result.unwrap_or_else(|error| Err(error.into()))
                && error.kind() != io::ErrorKind::NotFound
            {
                tracing::warn!(%error, file = %self.0.display(), "cannot store the ledger's nodes");
            }
        })
    }
}
