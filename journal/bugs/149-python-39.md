# No function deployed with Python 3.9

**Found by** the model tester for the runtimes.

**Cause.** `_outbox.py` evaluated `str | None` at import.

**Fix.** It postpones its annotations. **Test.** ruff's rule FA102, which `make lint` now applies for Python 3.9, failed on that line. **Cost.** None.
