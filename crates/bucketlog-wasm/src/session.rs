use wasm_bindgen::prelude::*;

use crate::convert::{Result, create_stream, parse_argument, parse_text, run_until_aborted, to_value};
use crate::document::Document;
use crate::support::{Integer, Signal, Text};

/// A vault in this browser. Until it is closed, it saves the queued edits, receives the changes of other tabs and devices,
/// disputes lapsed receipts, and follows an import. Paths are relative to the vault's root, which is `/`.
#[wasm_bindgen]
pub struct Session(pub(crate) bucketlog_api::Session);

#[wasm_bindgen]
impl Session {
    /// Ends the background work and all waits. Queued edits stay for the next session.
    pub fn close(&self) {
        self.0.close();
    }

    /// Ends the delay after a failure. Call it on the `online` event.
    #[wasm_bindgen(js_name = retryNow)]
    pub fn retry_now(&self) {
        self.0.retry_now();
    }

    /// Returns the ID of the bucket, which changes with an import.
    #[wasm_bindgen(js_name = getBucketId)]
    pub fn get_bucket_id(&self) -> String {
        self.0.get_bucket_id()
    }

    /// Returns the last error, the failed edits and the evidence.
    #[wasm_bindgen(js_name = getStatus, unchecked_return_type = "Status")]
    pub fn get_status(&self) -> Result<JsValue> {
        to_value(&self.0.get_status())
    }

    /// Returns the status once its revision exceeds `revision`, or the session is closed.
    #[wasm_bindgen(js_name = waitForStatus, unchecked_return_type = "Status")]
    pub async fn wait_for_status(&self, revision: Integer, signal: Option<Signal>) -> Result<JsValue> {
        let revision = parse_argument("revision", revision)?;
        run_until_aborted(signal, async { to_value(&self.0.wait_for_status(revision).await) }).await
    }

    /// Lists the regular files in the tree `root` by path, and those whose removal is not yet saved. It works offline.
    #[wasm_bindgen(js_name = listDocuments, unchecked_return_type = "DocumentInfo[]")]
    pub async fn list_documents(&self, root: Text) -> Result<JsValue> {
        to_value(&self.0.list_documents(&parse_text("root", root)?).await?)
    }

    /// Streams the changes of that listing until the session is closed. The first item has the whole listing. A slow reader
    /// gets several changes at once, and misses none.
    #[wasm_bindgen(js_name = watchDocuments, unchecked_return_type = "ReadableStream<DocumentChanges>")]
    pub fn watch_documents(&self, root: Text) -> Result<JsValue> {
        let watcher = self.0.watch_documents(&parse_text("root", root)?)?;
        Ok(create_stream(watcher, |watcher| async move { to_value(&watcher.wait_for_changes().await?) }))
    }

    /// Opens the regular file `path`, which need not exist. For a file of up to 1 MB it works offline.
    #[wasm_bindgen(js_name = openDocument)]
    pub async fn open_document(&self, path: Text) -> Result<Document> {
        Ok(Document(self.0.open_document(&parse_text("path", path)?).await?))
    }

    /// Starts a file that the user believes to be new. If `path` exists when it is saved, both versions are kept.
    #[wasm_bindgen(js_name = createDocument)]
    pub fn create_document(&self, path: Text) -> Result<Document> {
        Ok(Document(self.0.create_document(&parse_text("path", path)?)?))
    }

    /// Drops the queued edits of `path`, such as one of `Status.failedEdits`.
    #[wasm_bindgen(js_name = discardEdits)]
    pub async fn discard_edits(&self, path: Text) -> Result<()> {
        Ok(self.0.discard_edits(&parse_text("path", path)?).await?)
    }

    /// Confirms the encryption key in advance, so that the next save takes one round trip. Call it on each keystroke.
    #[wasm_bindgen(js_name = prepareWrite)]
    pub async fn prepare_write(&self) -> Result<()> {
        Ok(self.0.prepare_write().await?)
    }

    /// Gives the file or directory `source` the path `destination`, which must not exist. Its history continues there.
    #[wasm_bindgen(js_name = renameTree)]
    pub async fn rename_tree(&self, source: Text, destination: Text) -> Result<()> {
        Ok(self.0.rename_tree(&parse_text("source", source)?, &parse_text("destination", destination)?).await?)
    }

    /// Removes `path` and everything below it, and keeps their history.
    #[wasm_bindgen(js_name = removeTree)]
    pub async fn remove_tree(&self, path: Text) -> Result<()> {
        Ok(self.0.remove_tree(&parse_text("path", path)?).await?)
    }

