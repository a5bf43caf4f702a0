//! Shared folders.

use bucketlog_files::{FileError, Member, ShareStatus, VaultPath};
use bucketlog_proof::PublicKey;
use bucketlog_proof::policy::KeyAccess;

use crate::{Access, Error, Grant, Result, Session, ShareInfo, ShareState};

impl Session {
    /// Returns the identity with which other users share folders with this one. It is the same on all of the user's devices.
    pub fn get_identity(&self) -> String {
        self.get_namespace().get_identity().to_string()
    }

    /// Gives the user `identity` access to the directory `path`, which is created if it is missing, and returns the invitation
    /// for [`Self::accept_share`]. Only that user can use it. A repeat resumes the call, or changes the access.
    ///
    /// The directory moves into a bucket of its own. If a company pays for the vault, this fails with
    /// [`crate::ErrorKind::PaymentRequired`] until that has submitted the result of [`Self::create_share_request`].
    pub async fn share_folder(&self, path: &str, identity: &str, access: Access) -> Result<String> {
        let (path, identity) = (parse_folder_path(path)?, parse_identity("identity", identity)?);
        self.create_missing_directory(&path).await?;
        let _guard = self.synchronizer.start_upload();
        let result = self.get_namespace().share_folder(&path, identity, access.into()).await;
        self.synchronizer.report_queue_change();
        Ok(result?)
    }

    /// Returns the user's consent to the bucket of the shared folder `path`, which a company submits like a sign-up request.
    pub async fn create_share_request(&self, path: &str) -> Result<String> {
        let path = parse_folder_path(path)?;
        self.create_missing_directory(&path).await?;
        Ok(self.get_namespace().create_share_request(&path).await?.to_string())
    }

    /// Attaches the folder of `invitation` at `path`, which must be new or an empty directory, and returns its owner's identity.
    ///
    /// Anyone can invite an identity, and then read what it stores there. With `owner`, it refuses other users' invitations.
    pub async fn accept_share(&self, invitation: &str, path: &str, owner: Option<&str>) -> Result<String> {
        let owner = owner.map(|owner| parse_identity("owner", owner)).transpose()?;
        let result = self.get_namespace().accept_share(invitation, &parse_folder_path(path)?, owner).await;
        self.synchronizer.report_queue_change();
        Ok(result?.share.access.owner.to_string())
    }

    /// Ends the access of the user `identity` to the shared folder `path`. It cannot decrypt what is written after this returns.
    pub async fn unshare_folder(&self, path: &str, identity: &str) -> Result<()> {
        Ok(self
            .get_namespace()
            .unshare_folder(&path.parse()?, parse_identity("identity", identity)?)
            .await
            .map(drop)?)
    }

    /// Lists the user's own and accepted shared folders by path. [`Self::remove_tree`] leaves an accepted one.
    pub async fn list_shares(&self) -> Result<Vec<ShareInfo>> {
        let namespace = self.get_namespace();
        let describe_share = |ShareStatus { attachment, members }| {
            let state = match &members {
                Ok(_) if attachment.number.is_none() => ShareState::Unfinished,
                Ok(_) => ShareState::Active,
                Err(FileError::ShareEnded { .. }) => ShareState::Ended,
                Err(_) => ShareState::Unavailable,
            };
            let to_grant = |Member { identity, access }| Grant { key: identity.to_string(), access: access.into() };
            ShareInfo {
                path: attachment.path.to_string(),
                owner: attachment.share.access.owner.to_string(),
                state,
                members: members.into_iter().flat_map(|(_, members)| members).map(to_grant).collect(),
            }
        };
        Ok(namespace.list_shares().await?.into_iter().map(describe_share).collect())
    }

    async fn create_missing_directory(&self, path: &VaultPath) -> Result<()> {
        let vault = self.get_namespace().vault().clone();
        vault.refresh().await?;
        if !path.is_root() && vault.get_item(path).is_none() && vault.check_detached(path).is_ok() {
            vault.create_directory(path).await?;
        }
        Ok(())
    }
}

/// Refuses the last name `.`, with which a name that an application appends to a directory would select that directory.
fn parse_folder_path(path: &str) -> Result<VaultPath> {
    if path.split('/').rfind(|name| !name.is_empty()).is_none_or(|name| name == ".") {
        let message =
            format!("the path {path:?} does not end with the name of a folder; the root and `.` cannot be shared");
        return Err(FileError::InvalidInput(message).into());
    }
    Ok(path.parse()?)
}

impl From<Access> for KeyAccess {
    fn from(access: Access) -> Self {
        match access {
            Access::Audit => Self::Audit,
            Access::Read => Self::Read,
            Access::Write => Self::Write,
            Access::Delete => Self::Delete,
        }
    }
}

impl From<KeyAccess> for Access {
    fn from(access: KeyAccess) -> Self {
        match access {
            KeyAccess::Audit => Self::Audit,
            KeyAccess::Read => Self::Read,
            KeyAccess::Write => Self::Write,
            KeyAccess::Delete => Self::Delete,
        }
    }
}

fn parse_identity(name: &str, text: &str) -> Result<PublicKey> {
    text.trim().parse().map_err(|error| Error::from_argument(name, error))
}

#[cfg(test)]
mod tests {
    use super::parse_folder_path;

    #[test]
    fn folder_path_ends_with_a_name() {
        for path in ["", "/", ".", "./", "/./.", "..", "notes/.", "notes/./", "notes/.//.", "notes/.."] {
            assert!(parse_folder_path(path).is_err(), "{path:?}");
        }
        assert_eq!(parse_folder_path("./notes/.trip/").unwrap().to_string(), "notes/.trip");
    }
}
