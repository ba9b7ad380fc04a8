import importlib
import sys
import uuid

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
    if "webhook" in event:
        outbox.stage_webhook(context, event["webhook"][0], 1, request_id=event["webhook"][1])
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


@pytest.mark.parametrize(
    ("webhook", "expected"), [(["shop", "a"], ["shop"]), (["a/b", "a"], []), (["shop", "a.b"], [])]
)
def test_webhook_needs_a_valid_endpoint_and_id(worker, webhook, expected):
    result = worker.invoke_handler({"webhook": webhook})
    assert [message["endpoint"] for message in result.messages] == expected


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


@pytest.mark.parametrize(
    ("commit_statuses", "event", "is_committed"),
    [
        (None, {"rawPath": "/", "status": 404}, True),
        (None, {"requestContext": {"elb": {}}, "status": "500 Error"}, False),
        ([500], {"Records": [{"cf": {}}], "status": 402}, False),
        ([500], {"httpMethod": "POST", "status": 500}, True),
        ([], {"method": "card", "status": 500}, True),
    ],
)
def test_http_event_commits_by_its_status(app, commit_statuses, event, is_committed):
    options = {"secrets": {"KEY": "value"}, "commit_statuses": commit_statuses}
    with Worker(f"{app.__name__}.handler", **options) as worker:
        assert worker.invoke_handler(event).is_committed == is_committed
