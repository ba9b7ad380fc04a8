#!/usr/bin/env bash
# Installs etcd and Patroni into .tools/. Only the upgrade tests need them, for database members of
# the released versions. Needs the python3-venv package and current apt lists, but not root.
set -euo pipefail

# The database account runs these programs.
umask 022
tools_directory=$(dirname "$0")/../.tools
mkdir -p "$tools_directory"
chmod 755 "$tools_directory"
cd "$tools_directory"

# Installing the package would also start a system-wide etcd without authentication.
if [[ ! -x etcd ]]; then
    download_directory=$(mktemp -d)
    trap 'rm -rf "$download_directory"' EXIT
    ((EUID != 0)) || chown _apt "$download_directory"
    (cd "$download_directory" && apt-get download -qq etcd-server && dpkg-deb -x ./*.deb .)
    install "$download_directory/usr/bin/etcd" etcd.incomplete
    mv etcd.incomplete etcd
fi

# The distribution's interpreter, because the database account cannot run one in a home directory.
if ! patroni/bin/python -c 'import etcd, patroni, psycopg2' 2>/dev/null; then
    /usr/bin/python3 -m venv --clear patroni
    patroni/bin/python -m pip install --quiet --disable-pip-version-check --use-pep517 \
        'patroni[etcd3,psycopg2-binary]==4.1.6'
fi
