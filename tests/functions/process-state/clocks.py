"""A token that is cached with a monotonic TTL."""

import time

CLOCK_IDS = [time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME]
token_expiry = time.monotonic() + 3600
initial_times = [time.clock_gettime(clock_id) for clock_id in CLOCK_IDS]


def report():
    ages = [
        time.clock_gettime(id) - start for id, start in zip(CLOCK_IDS, initial_times, strict=True)
    ]
    return {
        "is_token_expired": time.monotonic() > token_expiry,
        "age_days": [int(age // 86400) for age in ages],
    }
