# The audit missed repeats

**Found by** the model tester for the operator's tools: "0 violations" for `"ab/cd"` and `"ab\/cd"`, and for two equal responses with `NaN`.

**Cause.** The audit hashed a value's raw text, and skipped a response that did not parse.

**Fix.** The audit and the commit share `list_unique_values`, which hashes canonical JSON and reads past `NaN` and `Infinity`. Refusing those instead would break
Python functions that return one. Any other malformed object or array is a violation.

**Tests.** `gateway::audit::audit_finds_each_seeded_violation`, and the unit tests of `clone_check::unique_values`.
