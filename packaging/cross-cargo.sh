#!/bin/bash
# Usage: cross-cargo.sh ARCHITECTURE COMMAND [ARGUMENTS]
#
# Runs a cargo command for a Debian architecture: amd64, arm64 or armhf. Tests for another processor run under QEMU.
# It adds the Rust target with rustup. CROSS_TOOLCHAIN names the directory of another Rust toolchain, with the
# component rust-src, from which it then builds the standard library.
set -euo pipefail
source "$(dirname "$0")/architectures.sh"

architecture=${1:?the architecture is missing} command=${2:?the cargo command is missing}
shift 2
select_architecture "$architecture"
arguments=(--locked --target "$rust_target" --config "target.$rust_target.linker='$gnu_target-gcc'")
if [ "$architecture" != "$(dpkg --print-architecture)" ]; then
    type "$gnu_target-gcc" &> /dev/null ||
        { echo "error: $gnu_target-gcc is missing: apt install crossbuild-essential-$architecture" >&2 && exit 1; }
    arguments+=(--config "target.$rust_target.runner='$emulator -L /usr/$gnu_target'")
    if [ -n "${CROSS_TOOLCHAIN:-}" ]; then
        export PATH=$CROSS_TOOLCHAIN/bin:$PATH RUSTC_BOOTSTRAP=1
        arguments+=(-Zbuild-std)
    elif [ ! -d "$(rustc --print target-libdir --target "$rust_target")" ]; then
        rustup target add "$rust_target"
    fi
fi
exec cargo "$command" "${arguments[@]}" "$@"
