//! Encrypts and decrypts the body of a pack. WebAssembly has no AES instructions, so a browser's own cipher does it there.

use bucketlog_vault_core::BlobKey;

use crate::StoredEntry;
use crate::keyring::Keyring;

#[cfg(target_family = "wasm")]
mod web {
    use bucketlog_runtime::{free_buffer, spawn, unwrap_task};
    use bucketlog_vault_core::BlobKey;
    use js_sys::{ArrayBuffer, Promise, Uint8Array};
    use wasm_bindgen::prelude::*;
    use wasm_bindgen_futures::JsFuture;

    #[wasm_bindgen(module = "/src/pack_cipher.js")]
    extern "C" {
        #[wasm_bindgen(js_name = importKey)]
        fn import_key(operation: &str, key: &[u8]) -> Promise;
        #[wasm_bindgen(js_name = runAesGcm)]
        fn run_aes_gcm(operation: &str, key: JsValue, associated_data: &[u8], text: &[u8]) -> Promise;
    }

    /// Returns `None` if `text` is not authentic, or the page has no WebCrypto because it is served without HTTPS.
    pub async fn run_cipher(operation: &str, key: &BlobKey, text: &[u8]) -> Option<ArrayBuffer> {
        let task = spawn(JsFuture::from(import_key(operation, &key.key)));
        let imported_key = unwrap_task(task).await.ok()?;
        let task = spawn(JsFuture::from(run_aes_gcm(operation, imported_key, &key.header, text)));
        unwrap_task(task).await.ok().map(JsCast::unchecked_into)
    }

    pub fn append_bytes(source: ArrayBuffer, output: &mut Vec<u8>) {
        let (source, start) = (Uint8Array::new(&source), output.len());
        output.resize(start + source.length() as usize, 0);
        source.copy_to(&mut output[start..]);
        free_buffer(&source);
    }
}

/// Like [`BlobKey::append_blob`].
pub(crate) async fn append_blob(key: &BlobKey, plaintext: &[u8], output: &mut Vec<u8>) {
    #[cfg(target_family = "wasm")]
    if let Some(body) = web::run_cipher("encrypt", key, plaintext).await {
        output.extend(key.header);
        return web::append_bytes(body, output);
    }
    key.append_blob(plaintext, output);
}

/// Returns the compressed body of `entry` if it is an intact pack. Otherwise the portable code finds the cause.
#[cfg(target_family = "wasm")]
pub(crate) async fn decrypt_in_browser(keyring: &Keyring, entry: &StoredEntry) -> Option<Vec<u8>> {
    let parts = keyring.split_entry(entry.sequence, &entry.blob).ok();
    let (_, key, body) = parts.filter(|(header, ..)| matches!(header.body_kind, crate::envelope::BodyKind::Pack))?;
    let mut frame = Vec::new();
    web::append_bytes(web::run_cipher("decrypt", &key, body).await?, &mut frame);
    Some(frame)
}

#[cfg(not(target_family = "wasm"))]
pub(crate) async fn decrypt_in_browser(_keyring: &Keyring, _entry: &StoredEntry) -> Option<Vec<u8>> {
    None
}
