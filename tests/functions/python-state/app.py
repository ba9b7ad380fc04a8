"""Library state that depends on the process or its files. A request names a module's check."""

import sys

# The first module forks during its import, so it precedes those that start threads.
MODULE_NAMES = ["child_processes", "event_loops", "files", "sdk_calls", "sqlite_databases"]
for name in MODULE_NAMES:
    __import__(name)


def handler(event, context):
    module_name, check_name = event.split(".")
    return getattr(sys.modules[module_name], check_name)(context)
