"""A payment behind several web frameworks. `POST /fail` raises between the debit and the credit."""

import apig_wsgi
import awsgi
import flask
import mangum
import psycopg2
from aws_lambda_powertools import event_handler
from starlette.applications import Starlette
from starlette.responses import PlainTextResponse
from starlette.routing import Route

import clonesafe

ledger = clonesafe.Ledger()
connection = psycopg2.connect("")
connection.autocommit = True
current_context = None


def write_posting(amount_minor: int) -> None:
    ledger.stage_entries(current_context, [{"amount_minor": amount_minor}])
    connection.cursor().execute("INSERT INTO postings VALUES (%s)", [amount_minor])


def create_payment(outcome: str) -> str:
    write_posting(-1250)
    if outcome == "fail":
        raise ConnectionError("the acquirer is unreachable")
    write_posting(1250)
    return "paid"


async def serve_asgi_request(request) -> PlainTextResponse:
    return PlainTextResponse(create_payment(**request.path_params))


asgi_app = Starlette(routes=[Route("/{outcome}", serve_asgi_request, methods=["POST"])])
wsgi_app = flask.Flask(__name__)
wsgi_app.post("/<outcome>")(create_payment)
adapters = {
    "mangum": mangum.Mangum(asgi_app, lifespan="off"),
    "apig_wsgi": apig_wsgi.make_lambda_handler(wsgi_app),
    "awsgi": lambda event, context: awsgi.response(wsgi_app, event, context),
}
for name in ("VPCLatticeResolver", "VPCLatticeV2Resolver", "BedrockAgentResolver"):
    resolver = getattr(event_handler, name)(enable_validation=False)
    resolver.post("/<outcome>", description="Creates a payment")(create_payment)
    resolver.exception_handler(ConnectionError)(lambda _: event_handler.Response(500, body=""))
    adapters[name] = resolver.resolve


def handler(event: dict, context: clonesafe.Context) -> dict:
    global current_context
    current_context = context
    return adapters[event["adapter"]](event, context)
