from clonesafe import PeriodicTimer, _timer


class SimulatedClock:
    now = 0.0

    def monotonic(self):
        return self.now

    def sleep(self, seconds):
        self.now += seconds


def test_timer_keeps_its_schedule_but_skips_missed_ticks(monkeypatch):
    clock = SimulatedClock()
    monkeypatch.setattr(_timer, "time", clock)
    timer = PeriodicTimer(10)
    tick_times = []
    for delay in (15, 0, 30 * 86400, 0, 0):
        clock.sleep(delay)
        timer.wait_for_tick()
        tick_times.append(clock.now)
    restore_time = 20 + 30 * 86400
    assert tick_times == [15, 20, restore_time, restore_time + 10, restore_time + 20]
