"""A clonesafe function. This module is imported once, and every worker is a clone of the result."""

from clonesafe import Context


def handler(event: object, context: Context) -> dict[str, object]:
    return {}
