#!/usr/bin/env bash
# Builds the package into dist/. Requires Rust, clang, and `npm ci` at the repository's root.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
source bindings/toolchain.sh

install_wasm_bindgen
select_rust_targets "$wasm_target"
# Panic messages would otherwise have the paths of this machine.
remap="target.$wasm_target.rustflags=['--remap-path-prefix=${CARGO_HOME:-$HOME/.cargo}/registry/src=']"
# These apply to the link-time optimization, and favor repeated byte sequences. LLVM adds 15,000 to the threshold for a
# function's only caller, so it inlines only short functions of that kind. A copy of over 16 bytes is one instruction.
# The optimizations of loops are left to the browser. journal/browser-package.md has the gains and the cost.
llvm_options=(--inline-threshold=-14900 --max-store-memcpy=1 --max-store-memmove=1
  --disable-machine-licm --disable-machine-cse --disable-licm-promotion --disable-lsr)
cargo rustc --locked --config "$remap" --config bindings/npm/cargo-config.toml --profile wasm --target "$wasm_target" \
  --package bucketlog-wasm -- "${llvm_options[@]/#/-Cllvm-args=}"
rm -rf bindings/npm/dist
wasm-bindgen --target web --out-dir bindings/npm/dist "$CARGO_TARGET_DIR/$wasm_target/wasm/bucketlog_wasm.wasm"
# The order puts similar functions within gzip's window, and inlining or merging would make them differ.
module=bindings/npm/dist/bucketlog_wasm_bg.wasm
node_modules/.bin/wasm-opt $module --output $module --one-caller-inline-max-function-size 0 --skip-pass=merge-similar-functions -Oz \
  --strip-debug --strip-producers
node bindings/npm/order-functions.js $module
node_modules/.bin/wasm-opt $module --output $module --reorder-functions-by-name --strip-debug
cp LICENSE-APACHE LICENSE-MIT bindings/npm/dist
node_modules/.bin/tsc --project bindings/npm
