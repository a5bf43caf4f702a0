//! The imports from `bindings/npm/src/support.ts`, and the TypeScript types of arguments.

use js_sys::{Promise, Uint8Array};
use wasm_bindgen::prelude::*;

#[wasm_bindgen(raw_module = "./support.js")]
extern "C" {
    pub type BucketlogError;
    #[wasm_bindgen(constructor)]
    pub fn new(info: JsValue) -> BucketlogError;

    pub type AbortListener;
    #[wasm_bindgen(constructor, catch)]
    pub fn new(signal: &Signal) -> Result<AbortListener, JsValue>;
    #[wasm_bindgen(method, getter, js_name = reason)]
    pub fn get_reason(this: &AbortListener) -> Promise;
    #[wasm_bindgen(method)]
    pub fn remove(this: &AbortListener);

    pub type ByteSource;
    #[wasm_bindgen(constructor, catch)]
    pub fn new(contents: JsValue) -> Result<ByteSource, JsValue>;
    #[wasm_bindgen(method, getter, js_name = byteCount)]
    pub fn get_byte_count(this: &ByteSource) -> Option<f64>;
    #[wasm_bindgen(method, catch, js_name = readChunk)]
    pub async fn read_chunk(this: &ByteSource) -> Result<JsValue, JsValue>;
    #[wasm_bindgen(method, getter, js_name = isChunkDisposable)]
    pub fn is_chunk_disposable(this: &ByteSource) -> bool;
    #[wasm_bindgen(method)]
    pub fn cancel(this: &ByteSource);

    #[wasm_bindgen(catch, js_name = toBytes)]
    pub fn to_bytes(contents: JsValue) -> Result<Uint8Array, JsValue>;
    #[wasm_bindgen(js_name = toStream)]
    pub fn to_stream(source: crate::convert::ValueSource) -> JsValue;
}

// wasm-bindgen would convert a value of another type to an empty string or to zero, so `parse_argument` checks these.
#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(typescript_type = "string")]
    pub type Text;
    #[wasm_bindgen(typescript_type = "number")]
    pub type Integer;
    #[wasm_bindgen(typescript_type = "AbortSignal")]
    pub type Signal;
    #[wasm_bindgen(typescript_type = "FileVersion")]
    pub type Base;
}
