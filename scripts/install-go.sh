#!/usr/bin/env bash
# Installs Go as .tools/go, for the tests of its runtime. Debian's version is too old for them.
exec "$(dirname "$0")/install-conda-package.sh" go-nocgo=1.26 go
