//! `bucketlog-api` for JavaScript. It only converts values. Its doc comments become those of the TypeScript types.
#![cfg(target_family = "wasm")]

mod convert;
mod devices;
mod document;
mod files;
mod network;
mod session;
mod shares;
mod support;

#[wasm_bindgen::prelude::wasm_bindgen(start)]
fn report_panics() {
    console_error_panic_hook::set_once();
}
