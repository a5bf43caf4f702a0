//! Exposes the runtime, the IndexedDB store, the client and the vault to the browser tests in `driver/`.
#![cfg(target_family = "wasm")]

mod device;
mod runtime;
mod session;
mod store;

#[wasm_bindgen::prelude::wasm_bindgen(start)]
fn report_panics() {
    console_error_panic_hook::set_once();
}
