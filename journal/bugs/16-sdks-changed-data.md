# The SDKs changed committed data

**Found by** the model tester for clones and the model that reviewed the design.

| What was committed | Cause | Fix |
|---|---|---|
| The keys of a `dict`, or the characters of a string, as entries | `list(entries)` ran before the host's check | `TypeError` for text, mappings, data frames, named tuples, rows and Pydantic models |
| 12.34 for a `Decimal` subclass of 12.345; two entries for `1,250.50` | `str(value)` used the subclass's display form | The value is converted to a plain `Decimal` first |
| 0.999900009999 for 0.9999000099990001 | `serde_json` parses approximately by default | Its `float_roundtrip` feature |
| `null` for NaN and infinity | `serde_json` writes that | A wrapping serializer refuses them at any depth |

`serde_json` gives its formatter the same call for NaN as for `None`, so a formatter cannot tell them apart. A second pass over
the value would break a `Serialize` that consumes an iterator. Hence the wrapper, in `sdk/rust/src/json.rs`.

`serde_json::json!` and `to_value` turn NaN into `Value::Null` inside the function's own code, where no SDK can see it. The manual says so.

**Tests.** `sdk/python/tests/test_ledger.py`, `test_decimal_subclass_keeps_all_digits`, `float_keeps_every_digit` and
`float_without_a_json_form_is_refused_at_any_depth`.

**Cost.** Parsing a float takes about twice as long, according to `serde_json`'s documentation. A Python function needs a new
deploy, and a Rust function the new SDK source.
