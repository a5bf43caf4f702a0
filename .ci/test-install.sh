#!/usr/bin/env bash
# Installs `bucketlog` from this repository's git URL and from its packages, and runs `demo` outside the checkout.
# It makes two release builds of the last commit, so .ci/run does not call it.
set -euo pipefail
repository=$(git -C "$(dirname "${BASH_SOURCE[0]}")" rev-parse --show-toplevel)
directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
export CARGO_TARGET_DIR="$directory/target"

git clone --quiet "$repository" clone
cargo install --quiet --locked --git "file://$directory/clone" --root from-git bucketlog

cargo package --quiet --manifest-path clone/Cargo.toml --workspace --no-verify \
  --exclude bucketlog-bench --exclude bucketlog-sim
rm -rf clone
mkdir packages
# The library crates are on no registry, so their unpacked packages stand in for it.
patches=()
for package in target/package/*.crate; do
  tar --extract --file "$package" --directory packages
  name=$(basename "$package" .crate)
  if [[ ${name%-*} != bucketlog ]]; then
    patches+=(--config "patch.crates-io.${name%-*}.path='$directory/packages/$name'")
  fi
done
cargo install --quiet --path packages/bucketlog-[0-9]* "${patches[@]}" --root from-packages

rm -rf packages target
for root in from-git from-packages; do
  "$root/bin/bucketlog" demo
  echo "==> $root passed"
done
