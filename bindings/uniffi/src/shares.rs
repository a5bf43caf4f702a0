//! Shared folders.

use bucketlog_api::{Access, ShareInfo};

use crate::runtime::export_calls;
use crate::session::Session;

#[uniffi::export]
impl Session {
    /// Returns the identity with which other users share folders with this one.
    pub fn get_identity(&self) -> String {
        self.0.get_identity()
    }
}

export_calls!(Session {
    /// Gives the user `identity` access to the directory `path`, and returns the invitation.
    fn share_folder(path: String, identity: String, access: Access) -> String = (&path, &identity, access);
    /// Returns the request with which the vault's payer creates the bucket of the shared folder `path`.
    fn create_share_request(path: String) -> String = (&path);
    /// Attaches a folder at `path`, and returns its owner's identity. With `owner`, it refuses other users' invitations.
    #[uniffi::method(default(owner = None))]
    fn accept_share(invitation: String, path: String, owner: Option<String>) -> String = (&invitation, &path, owner.as_deref());
    /// Ends the access of the user `identity`, who cannot decrypt what is written after this returns.
    fn unshare_folder(path: String, identity: String) -> () = (&path, &identity);
    /// Lists the user's own and accepted shared folders.
    fn list_shares() -> Vec<ShareInfo> = ();
});
