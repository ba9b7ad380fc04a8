"""A token that is cached with a monotonic TTL, and an hourly timer."""

import threading
import time

import clonesafe

CLOCK_IDS = [time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME]
token_expiry = time.monotonic() + 3600
initial_times = [time.clock_gettime(clock_id) for clock_id in CLOCK_IDS]
timer = clonesafe.PeriodicTimer(3600)
ticks = threading.Semaphore(0)


def count_ticks():
    while True:
        timer.wait_for_tick()
        ticks.release()


threading.Thread(target=count_ticks).start()


def report():
    is_token_expired = time.monotonic() > token_expiry
    tick_count = 0
    while tick_count < 10 and ticks.acquire(
        timeout=4 if is_token_expired and not tick_count else 0.1
    ):
        tick_count += 1
    ages = [
        time.clock_gettime(id) - start for id, start in zip(CLOCK_IDS, initial_times, strict=True)
    ]
    return {
        "is_token_expired": is_token_expired,
        "tick_count": tick_count,
        "age_days": [int(age // 86400) for age in ages],
    }
