"""The end of `_clonesafe_site`: gives a function under `awslambdaric` the SDK's protections."""

import os

if "_CLONESAFE_SQL" in os.environ:
    from clonesafe._powertools import forbid_idempotency

    forbid_idempotency()

try:
    _aws_hooks = __import__("snapshot_restore_py")
except ImportError:
    pass
else:
    from clonesafe._aws_runtime import install_hooks

    install_hooks(_aws_hooks)
