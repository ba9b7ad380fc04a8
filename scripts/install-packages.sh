#!/usr/bin/env bash
# Installs the missing Debian or Ubuntu packages, and those in the arguments, as root or through sudo.
set -euo pipefail

packages=(build-essential ca-certificates libssl-dev pkg-config python3-pip python3-venv tzdata uidmap util-linux)
packages+=("$@")

if ! command -v cargo >/dev/null; then
    echo "error: cargo is not on PATH; install Rust 1.95 or later with rustup" >&2
    exit 1
fi
if ! command -v apt-get >/dev/null; then
    echo "warning: this is not Debian or Ubuntu; install the equivalents of: postgresql ${packages[*]}" >&2
    exit 0
fi

missing_packages=()
for package in "${packages[@]}"; do
    status=$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null || true)
    [[ $status == installed ]] || missing_packages+=("$package")
done
compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null || missing_packages+=(postgresql)

# install-released-tools.sh downloads etcd-server, so it needs package lists even if nothing is missing.
has_etcd_source() {
    [[ -x $(dirname "$0")/../.tools/etcd ]] || apt-cache show etcd-server &>/dev/null
}
if ((${#missing_packages[@]} == 0)) && has_etcd_source; then
    exit 0
fi

apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --yes -qq -o DPkg::Lock::Timeout=300)
if ((EUID != 0)); then
    if ! command -v sudo >/dev/null; then
        echo "error: sudo is not available; run this as root and try again:" >&2
        echo "  apt-get update && apt-get install ${missing_packages[*]}" >&2
        exit 1
    fi
    apt_get=(sudo "${apt_get[@]}")
fi
"${apt_get[@]}" update
"${apt_get[@]}" install --no-install-recommends "${missing_packages[@]}"
