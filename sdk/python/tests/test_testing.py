import importlib
import sys
import uuid
from decimal import Decimal

import pytest

import clonesafe
from clonesafe.testing import ConflictError, Worker

SOURCE = """
import json
import clonesafe

ledger, outbox, events, contexts = clonesafe.Ledger(), clonesafe.Outbox(), [], []
clonesafe.register_before_checkpoint(lambda: events.append("before"))
clonesafe.register_after_restore(lambda: events.append(clonesafe.get_identity().generation))

def handler(event, context):
    contexts.append(context)
    event = json.loads(event["body"]) if "body" in event else event
    ledger.stage_entries(contexts[event.get("context_index", -1)], event.get("entries", []))
    for delay_seconds in event.get("delays", []):
        outbox.stage_call(context, "void", 1, request_id="call", delay_seconds=delay_seconds)
    return {
        "id": clonesafe.generate_id(),
        "statusCode": event.get("status", 200),
        "secret": clonesafe.get_secret(event.get("secret", "KEY")).expose_secret(),
        "padding": "x" * event.get("padding_length", 0),
    }
"""


@pytest.fixture
def app(tmp_path, monkeypatch):
    """The function's module, imported before any Worker exists."""
    name = f"app_{uuid.uuid4().hex}"
    (tmp_path / f"{name}.py").write_text(SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    yield importlib.import_module(name)
    del sys.modules[name]


@pytest.fixture
def worker(app):
    with Worker(f"{app.__name__}.handler", secrets={"KEY": "value"}) as worker:
        yield worker


def test_each_worker_runs_the_restore_hooks_in_a_new_generation(app):
    generations = []
    for _ in range(2):
        with Worker(f"{app.__name__}.handler"):
            generations.append(clonesafe.get_identity().generation)
    assert app.events == ["before", *generations] and len(set(generations)) == 2
    with pytest.raises(clonesafe.NotWorkerProcessError):
        clonesafe.generate_id()


def test_worker_does_not_replace_a_real_generation(write_page):
    with pytest.raises(RuntimeError, match="real worker"), Worker("json.loads"):
        pass


def test_committed_request_id_replays_only_its_payload_and_caller(app, worker):
    first = worker.invoke_handler({"entries": [1, 2], "delays": [5]}, request_id="r", caller="shop")
    assert (first.is_committed, first.is_replayed, first.entries) == (True, False, [1, 2])
    assert (first.response["secret"], first.messages[0]["delay_seconds"]) == ("value", 5)
    event = {"delays": [5], "entries": [1, 2]}
    retry = worker.invoke_handler(event, request_id="r")
    assert (retry.response, retry.is_replayed, retry.entries) == (first.response, True, [])
    for payload, caller in [({}, "shop"), (event, "other")]:
        result = worker.invoke_handler(payload, request_id="r", caller=caller)
        assert isinstance(result.error, ConflictError)
    assert [(context.request_id, context.caller) for context in app.contexts] == [("r", "shop")]


def test_only_the_last_execution_commits(app, worker):
    assert worker.invoke_handler({"entries": [1]}, execution_count=2).entries == [1]
    first, second = app.contexts
    assert first.request_id == second.request_id and first.aws_request_id != second.aws_request_id


@pytest.mark.parametrize(
    ("event", "expected"),
    [
        ({"entries": [1], "secret": "OTHER"}, "lack OTHER"),
        ({"entries": [0] * 1001}, "1000 entries"),
        ({"entries": ["x" * 2**20]}, "1048576 bytes"),
        ({"delays": [0] * 101}, "100 messages"),
        ({"delays": [-1]}, "delay_seconds"),
        ({"padding_length": 6 * 2**20}, "the response has"),
        ({"context_index": 0}, "not running"),
        ({"entries": [1], "httpMethod": "POST", "status": 500}, "status 500"),
        ({"entries": [1], "requestContext": {"elb": {}}, "status": "500 Error"}, "status 500"),
        ({"entries": [1], "rawPath": "/", "status": 307}, "status 307"),
        ({"entries": [{"a\0": 1}]}, "U+0000"),
        ({"entries": ["\ud83d"]}, "unpaired surrogate"),
    ],
)
def test_failure_commits_nothing(worker, event, expected):
    worker.invoke_handler({})
    result = worker.invoke_handler(event, request_id="r")
    assert expected in str(result.error)
    assert (result.is_committed, result.entries, result.messages) == (False, [], [])
    assert worker.invoke_handler({}, request_id="r").is_committed


def test_probe_is_marked_and_commits_nothing(app, worker):
    assert not worker.invoke_handler({}, is_probe=True, traceparent="trace").is_committed
    assert worker.invoke_handler({}).is_committed
    fields = [(context.is_probe, context.traceparent) for context in app.contexts]
    assert fields == [(True, "trace"), (False, None)]


@pytest.mark.parametrize(
    ("method", "body", "is_committed", "has_error"),
    [
        ("POST", {"status": 402}, True, False),
        ("POST", {"status": 404}, False, True),
        ("GET", {"status": 404}, False, False),
        ("GET", {"entries": [1]}, False, True),
        ("HEAD", {"delays": [0]}, False, True),
    ],
)
def test_route_commits_by_its_method_and_status(worker, method, body, is_committed, has_error):
    result = worker.invoke_route(f"{method} /payments?a=1", body, request_id="r")
    assert (result.is_committed, result.error is not None) == (is_committed, has_error)


def test_amount_keeps_its_digits_in_entries_and_in_the_fingerprint(worker):
    amount = Decimal("98765432109876.57")
    result = worker.invoke_handler({"entries": [amount]}, request_id="r")
    assert Decimal(str(result.entries[0])) == amount
    result = worker.invoke_handler({"entries": [amount - Decimal("0.01")]}, request_id="r")
    assert isinstance(result.error, ConflictError)


@pytest.fixture
def write_modules(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)

    def write_sources(**sources):
        for name, source in sources.items():
            (tmp_path / f"{name}.py").write_text(source)
        importlib.invalidate_caches()

    return write_sources


@pytest.mark.parametrize(
    ("members", "is_committed"),
    [
        ({"body": "text", "headers": {"a": "é", "b": 1}, "cookies": ["c=1"]}, True),
        ({"body": {"id": 1}}, False),
        ({"body": "?", "isBase64Encoded": True}, False),
        ({"headers": {"a": "1\r\nb: 2"}}, False),
        ({"multiValueHeaders": {"a b": ["1"]}}, False),
    ],
)
def test_route_commits_only_a_response_that_http_can_carry(write_modules, members, is_committed):
    write_modules(mirror="import json\ndef handler(event, _): return json.loads(event['body'])")
    with Worker("mirror.handler") as worker:
        result = worker.invoke_route("POST /", {"statusCode": 200, **members})
    assert result.is_committed == is_committed


def test_route_event_has_no_reserved_header(write_modules):
    write_modules(header_names="def handler(event, _): return sorted(event['headers'])")
    headers = dict.fromkeys(["Authorization", "Clonesafe-Probe", "X-Merchant"], "value")
    with Worker("header_names.handler") as worker:
        assert worker.invoke_route("GET /", headers=headers).response == ["host", "x-merchant"]


def test_hook_of_a_shared_module_runs_for_each_handler_that_imports_it(write_modules):
    handler = "from acquirer import keys\ndef handler(*_): return keys"
    write_modules(
        acquirer="import clonesafe\nkeys = []\n@clonesafe.register_after_restore\n"
        "def read_key(): keys.append(clonesafe.get_secret('KEY').expose_secret())",
        payments=handler,
        refunds=handler,
        unrelated="def handler(*_): pass",
    )
    for name, secrets in [("payments", {"KEY": "a"}), ("unrelated", {}), ("refunds", {"KEY": "b"})]:
        with Worker(f"{name}.handler", secrets=secrets) as worker:
            response = worker.invoke_handler({}).response
    assert response == ["a", "b"]
