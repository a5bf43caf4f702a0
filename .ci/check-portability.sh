#!/usr/bin/env bash
# Builds the crates without I/O for wasm32, and the SDK for Windows.
# Requires clang, llvm, nasm and MinGW's headers, and either both Rust targets or micromamba, which installs them.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

wasm_target=wasm32-unknown-unknown
windows_target=x86_64-pc-windows-msvc
export CARGO_TARGET_DIR="${CARGO_TARGET_DIR:-$PWD/target}/portability"

if [[ ! -d $(rustc --print target-libdir --target $wasm_target) || ! -d $(rustc --print target-libdir --target $windows_target) ]]; then
  version=1.96.0
  prefix="$CARGO_TARGET_DIR/rust-$version"
  if [[ ! -x $prefix/bin/cargo ]]; then
    micromamba create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge \
      "rust=$version" "rust-std-$wasm_target=$version" "rust-std-$windows_target=$version"
  fi
  PATH="$prefix/bin:$PATH"
fi

# Optimization and debug information would only cost time here.
options=(--config 'profile.dev.opt-level=0' --config 'profile.dev.package."*".opt-level=0' --config 'profile.dev.debug=false')
cargo build "${options[@]}" --target $wasm_target --package bucketlog-client-core --package bucketlog-vault-core

# Microsoft's headers cannot be redistributed, so the C code of the dependencies is compiled against MinGW's.
# A library needs no linker.
env "CC_${windows_target//-/_}=clang" "AR_${windows_target//-/_}=llvm-lib" \
  "CFLAGS_${windows_target//-/_}=--target=x86_64-w64-windows-gnu" \
  cargo build "${options[@]}" --target $windows_target --package bucketlog-client
