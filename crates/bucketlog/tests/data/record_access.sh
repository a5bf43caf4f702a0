#!/bin/bash
# Records access-0.4.tar.gz. It ran once, with release 0.4 in PATH, on the cluster of stored-formats-3.tar.gz.
#
# One user has the devices `laptop` and `phone`, a guest, a manager, and the shared folder Own. It is a member of `friend`'s folders
# Trip and Dropped, and a rollback has removed Dropped from its vault.
set -euo pipefail
data_directory=$(realpath "$(dirname "$0")")
cd "$(mktemp -d)"
tar -xzf "$data_directory/stored-formats-3.tar.gz" cluster
export BUCKETLOG_NETWORK=$PWD/cluster/network.json
run_as() { HOME=$PWD/$1 bucketlog --json "${@:2}"; }
get_field() { python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
share_folder() {
  echo -n "$2" | run_as "$1" put - "$2/file"
  run_as "$3" accept "$(run_as "$1" share "$2" "$(run_as "$3" identity | get_field identity)" | get_field invitation)" "$2"
}

bucketlog cluster --dir cluster up
trap 'bucketlog cluster --dir cluster down' EXIT
run_as laptop init --device-name laptop | get_field recovery_phrase > phrase
run_as phone init --recover --device-name phone < phrase
run_as friend init
echo -n private | run_as laptop put - private
invitation=$(run_as laptop grant "$(run_as guest key | get_field key)" | get_field invitation)
run_as guest join "$invitation" --owner "$(run_as laptop key | get_field key)"
run_as phone manager set "$(run_as guest key | get_field key)"
share_folder laptop Own friend
share_folder friend Trip laptop
run_as laptop export vault.archive
share_folder friend Dropped laptop
run_as laptop import vault.archive --roll-back
bucketlog cluster --dir cluster down
tar --sparse --owner=0 --group=0 --exclude=node.log --exclude=node.pid --exclude='*.bootstrap' \
  -czf "$data_directory/access-0.4.tar.gz" cluster laptop phone friend guest phrase vault.archive
