"""Authorizes a card payment with ordinary libraries: validates, scores, signs, stores and logs it.

It has no hook, and no setting for threads, the pool or the garbage collector. Its response has the
fields of `examples/tokenize`, so that `clonesafe bench` can check it.
"""

import os
import random
import secrets
import uuid

import sqlalchemy
import structlog
from sqlalchemy.orm import Session

import clonesafe
from schema import Authorization, CardPayment
from scoring import FraudScorer
from signer import Signer

structlog.configure([structlog.processors.TimeStamper("iso"), structlog.processors.JSONRenderer()])
logger = structlog.get_logger()
scorer = FraudScorer(int(os.environ.get("MODEL_MIB", "2048")))
signer = Signer.load()
engine = sqlalchemy.create_engine(
    sqlalchemy.make_url(os.environ["DATABASE_URL"]).set(drivername="postgresql+psycopg")
)


def authorize_payment(event: object, context: clonesafe.Context) -> dict[str, object]:
    with Session(engine) as session:
        receipt = record_payment(session, CardPayment.model_validate(event))
        session.commit()
    logger.info("authorized", request_id=context.request_id, payment_id=receipt["payment_id"])
    return receipt


def record_payment(session: Session, payment: CardPayment) -> dict[str, object]:
    """Add the payment's row to `session`, and return its receipt."""
    row = Authorization(
        payment_id=uuid.uuid4(),
        token=f"tok_{secrets.token_urlsafe(24)}",
        fraud_score=scorer.score_payment(payment),
        **payment.model_dump(include={"merchant_id", "amount_minor", "currency"}),
    )
    session.add(row)
    identity = clonesafe.get_identity()
    return {
        "payment_id": str(row.payment_id),
        "token": row.token,
        "nonce": secrets.token_hex(12),
        "random": secrets.token_hex(16),
        "library_random": random.randbytes(16).hex(),
        "signature": signer.sign_message(row.token.encode("ascii")).hex(),
        "public_key": signer.public_key.hex(),
        "fraud_score": row.fraud_score,
        "worker_id": identity.worker_id,
        "generation": str(identity.generation),
    }


def check_dependencies() -> None:
    """Fail at startup if the model, the key or the table is unusable."""
    payment = CardPayment(
        pan="4111111111111111", expiry="12/99", amount_minor=1, currency="EUR", merchant_id="check"
    )
    with Session(engine) as session:
        record_payment(session, payment)
        # SQL is read-only during initialization.
        session.expunge_all()
        session.execute(sqlalchemy.select(Authorization).limit(0))
    logger.info("ready")


check_dependencies()
