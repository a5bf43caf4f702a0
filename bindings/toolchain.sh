# shellcheck shell=bash
# Finds or installs the tools that build the SDK for other platforms. Source it from the repository's root.

export CARGO_TARGET_DIR="${CARGO_TARGET_DIR:-$PWD/target}/portability" CARGO_INCREMENTAL=0
export wasm_target=wasm32-unknown-unknown

has_rust_targets() {
  local target
  for target in "$@"; do
    [[ -d $(rustc --print target-libdir --target "$target") ]] || return
  done
}

# Puts a Rust toolchain with the named targets on PATH. If the default one lacks any, it installs conda-forge's.
select_rust_targets() {
  local version=1.96.0 target packages=()
  local prefix="$CARGO_TARGET_DIR/rust-$version" command=create
  has_rust_targets "$@" || PATH="$prefix/bin:$PATH"
  has_rust_targets "$@" && return
  if ! hash micromamba 2> /dev/null; then
    echo "error: Rust lacks a target; run: rustup target add $*" >&2
    return 1
  fi
  for target in "$@"; do
    packages+=("rust-std-$target=$version")
  done
  [[ -d $prefix ]] && command=install
  micromamba $command --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "rust=$version" "${packages[@]}"
  hash -r
}

# Puts wasm-bindgen on PATH. The program must have the version of the library.
install_wasm_bindgen() {
  local version root
  version=$(cargo pkgid wasm-bindgen | cut -d @ -f 2)
  root="$CARGO_TARGET_DIR/wasm-bindgen-$version"
  if [[ ! -x $root/bin/wasm-bindgen ]]; then
    CARGO_TARGET_DIR="$root/build" cargo install --quiet --locked --debug --root "$root" --bin wasm-bindgen "wasm-bindgen-cli@$version"
    rm -r "$root/build"
  fi
  PATH="$root/bin:$PATH"
}