    /// Deletes `path` and everything below it with all their versions. It cannot be undone.
    #[wasm_bindgen(js_name = deleteTree)]
    pub async fn delete_tree(&self, path: Text) -> Result<()> {
        Ok(self.0.delete_tree(&parse_text("path", path)?).await?)
    }

    /// Lists the saved versions of `path` and of everything that was ever below it, oldest first.
    #[wasm_bindgen(js_name = listHistory, unchecked_return_type = "VersionInfo[]")]
    pub async fn list_history(&self, path: Text) -> Result<JsValue> {
        to_value(&self.0.list_history(&parse_text("path", path)?).await?)
    }

    /// Returns the proof file that the entry of the version number `version` is saved. A file in a shared folder also
    /// needs its `path`.
    #[wasm_bindgen(js_name = proveVersion)]
    pub async fn prove_version(&self, version: Integer, path: Option<Text>) -> Result<String> {
        let path = path.map_or(Ok("/".to_owned()), |path| parse_text("path", path))?;
        Ok(self.0.prove_file_version(&path, parse_argument("version", version)?).await?)
    }

    /// Returns the receipt files of this browser's writes that are late or were never saved. The session disputes them by
    /// itself, and reports the result in `Status.evidence`.
    #[wasm_bindgen(js_name = listReceipts)]
    pub async fn list_receipts(&self) -> Result<Vec<String>> {
        Ok(self.0.list_receipts().await?)
    }

    /// Lists the providers of the network.
    #[wasm_bindgen(js_name = listProviders, unchecked_return_type = "ProviderInfo[]")]
    pub async fn list_providers(&self, signal: Option<Signal>) -> Result<JsValue> {
        to_value(&run_until_aborted(signal, self.0.list_providers()).await?)
    }

    /// Returns the IDs of the three best providers for `goal`, which may be the current ones. It changes nothing.
    #[wasm_bindgen(js_name = selectProviders)]
    pub async fn select_providers(
        &self,
        #[wasm_bindgen(unchecked_param_type = "Goal")] goal: JsValue,
    ) -> Result<Vec<String>> {
        Ok(self.0.select_providers(parse_argument("goal", goal)?).await?)
    }

    /// Moves the bucket to three `providers`, and returns the proof file that they continue its history, or `undefined` if
    /// it has never moved. The move continues if the call ends.
    #[wasm_bindgen(js_name = migrateBucket)]
    pub async fn migrate_bucket(
        &self,
        #[wasm_bindgen(unchecked_param_type = "readonly string[]")] providers: JsValue,
        signal: Option<Signal>,
    ) -> Result<Option<String>> {
        run_until_aborted(signal, self.0.migrate_bucket(parse_argument("providers", providers)?)).await
    }

    /// Checks random samples of the bucket at each of its providers, or with `isFull` every byte. A failure is challenged on
    /// the ledger, which takes about 35 s.
    #[wasm_bindgen(js_name = auditProviders, unchecked_return_type = "AuditResult[]")]
    pub async fn audit_providers(
        &self,
        #[wasm_bindgen(js_name = isFull)] is_full: Option<bool>,
        signal: Option<Signal>,
    ) -> Result<JsValue> {
        to_value(&run_until_aborted(signal, self.0.audit_providers(is_full.unwrap_or_default())).await?)
    }

    /// Gives `key` access to the whole bucket, and returns its invitation for `joinBucket`. Only that key can use it.
    #[wasm_bindgen(js_name = grantAccess)]
    pub async fn grant_access(
        &self,
        key: Text,
        #[wasm_bindgen(unchecked_param_type = "Access")] access: JsValue,
    ) -> Result<String> {
        Ok(self.0.grant_access(&parse_text("key", key)?, parse_argument("access", access)?).await?)
    }

    /// Ends the access of `key`. It cannot decrypt what is written after this returns.
    #[wasm_bindgen(js_name = revokeAccess)]
    pub async fn revoke_access(&self, key: Text) -> Result<()> {
        Ok(self.0.revoke_access(&parse_text("key", key)?).await?)
    }

    /// Lists the keys other than the owner's that have access.
    #[wasm_bindgen(js_name = listGrants, unchecked_return_type = "Grant[]")]
    pub async fn list_grants(&self) -> Result<JsValue> {
        to_value(&self.0.list_grants().await?)
    }
}
