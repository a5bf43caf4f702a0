//! The methods of `Session` for whole files and archives.

use bucketlog_api::{ByteReader, FileVersion};
use bucketlog_runtime::free_buffer;
use js_sys::{Reflect, Uint8Array};
use serde::Serialize;
use wasm_bindgen::prelude::*;

use crate::convert::{Exception, Result, create_stream, parse_argument, parse_text, run_until_aborted, to_value};
use crate::session::Session;
use crate::support::{Base, ByteSource, Integer, Signal, Text};

#[wasm_bindgen(typescript_custom_section)]
const OPEN_FILE: &str = "
/** One version of a file. */
export interface OpenFile {
    /** The base for a write that replaces it. */
    version: FileVersion;
    /** The length of the whole file. */
    byteCount: number;
    /** The verified contents. Cancel the stream if you do not read it to its end. */
    stream: ReadableStream<Uint8Array<ArrayBuffer>>;
}";

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct FileInfo {
    version: FileVersion,
    byte_count: u64,
}

#[wasm_bindgen]
impl Session {
    /// Opens the regular file `path` in the bucket, as of the version number `version` or now. With `offset` or
    /// `length`, it downloads only that range, which ends with the file.
    #[wasm_bindgen(js_name = openFile, unchecked_return_type = "OpenFile")]
    pub async fn open_file(
        &self,
        path: Text,
        version: Option<Integer>,
        offset: Option<Integer>,
        length: Option<Integer>,
    ) -> Result<JsValue> {
        let (path, version) = (parse_text("path", path)?, parse_argument("version", version)?);
        let (offset, length): (Option<u64>, _) = (parse_argument("offset", offset)?, parse_argument("length", length)?);
        let file = self.0.open_range(&path, version, offset.unwrap_or(0), length).await?;
        let result = to_value(&FileInfo { version: file.version, byte_count: file.byte_count })?;
        Reflect::set(&result, &"stream".into(), &create_byte_stream(file.reader))?;
        Ok(result)
    }

    /// Stores a file of any length without the queue, and returns once it is saved. `base` is the version that it
    /// replaces. Any other current version is kept as a conflict copy.
    #[wasm_bindgen(js_name = writeFile, unchecked_return_type = "WrittenFile")]
    pub async fn write_file(
        &self,
        path: Text,
        #[wasm_bindgen(unchecked_param_type = "string | Uint8Array | Blob | ReadableStream<Uint8Array>")]
        contents: JsValue,
        base: Option<Base>,
        signal: Option<Signal>,
    ) -> Result<JsValue> {
        let (path, base, source) =
            (parse_text("path", path)?, parse_argument("base", base)?, ByteSource::new(contents)?);
        let upload = async {
            let writer = self.0.create_file(&path, base, source.get_byte_count().map(|count| count as u64))?;
            while let Ok(chunk) = source.read_chunk().await?.dyn_into::<Uint8Array>() {
                let bytes = chunk.to_vec();
                if source.is_chunk_disposable() {
                    free_buffer(&chunk);
                }
                writer.write_chunk(bytes).await?;
            }
            Ok::<_, Exception>(writer.finish_file().await?)
        };
        to_value(&run_until_aborted(signal, upload).await.inspect_err(|_| source.cancel())?)
    }

    /// Returns an archive of the whole bucket, as ciphertext with its proof, for `bucketlog verify` and `bucketlog import`.
    /// Unsaved edits are not in it. It is complete and verified only if the stream ends without an error.
    #[wasm_bindgen(js_name = exportArchive, unchecked_return_type = "ReadableStream<Uint8Array<ArrayBuffer>>")]
    pub async fn export_archive(&self) -> Result<JsValue> {
        Ok(create_byte_stream(self.0.export_archive().await?))
    }
}

fn create_byte_stream(reader: ByteReader) -> JsValue {
    create_stream(reader, |reader| async move {
        Ok(reader.read_chunk().await?.map(|chunk| Uint8Array::from(&chunk[..])).into())
    })
}
