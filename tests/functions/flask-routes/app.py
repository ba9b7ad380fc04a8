"""Routes that take every method, and show what a request contains and what it can write."""

import hashlib
import threading

import apig_wsgi
import flask
import psycopg
from flask import request

import clonesafe

METHODS = ["GET", "HEAD", "OPTIONS", "POST", "PUT", "PATCH", "DELETE"]
app = flask.Flask(__name__)
ledger = clonesafe.Ledger()
handler = apig_wsgi.make_lambda_handler(app)


@app.route("/", methods=METHODS)
@app.route("/echo/<path:path>", methods=METHODS)
def describe_request(path: str = "") -> dict:
    return {
        "method": request.method,
        "path": path,
        "query": request.args.to_dict(flat=False),
        "cookies": request.cookies,
        "body_digest": hashlib.sha256(request.get_data()).hexdigest(),
        "headers": dict(request.headers),
        "authorizer": request.environ["apig_wsgi.request_context"].get("authorizer"),
        "id": clonesafe.generate_id(),
    }


@app.route("/entries", methods=METHODS)
def stage_entry() -> str:
    ledger.stage_entries(request.environ["apig_wsgi.context"], [1])
    return "staged"


@app.route("/messages", methods=METHODS)
def stage_message() -> str:
    context = request.environ["apig_wsgi.context"]
    return clonesafe.Outbox().stage_call(context, "flask", {}, delay_seconds=3600)


def run_statements(statements: list[str]) -> str:
    """Return the last statement's SQLSTATE."""
    with psycopg.connect(autocommit=True) as connection:
        try:
            for statement in statements:
                connection.execute(statement)
        except psycopg.Error as error:
            return error.sqlstate
    return "00000"


@app.route("/sql", methods=METHODS)
def run_sql() -> tuple:
    return "", {"sqlstate": run_statements(request.headers["statements"].split(";"))}


@app.get("/thread")
def start_writing_thread() -> str:
    threading.Timer(0.2, run_statements, [["INSERT INTO items DEFAULT VALUES"]]).start()
    return "started"
