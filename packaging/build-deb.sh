#!/bin/bash
# Builds target/debian/cowbridge_VERSION_ARCHITECTURE.deb. Arguments go to `cargo build`.
set -euo pipefail
umask 022
cd "$(dirname "$0")/.."

target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
output_directory=$target_directory/debian
cargo build --locked --release --package cowbridge --no-default-features "$@"
binary=$target_directory/release/cowbridge
version=$("$binary" --version | cut -d ' ' -f 2)

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
root=$staging_directory/debian/cowbridge
install -D --strip "$binary" "$root/usr/bin/cowbridge"
install -D -m 644 -t "$root/usr/lib/systemd/system" packaging/cowbridge-charger.service
install -D -m 644 -t "$root/usr/share/doc/cowbridge" docs/*.md
install -m 644 LICENSE "$root/usr/share/doc/cowbridge/copyright"
install -D -t "$root/DEBIAN" packaging/debian/{postinst,prerm}

# dpkg-shlibdeps requires a debian/control in its working directory, and reads nothing from it.
touch "$staging_directory/debian/control"
libraries=$(cd "$staging_directory" && dpkg-shlibdeps -O "$root/usr/bin/cowbridge")
cat > "$root/DEBIAN/control" <<END
Package: cowbridge
Version: $version
Architecture: $(dpkg --print-architecture)
Maintainer: Cowbridge Uplands Charging Cooperative
Section: net
Priority: optional
Depends: passwd, ${libraries#shlibs:Depends=}
Description: Payments and records for EV chargers without internet
 The charger service, and the commands for the office and for drivers.
END
mkdir -p "$output_directory"
dpkg-deb --root-owner-group --build "$root" "$output_directory"
