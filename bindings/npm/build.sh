#!/usr/bin/env bash
# Builds the package into dist/. Requires Rust, clang, and `npm ci` at the repository's root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
source bindings/toolchain.sh

install_wasm_bindgen
select_rust_targets "$wasm_target"
cargo build --locked --config bindings/npm/cargo-config.toml --profile wasm --target "$wasm_target" --package bucketlog-wasm
rm -rf bindings/npm/dist
wasm-bindgen --target web --remove-name-section --remove-producers-section --out-dir bindings/npm/dist \
  "$CARGO_TARGET_DIR/$wasm_target/wasm/bucketlog_wasm.wasm"
cp LICENSE-APACHE LICENSE-MIT bindings/npm/dist
node_modules/.bin/tsc --project bindings/npm
