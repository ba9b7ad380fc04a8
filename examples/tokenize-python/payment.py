"""The request and its validation. No message quotes a field's value."""

import re
import time
from typing import NamedTuple

MAX_AMOUNT_MINOR = 2**63 - 1

TEXT_FORMATS = {
    "pan": (re.compile(r"[0-9]{12,19}"), "12 to 19 digits"),
    "expiry": (re.compile(r"(0[1-9]|1[0-2])/[0-9]{2}"), "the form MM/YY"),
    "currency": (re.compile(r"[A-Z]{3}"), "three uppercase letters"),
    "merchant_id": (re.compile(r"[!-~]{1,64}"), "1 to 64 visible ASCII characters"),
}


class Payment(NamedTuple):
    pan: str
    expiry: str
    amount_minor: int
    currency: str
    merchant_id: str


def parse_payment(event: object) -> Payment:
    """Return the payment in `event`, or raise a `ValueError` that names the invalid field."""
    if not isinstance(event, dict):
        raise ValueError("the payload must be a JSON object")
    for name, (pattern, description) in TEXT_FORMATS.items():
        value = event.get(name)
        if not isinstance(value, str) or not pattern.fullmatch(value):
            raise ValueError(f"{name} must have {description}")
    amount_minor = event.get("amount_minor")
    if type(amount_minor) is not int or not 0 < amount_minor <= MAX_AMOUNT_MINOR:
        raise ValueError("amount_minor must be a positive 64-bit integer")

    payment = Payment(*(event[name] for name in Payment._fields))
    if not has_valid_check_digit(payment.pan):
        raise ValueError("pan has a wrong check digit")
    now = time.gmtime()
    if (2000 + int(payment.expiry[3:]), int(payment.expiry[:2])) < (now.tm_year, now.tm_mon):
        raise ValueError("expiry is in the past")
    return payment


def has_valid_check_digit(digits: str) -> bool:
    """The Luhn check."""
    values = (int(digit) << (index % 2) for index, digit in enumerate(reversed(digits)))
    return sum(value // 10 + value % 10 for value in values) % 10 == 0
