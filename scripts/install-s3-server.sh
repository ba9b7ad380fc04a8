#!/usr/bin/env bash
# Installs SeaweedFS, the S3 server of the image store's tests, as .tools/weed. Debian has no small
# S3 server. The program is statically linked.
exec "$(dirname "$0")/install-conda-package.sh" seaweedfs=4.18 bin/weed
