"""Returns its request, so that a large payload travels in both directions."""

from clonesafe import Context


def handler(event: object, context: Context) -> object:
    return event
