"""The end of `sitecustomize`: prepares the checkpoint under `awslambdaric` as the SDK does."""

import sys


def _stop_multiprocessing_servers() -> None:
    if "multiprocessing.resource_tracker" in sys.modules:
        from clonesafe._multiprocessing import stop_servers

        stop_servers()


try:
    _aws_hooks = __import__("snapshot_restore_py")
except ImportError:
    pass
else:
    # The first hook to be registered runs last.
    _aws_hooks.register_before_snapshot(_stop_multiprocessing_servers)
