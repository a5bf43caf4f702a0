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
# A document keeps its session, and the library cannot tell the end of a `use` block from a garbage collection.
perl -0pi -e 's/(^open class Session:.*?override fun destroy\(\) \{\n)/$1        if (!uniffiIsDestroyed) endSession()\n/ms
  or die "Session.destroy is missing"' dist/kotlin/bucketlog/bucketlog.kt
