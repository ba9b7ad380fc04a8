"""Tokenizes a card payment: scores it, signs a new token and records it in the ledger."""

import random

import clonesafe
from model import FraudModel
from payment import Payment, parse_payment
from signer import Signer

LEDGER_CONNECTION_COUNT = 4

# Built once, and part of the image.
model = FraudModel.compute_from_environment()
signer = Signer.load()
ledger = clonesafe.Ledger(LEDGER_CONNECTION_COUNT)


@clonesafe.register_before_checkpoint
def warm_up_libraries() -> None:
    """Run the libraries' first-use initialization once, instead of in every worker."""
    # From here on the image holds used generators of `random` and OpenSSL.
    signer.check_signature(random.randbytes(32))
    model.score_payment(Payment("4111111111111111", "12/99", 1, "EUR", "warm_up"))


def tokenize_payment(event: object, context: clonesafe.Context) -> dict[str, object]:
    payment = parse_payment(event)
    payment_id = f"pay_{clonesafe.generate_id()}"
    token = f"tok_{clonesafe.generate_id()}"

    postings = [
        (f"card:{token}", -payment.amount_minor),
        (f"merchant:{payment.merchant_id}", payment.amount_minor),
    ]
    entries = [
        {"payment_id": payment_id, "account": account, "amount_minor": amount_minor}
        for account, amount_minor in postings
    ]
    ledger.stage_entries(context, entries)

    identity = clonesafe.get_identity()
    return {
        "payment_id": payment_id,
        "token": token,
        "nonce": clonesafe.generate_nonce().hex(),
        "random": clonesafe.generate_bytes(16).hex(),
        "library_random": random.randbytes(16).hex(),
        "signature": signer.sign_message(token.encode("ascii")).hex(),
        "public_key": signer.public_key.hex(),
        "fraud_score": model.score_payment(payment),
        "worker_id": identity.worker_id,
        "generation": str(identity.generation),
    }
