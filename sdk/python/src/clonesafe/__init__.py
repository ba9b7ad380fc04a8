"""Write clonesafe functions in Python.

A function's module is imported once and checkpointed. Each worker is a clone of that process, and
the runtime makes it distinct before any of the function's code runs again.
"""

from ._context import Context
from ._credential import Credential, get_credential
from ._errors import HostRefusedError, NotWorkerProcessError
from ._generation_page import Identity, get_identity
from ._hooks import register_after_restore, register_before_checkpoint
from ._identifiers import derive_id, generate_id, generate_nonce
from ._ledger import Ledger
from ._outbox import Outbox
from ._reseeding import exempt_from_reseeding
from ._secret import Secret, get_secret
from ._timer import PeriodicTimer
from ._worker_random import WorkerRandom, generate_bytes

__all__ = [
    "Context",
    "Credential",
    "HostRefusedError",
    "Identity",
    "Ledger",
    "NotWorkerProcessError",
    "Outbox",
    "PeriodicTimer",
    "Secret",
    "WorkerRandom",
    "derive_id",
    "exempt_from_reseeding",
    "generate_bytes",
    "generate_id",
    "generate_nonce",
    "get_credential",
    "get_identity",
    "get_secret",
    "register_after_restore",
    "register_before_checkpoint",
]
