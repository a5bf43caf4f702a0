# shellcheck shell=bash
# The stages of .ci/run and .ci/merge-check, which source this file from the repository's root.

export CARGO_TARGET_DIR="${CARGO_TARGET_DIR:-$PWD/target}"
log_directory=$CARGO_TARGET_DIR/ci-logs
PATH="$PWD/.venv/bin:$PATH:$CARGO_TARGET_DIR/tools/bin:$CARGO_TARGET_DIR/debian/usr/bin:$CARGO_TARGET_DIR/kotlin/libexec/kotlin/bin"
if [[ -d ../shared/vectors/rfc6962 ]]; then
  export BUCKETLOG_RFC6962_VECTORS="$PWD/../shared/vectors/rfc6962"
fi

run_step() {
  echo "==> [${SECONDS} s] $*"
  "$@"
}

# Runs the named functions in parallel, and prints the output of each one in turn. Fails if any of them fails.
run_stages() {
  local stage failed_stages=()
  local -A process_ids
  mkdir -p "$log_directory"
  echo "==> [${SECONDS} s] starting $*; their logs are in $log_directory"
  for stage in "$@"; do
    (
      "$stage"
      echo "==> [${SECONDS} s] $stage passed"
    ) > "$log_directory/$stage.log" 2>&1 &
    process_ids[$stage]=$!
  done
  for stage in "$@"; do
    wait "${process_ids[$stage]}" || failed_stages+=("$stage")
    cat "$log_directory/$stage.log"
  done
  for stage in "${failed_stages[@]}"; do
    echo "==> $stage FAILED. Its log ends with:"
    tail --lines 60 "$log_directory/$stage.log"
  done
  [[ ${#failed_stages[@]} == 0 ]]
}

# Needs root if a package is missing.
install_debian_packages() {
  local packages=(chromium fonts-dejavu-core clang llvm nasm mingw-w64-x86-64-dev
    strace faketime iproute2 nftables e2fsprogs util-linux exfatprogs exfat-fuse
    default-jre-headless libjna-java litmus rclone restic)
  if ! dpkg --status "${packages[@]}" > /dev/null 2>&1; then
    run_step apt-get update --quiet=2
    DEBIAN_FRONTEND=noninteractive run_step apt-get install --quiet=2 --no-install-recommends "${packages[@]}"
  fi
  # Installing this package would start a Prometheus server.
  if ! hash promtool 2> /dev/null; then
    local directory=$CARGO_TARGET_DIR/debian
    mkdir -p "$directory"
    run_step apt-get update --quiet=2
    (cd "$directory" && run_step apt-get download --quiet=2 prometheus)
    run_step dpkg-deb --extract "$directory"/prometheus_*.deb "$directory"
  fi
}

install_python_packages() {
  run_step python3 -m venv .venv
  run_step .venv/bin/pip install --quiet --disable-pip-version-check --requirement .ci/requirements.txt
  run_step .venv/bin/python -m grpc_tools.protoc -I crates/bucketlog-rpc/proto ledger.proto provider.proto \
    --python_out=examples --grpc_python_out=examples --mypy_out=quiet:examples --mypy_grpc_out=quiet:examples
}

lint_scripts() {
  local shell_files python_files typed_python_files
  mapfile -t shell_files < <(git ls-files '*.sh' .ci/run .ci/merge-check)
  mapfile -t python_files < <(git ls-files '*.py')
  mapfile -t typed_python_files < <(git ls-files '*.py' ':!tests/known-bugs/*/*' ':!*/tests/data/*' ':!bindings/uniffi/*')
  # check_bindings.py type-checks bindings/uniffi, whose imports are generated.
  run_step shellcheck --external-sources "${shell_files[@]}"
  run_step ruff format --check "${python_files[@]}"
  run_step ruff check "${python_files[@]}"
  run_step mypy --strict "${typed_python_files[@]}"
  run_step python crates/bucketlog-sim/mutations/run.py --check-patterns
}

# Cargo locks a target directory, so the lints have their own to run beside a build.
lint_manifest() {
  run_step cargo fmt --manifest-path "$1" --all --check
  run_step cargo clippy --manifest-path "$1" --target-dir "$CARGO_TARGET_DIR/lint" --workspace --all-targets -- --deny warnings
}

lint_workspace() {
  lint_manifest Cargo.toml
}

# The fuzz targets, the benchmarks, the expected failures' programs and the UniFFI bindings are separate workspaces.
lint_all_workspaces() {
  local manifest manifests
  mapfile -t manifests < <(git ls-files Cargo.toml fuzz/Cargo.toml 'benchmarks/*/Cargo.toml' 'tests/*/Cargo.toml' bindings/uniffi/Cargo.toml)
  for manifest in "${manifests[@]}"; do
    lint_manifest "$manifest"
  done
  RUSTDOCFLAGS="--deny warnings" run_step cargo doc --target-dir "$CARGO_TARGET_DIR/lint" --workspace --no-deps --lib
}

check_dependencies() {
  if ! hash cargo-deny cargo-machete lychee 2> /dev/null; then
    run_step micromamba create --yes --quiet --prefix "$CARGO_TARGET_DIR/tools" --override-channels --channel conda-forge \
      cargo-deny=0.19 cargo-machete=0.9 lychee=0.23
  fi
  run_step cargo deny check licenses
  run_step cargo machete crates fuzz benchmarks bindings/uniffi
  run_step promtool test rules packaging/monitoring/alerts.test.yml
  git ls-files '*.md' | run_step lychee --offline --include-fragments --no-progress --files-from -
}

check_portability() {
  run_step .ci/check-portability.sh
  # It follows, because both use one toolchain and one target directory.
  build_web
}

# The npm package and the notes app. eslint needs the package's generated types.
build_web() {
  run_step npm ci --ignore-scripts --no-audit --no-fund
  run_step npm run build --workspaces
  run_step npm run lint
}

build_bindings() {
  if ! hash kotlinc 2> /dev/null; then
    run_step micromamba create --yes --quiet --prefix "$CARGO_TARGET_DIR/kotlin" --override-channels --channel conda-forge kotlin=2.3
  fi
  run_step bindings/uniffi/build.sh dev
}

build_tests() {
  run_step cargo test --workspace --no-run
  run_step cargo build --workspace --bins --examples
  run_step cargo build --manifest-path tests/known-bugs/programs/Cargo.toml
}

run_all_tests() {
  run_step cargo test --workspace --no-fail-fast
}

# The unit tests, the simulator, the replay of released ledger logs, and the released formats on real processes.
run_quick_tests() {
  run_step cargo test --workspace --lib --test proof --test simulation --test replay --test state --test conformance
  run_step cargo test --workspace --test end_to_end -- demo stored_formats
}

run_examples() {
  run_step python examples/test_verify_file.py
  run_step python examples/test_examples.py
  run_step python crates/bucketlog/tests/browser/explorer.py "$CARGO_TARGET_DIR/debug/bucketlog"
}

run_interface_tests() {
  run_step python crates/bucketlog-browser-tests/driver/check_bindings.py "$CARGO_TARGET_DIR/debug/bucketlog"
  run_step python crates/bucketlog/tests/webdav/check_clients.py "$CARGO_TARGET_DIR/debug/bucketlog"
}

run_web_tests() {
  local script
  for script in check_installed_package check_package check_notes_app check_notes_interactions; do
    run_step python "crates/bucketlog-browser-tests/driver/$script.py" "$CARGO_TARGET_DIR/debug/bucketlog"
  done
}

run_expected_failures() {
  run_step python tests/known-bugs/run_scripts.py
}
