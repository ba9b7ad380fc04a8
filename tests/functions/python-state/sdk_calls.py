"""SDK calls that initialization has made too, and one that the checkpoint interrupts."""

import queue
import threading
import time

import clonesafe

ledger = clonesafe.Ledger(4)
image_token = clonesafe.get_credential().expose_secret()
clonesafe.get_secret("KEY")
polled_values = queue.SimpleQueue()


def poll_secret():
    while True:
        polled_values.put(clonesafe.get_secret("KEY").expose_secret())
        time.sleep(0.002)


threading.Thread(target=poll_secret, daemon=True).start()


def call_host(context):
    global polled_values
    polled_values = queue.SimpleQueue()
    has_image_token = clonesafe.get_credential().expose_secret() == image_token
    ledger.stage_entries(context, ["entry"])
    secret = clonesafe.get_secret("KEY").expose_secret()
    return [secret, polled_values.get(timeout=2), has_image_token]
