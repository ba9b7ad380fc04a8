#!/bin/sh
# Lists the bundled libraries for `ctypes.util.find_library` and JNA. The loader needs no cache.
if [ "$1" != -p ] && [ "$1" != --print-cache ]; then
    echo 'ldconfig: the root filesystem is read-only, so only -p is supported' >&2
    exit 1
fi
for directory in /lib/x86_64-linux-gnu /usr/lib/x86_64-linux-gnu /lib64 /usr/lib64 /lib /usr/lib; do
    for path in "$directory"/lib*.so*; do
        if [ -e "$path" ]; then
            printf '\t%s (libc6,x86-64) => %s\n' "${path##*/}" "$path"
        fi
    done
done
