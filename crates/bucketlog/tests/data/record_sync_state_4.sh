#!/bin/bash
# Records sync-state-4.tar.gz: a `sync` was killed while it removed the files of a renamed shared folder.
#
# Usage: record_sync_state_4.sh PROGRAM_0_4
#
# It documents how the fixture was made. The fixture is never recorded again.
set -eu
program=$(realpath "$1")
output=$(dirname "$(realpath "$0")")/sync-state-4.tar.gz
cd "$(mktemp -d)"
"$program" cluster up --dir cluster --providers 3 --ledger-nodes 1
trap '"$program" cluster down --dir cluster; rm -rf "$PWD"' EXIT
owner=("$program" --json --network cluster/network.json --profile owner)
member=("$program" --json --network cluster/network.json --profile member)
read_field() { python3 -c "import json, sys; print(json.load(sys.stdin)['$1'])"; }
"${owner[@]}" init | read_field recovery_phrase > phrase
"${member[@]}" init > /dev/null
mkdir trip
for index in $(seq 400); do echo "$index" > "trip/$index"; done
"${owner[@]}" sync trip Trip > /dev/null
"${owner[@]}" share Trip "$("${member[@]}" identity | read_field identity)" > /dev/null
"${owner[@]}" sync trip Trip
"${owner[@]}" mv Trip Rome
"${owner[@]}" sync trip Trip > /dev/null &
while [ -e trip/99 ]; do :; done
kill -KILL $!
wait $! || [ $? = 137 ]
[ -e trip/1 ]
"${owner[@]}" export bucket.archive
cp -a "$(find owner -type d -name trees)" trees
tar --owner=0 --group=0 --exclude=.bucketlog-kept -czf "$output" bucket.archive phrase trees trip
