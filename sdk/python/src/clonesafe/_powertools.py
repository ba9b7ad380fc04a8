"""Refuses Powertools' idempotency in a process that uses the ledger or SQL."""

import os
import sys

_MODULE_NAME = "aws_lambda_powertools.utilities.idempotency"


class _ImportGuard:
    @staticmethod
    def find_spec(name: str, path: object = None, target: object = None) -> None:
        if name == _MODULE_NAME:
            _check_idempotency_is_disabled()


def forbid_idempotency() -> None:
    """Raise `RuntimeError` if the module is imported, and make any later import raise it."""
    if _ImportGuard not in sys.meta_path:
        sys.meta_path.insert(0, _ImportGuard)
    if _MODULE_NAME in sys.modules:
        _check_idempotency_is_disabled()


def _check_idempotency_is_disabled() -> None:
    if os.environ.get("POWERTOOLS_IDEMPOTENCY_DISABLED", "").lower() not in ("1", "true"):
        # Callers catch `ImportError` to continue without an optional module.
        raise RuntimeError(
            f"a function with the ledger or [sql] cannot import {_MODULE_NAME}: its store would "
            "replay the results of executions that never committed. Make clients send the "
            "decorator's key as Idempotency-Key. Then remove the decorator and its import, or set "
            "POWERTOOLS_IDEMPOTENCY_DISABLED = 1 under [env] in function.toml"
        )
