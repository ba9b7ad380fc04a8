"""Adds ledger entries and messages to the running invocation."""

from ._connection import call_host
from ._context import Context
from ._credential import Credential, fetch_credential, get_credential
from ._errors import HostRefusedError


def stage_document(context: Context, resource: str, body: bytes) -> None:
    """Send `body` to the execution's `resource`, which is "entries" or "messages"."""
    path = f"/clonesafe/v1/invocation/{context.aws_request_id}/{resource}"
    try:
        _send_document(path, body, get_credential())
    except HostRefusedError as error:
        if error.status != 403:
            raise
        # The cached credential expired. A refused call stages nothing, so it can be repeated.
        _send_document(path, body, fetch_credential())


def _send_document(path: str, body: bytes, credential: Credential) -> None:
    call_host(path, body, f"Authorization: Bearer {credential.expose_secret()}\r\n")
