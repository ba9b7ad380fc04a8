#!/usr/bin/env bash
# Builds the Debian package and the SDKs' packages into target/packages/.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

output_directory=$PWD/target/packages
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
root=$work_directory/debian/clonesafe
rm -rf "$output_directory"
mkdir -p "$output_directory"

cargo build --release --locked --target-dir target --package clonesafe
install -D --strip target/release/clonesafe "$root/usr/bin/clonesafe"

install -D -m 644 -t "$root/lib/systemd/system" packaging/systemd/*.service
install -D -m 644 packaging/systemd/clonesafe.sysusers.conf "$root/usr/lib/sysusers.d/clonesafe.conf"
for entry in bash:bash-completion/completions/clonesafe zsh:zsh/vendor-completions/_clonesafe \
    fish:fish/vendor_completions.d/clonesafe.fish; do
    "$root/usr/bin/clonesafe" completions "${entry%%:*}" |
        install -D -m 644 /dev/stdin "$root/usr/share/${entry#*:}"
done

# The examples refer to the SDK, and the manual to both, by relative paths.
mkdir -p "$root/usr/share/clonesafe"
git ls-files -z LICENSE README.md CHANGELOG.md CONTRIBUTING.md docs examples packaging sdk | xargs -0 cp --parents -t "$root/usr/share/clonesafe"
install -D -m 644 -t "$root/usr/share/doc/clonesafe" packaging/debian/copyright
install -D -t "$root/DEBIAN" packaging/debian/{postinst,prerm,postrm}

version=$("$root/usr/bin/clonesafe" --version | cut -d ' ' -f 2)
# dpkg-shlibdeps demands a source control file, and reads nothing from it.
touch "$work_directory/debian/control"
libraries=$(cd "$work_directory" && dpkg-shlibdeps -O "$root/usr/bin/clonesafe")
expand_template() {
    sed -e "s/\${VERSION}/$version/" -e "s/\${DATE}/$(git log -1 --format=%cD)/" \
        -e "s/\${LIBRARIES}/${libraries#*=}/" -e "s/\${INSTALLED_SIZE}/$(du -sk "$root" | cut -f 1)/" "$1"
}
expand_template packaging/debian/changelog | gzip -9n >"$root/usr/share/doc/clonesafe/changelog.gz"
expand_template packaging/debian/control >"$root/DEBIAN/control"
(cd "$root" && find lib usr -type f -print0 | sort -z | xargs -0 md5sum >DEBIAN/md5sums)
dpkg-deb --root-owner-group --build "$root" "$output_directory"

python3 -m pip wheel --quiet --disable-pip-version-check --no-deps --wheel-dir "$output_directory" sdk/python
scripts/build-sdk-packages.sh "$output_directory"
ls "$output_directory"
