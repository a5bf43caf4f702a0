#!/usr/bin/env bash
# Builds the SDK with its vault for browsers and Windows, type-checks it for macOS, and tests its storage in Chromium.
# Requires clang, llvm, nasm, MinGW's headers, chromium, a python with playwright, and either the Rust targets or
# micromamba, which installs them.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
source bindings/toolchain.sh

windows_target=x86_64-pc-windows-msvc
macos_target=aarch64-apple-darwin
install_wasm_bindgen
select_rust_targets "$wasm_target" $windows_target $macos_target

run_cargo() {
  local command=$1 opt_level=$2
  cargo "$command" --locked --config "profile.dev.opt-level=$opt_level" --config profile.dev.debug=false \
    --config "profile.dev.package.\"*\".opt-level=$opt_level" "${@:3}"
}

run_cargo clippy 1 --target "$wasm_target" --package bucketlog-browser-tests --package bucketlog-wasm -- --deny warnings
run_cargo build 1 --target "$wasm_target" --package bucketlog-browser-tests
wasm-bindgen --target web --out-dir "$CARGO_TARGET_DIR/browser-tests" \
  "$CARGO_TARGET_DIR/$wasm_target/debug/bucketlog_browser_tests.wasm"

# Microsoft's headers cannot be redistributed, so the C code of the dependencies is compiled against MinGW's.
# A library needs no linker.
CC_x86_64_pc_windows_msvc=clang AR_x86_64_pc_windows_msvc=llvm-lib \
  CFLAGS_x86_64_pc_windows_msvc=--target=x86_64-w64-windows-gnu \
  run_cargo build 0 --target $windows_target --package bucketlog-vault --package bucketlog-api

# Nor can Apple's, so that C code is skipped, and only the Rust code is checked.
CC_aarch64_apple_darwin=true AR_aarch64_apple_darwin=true \
  run_cargo check 0 --target $macos_target --package bucketlog-vault --package bucketlog-api

python crates/bucketlog-browser-tests/driver/check_storage.py "$CARGO_TARGET_DIR/browser-tests"
