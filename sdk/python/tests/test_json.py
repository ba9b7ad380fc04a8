import copy
import enum
import json
from decimal import Decimal

import pytest

from clonesafe._json import encode_json, encode_response, parse_payload


@pytest.mark.parametrize("text", ["12345678901234567.89", "0.10", "-1E+400", "0E-7"])
def test_decimal_keeps_all_digits(text):
    encoded = encode_json({"entries": [{"amount": Decimal(text)}, ("é", None)], 1: 1.5})
    expected = f'{{"entries":[{{"amount":{text}}},["\\u00e9",null]],"1":1.5}}'
    assert encoded == expected.encode()
    assert json.loads(encoded, parse_float=Decimal)["entries"][0]["amount"] == Decimal(text)


@pytest.mark.parametrize("value", [Decimal("NaN"), float("inf"), object(), {(): 1}])
def test_value_without_a_json_form_is_refused_beside_a_decimal(value):
    with pytest.raises((TypeError, ValueError)):
        encode_json([Decimal(1), value])


def test_decimal_subclass_keeps_all_digits():
    class Money(Decimal):
        def __str__(self):
            return f"{self:,.2f}"

    class TaxRate(Decimal, enum.Enum):
        STANDARD = "0.18"

    assert encode_json([Money("1250.345"), TaxRate.STANDARD]) == b"[1250.345,0.18]"


@pytest.mark.parametrize("text", ["98765432109876.57", "-1.000000000000000001e-5", "0.1"])
def test_number_of_a_payload_keeps_all_digits(text):
    payload = f'{{"amount":[{text}]}}'.encode()
    event = copy.deepcopy(parse_payload(payload))
    assert encode_response(event) == payload
    assert Decimal(str(event["amount"][0])) == Decimal(text)
    assert event["amount"][0] + 0.5 == float(text) + 0.5


@pytest.mark.parametrize(
    "text", ["90299516.19558831", "89170815019.638824", "0.397222764597278399"]
)
def test_amount_that_equals_a_padded_float_by_chance_keeps_all_digits(text):
    assert encode_response(parse_payload(text.encode())) == text.encode()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a padded float")
def test_known_issue_amount_near_a_short_one_keeps_all_digits():
    assert encode_response(parse_payload(b"73786154.10179999")) == b"73786154.10179999"


def test_long_number_that_a_float_can_hold_is_a_plain_float():
    numbers = parse_payload(b"[0.30000000000000004, 12.500000000000000000, 19.989999999999998]")
    assert list(map(type, numbers)) == [float] * 3
