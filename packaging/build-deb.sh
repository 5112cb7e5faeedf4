#!/bin/bash
# Usage: build-deb.sh [--office] [--architecture ARCHITECTURE]... [--release-keys FILE] [ARGUMENTS OF cargo build]
#
# Builds target/debian/cowbridge_VERSION_ARCHITECTURE.deb for each of amd64, arm64 and armhf (ARMv7) that is named, or
# else for this machine. cross-cargo.sh says what another architecture needs. With --office it also builds
# cowbridge-office, which holds the driver's app.
# Without --release-keys, a charger relays the releases that phones bring, but installs none.
set -euo pipefail
umask 022

architectures=()
has_office=false
release_keys=
cargo_arguments=()
while [ $# -gt 0 ]; do
    case $1 in
        --office) has_office=true ;;
        --architecture) architectures+=("${2:?--architecture needs a value}") && shift ;;
        --release-keys) release_keys=$(realpath -e "${2:?--release-keys needs a value}"); shift ;;
        *) cargo_arguments+=("$1") ;;
    esac
    shift
done
cd "$(dirname "$0")/.."
source packaging/architectures.sh
[ ${#architectures[@]} -gt 0 ] || architectures=("$(dpkg --print-architecture)")
for architecture in "${architectures[@]}"; do select_architecture "$architecture"; done

target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
package_id=$(cargo pkgid cowbridge)
version=${package_id##*@}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

# Builds the package that is staged under the name $1. Its other control fields come from standard input.
build_package() {
    local root=$staging_directory/debian/$1
    install -D -t "$root/DEBIAN" "packaging/debian/$1"/{postinst,prerm}
    {
        printf '%s\n' "Package: $1" "Version: $version" "Maintainer: Cowbridge Uplands Charging Cooperative" \
            "Section: net" "Priority: optional"
        cat
    } > "$root/DEBIAN/control"
    mkdir -p "$target_directory/debian"
    dpkg-deb --root-owner-group --build "$root" "$target_directory/debian"
}

for architecture in "${architectures[@]}"; do
    select_architecture "$architecture"
    packaging/cross-cargo.sh "$architecture" build --release --package cowbridge --no-default-features "${cargo_arguments[@]}"
    root=$staging_directory/debian/cowbridge
    install -D --strip --strip-program=$gnu_target-strip -t "$root/usr/bin" "$target_directory/$rust_target/release/cowbridge"
    install -D -m 644 -t "$root/usr/lib/systemd/system" packaging/cowbridge-charger.service
    install -D -m 644 -t "$root/usr/share/cowbridge/access-point" packaging/access-point/*
    install -D -m 644 -t "$root/usr/share/doc/cowbridge" docs/*.md
    install -D -m 644 -t "$root/usr/share/doc/cowbridge/guides" docs/guides/*.md
    install -D -m 644 -t "$root/usr/share/doc/cowbridge/reference" docs/reference/*.md
    install -m 644 LICENSE "$root/usr/share/doc/cowbridge/copyright"
    if [ -n "$release_keys" ]; then
        install -D -m 644 "$release_keys" "$root/etc/cowbridge/release-keys"
        install -D -m 644 <(echo /etc/cowbridge/release-keys) "$root/DEBIAN/conffiles"
    fi
    # dpkg-shlibdeps would need the other architecture's own library packages.
    glibc_version=$($gnu_target-objdump -T "$root/usr/bin/cowbridge" | grep -oP 'GLIBC_\K[0-9.]+' | sort -V | tail -n 1)
    build_package cowbridge <<END
Architecture: $architecture
Depends: passwd, libc6 (>= $glibc_version), libgcc-s1
Recommends: hostapd
Description: Payments and records for EV chargers without internet
 The charger service, and the commands for the office and for drivers.
END
    rm -r "$root"
done

if $has_office; then
    scripts/build-app
    root=$staging_directory/debian/cowbridge-office
    install -D -m 644 -t "$root/usr/lib/systemd/system" packaging/cowbridge-office.service
    install -D -m 644 -t "$root/usr/share/cowbridge" packaging/prometheus-rules.yml
    cp -r --no-preserve=mode app/dist "$root/usr/share/cowbridge/app"
    build_package cowbridge-office <<END
Architecture: all
Depends: cowbridge (= $version), passwd
Description: The office of a cowbridge cooperative
 The office's service, and the driver's app that it serves.
END
fi
