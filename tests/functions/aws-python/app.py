"""A function for the unmodified AWS runtime. It does not use the clonesafe SDK."""

import os
import random

from botocore.credentials import ContainerProvider
from snapshot_restore_py import register_after_restore, register_before_snapshot

events = []
register_before_snapshot(events.append, "before_snapshot")
register_after_restore(events.append, "after_restore")
register_after_restore(random.seed)

# The image holds the initializer's credentials, as it does if a function creates a boto3 client.
credentials = ContainerProvider().load()
image_token = credentials.get_frozen_credentials().token


@register_after_restore
def fail_if_configured():
    if "FAIL_AFTER_RESTORE" in os.environ:
        raise RuntimeError("the hook failed on purpose")


def handler(event, context):
    if event.get("fail"):
        raise ValueError("the handler failed on purpose")
    current_credentials = credentials.get_frozen_credentials()
    return {
        "events": events,
        "random": random.randbytes(16).hex(),
        "access_key_id": current_credentials.access_key,
        "token": current_credentials.token,
        "has_image_token": current_credentials.token == image_token,
    }
