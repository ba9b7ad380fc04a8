"""A payments API. An amount of 402 is declined, and one of 500 raises after its writes."""

import psycopg
from fastapi import FastAPI, HTTPException, Request, Response
from mangum import Mangum
from pydantic import BaseModel

import clonesafe

app = FastAPI()
ledger = clonesafe.Ledger()
handler = Mangum(app)


class Payment(BaseModel):
    amount_minor: int


@app.post("/payments", status_code=201)
def create_payment(payment: Payment, request: Request, response: Response) -> dict:
    context, payment_id = request.scope["aws.context"], clonesafe.generate_id()
    with psycopg.connect() as connection:
        row = [payment_id, context.request_id, payment.amount_minor]
        connection.execute("INSERT INTO payments VALUES (%s, %s, %s)", row)
    ledger.stage_entries(context, [{"id": payment_id}])
    if payment.amount_minor == 500:
        raise ConnectionError("the acquirer is unreachable")
    if payment.amount_minor == 402:
        response.status_code = 402
    response.headers["location"] = f"payments/{payment_id}"
    return {"id": payment_id}


@app.get("/payments/{payment_id}")
def get_payment(payment_id: str) -> Payment:
    with psycopg.connect() as connection:
        query = "SELECT amount_minor FROM payments WHERE id = %s"
        row = connection.execute(query, [payment_id]).fetchone()
    if row is None:
        raise HTTPException(404)
    return Payment(amount_minor=row[0])
