"""A periodic timer that tolerates the clock jump of a restore."""

import time


class PeriodicTimer:
    """Ticks once per period, starting one period from now.

    The monotonic clock includes the image's age, so a worker can start weeks behind schedule. This
    timer then ticks once, and does not replay the missed ticks.
    """

    def __init__(self, period_seconds: float) -> None:
        if not period_seconds > 0:
            raise ValueError(f"period_seconds is {period_seconds}, expected a positive number")
        self._period_seconds = period_seconds
        self._next_tick = time.monotonic() + period_seconds

    def wait_for_tick(self) -> None:
        """Block until the next tick is due."""
        while (now := time.monotonic()) < self._next_tick:
            time.sleep(self._next_tick - now)
        self._next_tick += self._period_seconds
        if self._next_tick <= now:
            self._next_tick = now + self._period_seconds
