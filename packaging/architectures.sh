# Sets rust_target, gnu_target and emulator for the Debian architecture $1.
select_architecture() {
    case $1 in
        amd64) rust_target=x86_64-unknown-linux-gnu gnu_target=x86_64-linux-gnu emulator=qemu-x86_64 ;;
        arm64) rust_target=aarch64-unknown-linux-gnu gnu_target=aarch64-linux-gnu emulator=qemu-aarch64 ;;
        armhf) rust_target=armv7-unknown-linux-gnueabihf gnu_target=arm-linux-gnueabihf emulator=qemu-arm ;;
        *) echo "error: architecture=$1 is not amd64, arm64 or armhf (which is ARMv7)" >&2 && exit 1 ;;
    esac
}
