#!/usr/bin/env bash
# Builds the SDK with its vault for browsers and Windows, type-checks it for macOS, and tests its storage in Chromium.
# It leaves the browser tests' module in $CARGO_TARGET_DIR/portability/browser-tests.
# Requires clang, llvm, nasm, MinGW's headers, chromium, a python with playwright, and either the Rust targets or
# micromamba, which installs them.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

wasm_target=wasm32-unknown-unknown
windows_target=x86_64-pc-windows-msvc
macos_target=aarch64-apple-darwin
export CARGO_TARGET_DIR="${CARGO_TARGET_DIR:-$PWD/target}/portability" CARGO_INCREMENTAL=0

# The program must have the version of the library.
bindgen_version=$(cargo pkgid wasm-bindgen | cut --delimiter @ --fields 2)
bindgen_root="$CARGO_TARGET_DIR/wasm-bindgen-$bindgen_version"
if [[ ! -x $bindgen_root/bin/wasm-bindgen ]]; then
  CARGO_TARGET_DIR="$bindgen_root/build" cargo install --quiet --locked --debug --root "$bindgen_root" \
    --bin wasm-bindgen "wasm-bindgen-cli@$bindgen_version"
  rm --recursive "$bindgen_root/build"
fi

has_targets() {
  local target
  for target in $wasm_target $windows_target $macos_target; do
    [[ -d $(rustc --print target-libdir --target "$target") ]] || return
  done
}

version=1.96.0
prefix="$CARGO_TARGET_DIR/rust-$version"
has_targets || PATH="$prefix/bin:$PATH"
has_targets || micromamba create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge \
  "rust=$version" "rust-std-"{$wasm_target,$windows_target,$macos_target}"=$version"
hash -r

run_cargo() {
  local command=$1 opt_level=$2
  cargo "$command" --locked --config "profile.dev.opt-level=$opt_level" --config profile.dev.debug=false \
    --config "profile.dev.package.\"*\".opt-level=$opt_level" "${@:3}"
}

run_cargo clippy 1 --target $wasm_target --package bucketlog-browser-tests -- --deny warnings
run_cargo build 1 --target $wasm_target --package bucketlog-browser-tests
"$bindgen_root/bin/wasm-bindgen" --target web --out-dir "$CARGO_TARGET_DIR/browser-tests" \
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
