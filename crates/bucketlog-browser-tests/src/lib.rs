//! Exposes the runtime and the IndexedDB store to `driver/check_storage.py`.
#![cfg(target_family = "wasm")]

mod runtime;
mod store;

#[wasm_bindgen::prelude::wasm_bindgen(start)]
fn report_panics() {
    console_error_panic_hook::set_once();
}
