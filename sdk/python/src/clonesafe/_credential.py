"""The worker's short-lived credential."""

from __future__ import annotations

import json
import time

from ._connection import Response, call_host
from ._generation_page import read_epoch

# The host renews its lease, and with it each credential, about once in this period.
_MAX_CACHE_AGE_SECONDS = 1.0


class Credential:
    """A bearer token that names one generation and lasts at most 15 s. `repr` does not show it."""

    __slots__ = ("_epoch", "_receive_time", "_token")

    def __init__(self, token: str, epoch: tuple[int, int]) -> None:
        self._token = token
        self._epoch = epoch
        self._receive_time = time.monotonic()

    def expose_secret(self) -> str:
        """Return the token."""
        return self._token

    def _is_current(self) -> bool:
        age_seconds = time.monotonic() - self._receive_time
        return self._epoch == read_epoch() and age_seconds < _MAX_CACHE_AGE_SECONDS


_cached_credential: Credential | None = None


def get_credential() -> Credential:
    """Return the current credential. Call this for each use instead of storing the result."""
    credential = _cached_credential
    return credential if credential and credential._is_current() else fetch_credential()


def fetch_credential() -> Credential:
    """Ask the host for the credential, whatever is cached."""
    global _cached_credential
    epoch = read_epoch()
    token = json.loads(call_host("/clonesafe/v1/credential").body)["credential"]
    _cached_credential = credential = Credential(token, epoch)
    return credential


def accept_credential(response: Response) -> None:
    """Cache the credential that came with `restore/next` or `invocation/next`."""
    global _cached_credential
    if token := response.headers.get("clonesafe-credential"):
        _cached_credential = Credential(token, read_epoch())
