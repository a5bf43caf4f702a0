#!/usr/bin/env bash
# Builds the Python wheel and the native library, and generates the Kotlin and Swift sources, into dist/.
# Usage: build.sh [release|dev]. It requires maturin.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")"
profile=${1:-release}
export CARGO_TARGET_DIR="${CARGO_TARGET_DIR:-$PWD/../../target}/uniffi"

rm -rf dist
maturin build --locked --profile "$profile" --out dist
library=$(compgen -G "$CARGO_TARGET_DIR/${profile/dev/debug}/libbucketlog_uniffi.*" | grep -E '\.(so|dylib)$')
cp "$library" dist
for language in kotlin swift; do
  cargo run --locked --package uniffi-bindgen -- generate "$library" --language $language --no-format --out-dir dist/$language
done
