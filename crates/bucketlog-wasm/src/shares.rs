use wasm_bindgen::prelude::*;

use crate::convert::{Result, parse_argument, parse_text, to_value};
use crate::session::Session;
use crate::support::Text;

#[wasm_bindgen]
impl Session {
    /// Returns the identity with which other users share folders with this one. It is the same on all of the user's devices.
    #[wasm_bindgen(js_name = getIdentity)]
    pub fn get_identity(&self) -> String {
        self.0.get_identity()
    }

    /// Gives the user `identity` access to the directory `path`, and returns the invitation for `acceptShare`. If a company
    /// pays for the vault, it fails with `payment_required` until that has submitted the result of `createShareRequest`.
    #[wasm_bindgen(js_name = shareFolder)]
    pub async fn share_folder(
        &self,
        path: Text,
        identity: Text,
        #[wasm_bindgen(unchecked_param_type = "Access")] access: JsValue,
    ) -> Result<String> {
        let (path, identity) = (parse_text("path", path)?, parse_text("identity", identity)?);
        Ok(self.0.share_folder(&path, &identity, parse_argument("access", access)?).await?)
    }

    /// Returns the user's consent to the bucket of the shared folder `path`, which a company submits like a sign-up request.
    #[wasm_bindgen(js_name = createShareRequest)]
    pub async fn create_share_request(&self, path: Text) -> Result<String> {
        Ok(self.0.create_share_request(&parse_text("path", path)?).await?)
    }

    /// Attaches the folder of `invitation` at the new `path`, and returns its owner's identity, which must be `owner` if that
    /// is given.
    #[wasm_bindgen(js_name = acceptShare)]
    pub async fn accept_share(&self, invitation: Text, path: Text, owner: Option<Text>) -> Result<String> {
        let owner = owner.map(|owner| parse_text("owner", owner)).transpose()?;
        let (invitation, path) = (parse_text("invitation", invitation)?, parse_text("path", path)?);
        Ok(self.0.accept_share(&invitation, &path, owner.as_deref()).await?)
    }

    /// Ends the access of the user `identity` to the shared folder `path`. It cannot decrypt what is written after this returns.
    #[wasm_bindgen(js_name = unshareFolder)]
    pub async fn unshare_folder(&self, path: Text, identity: Text) -> Result<()> {
        Ok(self.0.unshare_folder(&parse_text("path", path)?, &parse_text("identity", identity)?).await?)
    }

    /// Lists the user's own and accepted shared folders by path. `removeTree` leaves an accepted one.
    #[wasm_bindgen(js_name = listShares, unchecked_return_type = "ShareInfo[]")]
    pub async fn list_shares(&self) -> Result<JsValue> {
        to_value(&self.0.list_shares().await?)
    }
}
