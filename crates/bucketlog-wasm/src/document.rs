use js_sys::Uint8Array;
use wasm_bindgen::prelude::*;

use crate::convert::Result;
use crate::support::to_bytes;

/// A file in one editor. If another editor changes the file meanwhile, both versions are kept.
#[wasm_bindgen(js_name = VaultDocument)]
pub struct Document(pub(crate) bucketlog_api::Document);

#[wasm_bindgen(js_class = VaultDocument)]
impl Document {
    /// Returns the contents as of this editor's last edit, or `undefined` if the file does not exist.
    #[wasm_bindgen(js_name = getContents, unchecked_return_type = "Uint8Array<ArrayBuffer> | undefined")]
    pub async fn get_contents(&self) -> JsValue {
        self.0.get_contents().await.map(|contents| Uint8Array::from(&contents[..])).into()
    }

    /// Returns their `DocumentInfo.contentId`. If the listing has another, the file has changed elsewhere.
    #[wasm_bindgen(js_name = getContentId)]
    pub async fn get_content_id(&self) -> Option<String> {
        self.0.get_content_id().await
    }

    /// Replaces the contents. A string is stored as UTF-8. On return the edit is durable in this browser, and a session
    /// will save it.
    #[wasm_bindgen(js_name = setContents)]
    pub async fn set_contents(
        &self,
        #[wasm_bindgen(unchecked_param_type = "string | Uint8Array")] contents: JsValue,
    ) -> Result<()> {
        Ok(self.0.set_contents(to_bytes(contents)?.to_vec()).await?)
    }

    /// Like `setContents`, but removes the file unless another editor has changed it. Its history stays.
    #[wasm_bindgen(js_name = removeFile)]
    pub async fn remove_file(&self) -> Result<()> {
        Ok(self.0.remove_file().await?)
    }
}
