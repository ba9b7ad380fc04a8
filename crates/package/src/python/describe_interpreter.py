"""Prints where this interpreter keeps its files, as one line of JSON."""

import importlib.util
import json
import os
import site
import sys
import sysconfig

base = {"base": sys.base_prefix, "platbase": sys.base_exec_prefix}
is_virtual = sys.prefix != sys.base_prefix
description = {
    "executable": os.path.realpath(sys.executable),
    "launcher": sys.executable,
    "version": sys.version,
    "cache_tag": sys.implementation.cache_tag,
    "standard_library": sysconfig.get_path("stdlib"),
    "standard_library_suffix": os.path.relpath(sysconfig.get_path("stdlib"), sys.base_prefix),
    "site_directory_suffix": os.path.relpath(site.getsitepackages(["/"])[-1], "/"),
    "extension_modules": os.path.join(sysconfig.get_path("platstdlib", vars=base), "lib-dynload"),
    "virtual_environment_packages": sysconfig.get_path("purelib") if is_virtual else None,
    "time_zone_search_path": sysconfig.get_config_var("TZPATH") or "",
    "has_pip": importlib.util.find_spec("pip") is not None,
}
print("\n" + json.dumps(description))
