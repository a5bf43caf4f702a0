#!/usr/bin/env bash
# Records single-signer-files.tar.gz: the files of five-node ledgers. It ran once, with the programs of releases 0.1,
# 0.2 and 0.3 as its arguments.
set -euo pipefail
output_file=$(realpath "$(dirname "$0")")/single-signer-files.tar.gz
directory=$(mktemp -d)
cd "$directory"
release=0
for program in "$@"; do
  release=$((release + 1))
  export BUCKETLOG_NETWORK=cluster-$release/network.json BUCKETLOG_PROFILE=profile-$release
  "$program" cluster up --dir "cluster-$release" --providers 6 --ledger-nodes 5
  mkdir -p "files/0.$release"
  cp "$BUCKETLOG_NETWORK" "files/0.$release"
  mapfile -t providers < <("$program" providers --json | python3 -c \
    'import json, sys; print(*(item["id"] for item in json.load(sys.stdin)["providers"]), sep="\n")')
  "$program" init --providers "${providers[0]},${providers[1]},${providers[2]}"
  echo "stored blob" | "$program" append -
  "$program" prove 0 > "files/0.$release/proof.json"
  "$program" migrate --to "${providers[3]},${providers[4]},${providers[5]}"
  "$program" continuity > "files/0.$release/continuity.json"
  "$program" export "files/0.$release/bucket.archive"
  "$program" cluster down --dir "cluster-$release"
done
tar --owner=0 --group=0 -czf "$output_file" -C files .
rm -r "$directory"
