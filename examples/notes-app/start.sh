#!/usr/bin/env bash
# Builds the notes app with everything that it needs, starts the local cluster, and serves the app.
# Requires Rust, clang and Node.js 20.19 or later. The arguments go to server/server.ts.
set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
(
  cd "$root"
  npm ci --ignore-scripts --no-audit --no-fund
  npm run build --workspaces
  cargo build --locked --package bucketlog
)
exec node "$root/examples/notes-app/dist/server.js" --bucketlog "${CARGO_TARGET_DIR:-$root/target}/debug/bucketlog" "$@"
