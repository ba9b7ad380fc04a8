import collections
import types

import pytest

from clonesafe import Ledger, _ledger

Entry = collections.namedtuple("Entry", "account amount_minor")
CONTEXT = types.SimpleNamespace(aws_request_id="1")


@pytest.fixture
def sent_bodies(monkeypatch):
    bodies = []
    monkeypatch.setattr(_ledger, "stage_document", lambda _context, _, body: bodies.append(body))
    return bodies


@pytest.mark.parametrize(
    "entries",
    [{"account": "m_1"}, types.MappingProxyType({"a": 1}), '[{"a": 1}]', b"[1]", Entry("m_1", 5)],
)
def test_text_and_a_single_record_are_refused(sent_bodies, entries):
    with pytest.raises(TypeError, match="expected a list of entries"):
        Ledger(0).stage_entries(CONTEXT, entries)
    assert sent_bodies == []


@pytest.mark.parametrize("container", [list, tuple, iter, collections.deque])
def test_collection_of_entries_is_staged(sent_bodies, container):
    Ledger(0).stage_entries(CONTEXT, container([{"a": 1}, {"a": 2}]))
    assert sent_bodies == [b'[{"a":1},{"a":2}]']
