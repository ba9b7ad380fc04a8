# The SDK's runtime encoded results differently from `awslambdaric`

`awslambdaric` uses simplejson, not the standard encoder. Its source shows these differences:

| Result | `awslambdaric` 4.2.3 | SDK 0.2.0 | Now |
|---|---|---|---|
| Nested `bytes`, also as a key | UTF-8 text | Function error | UTF-8 text |
| Named tuple | Object | **Array**, with no error | Object |
| Another type with `_asdict` | Object | Function error | Object |
| `NaN`, infinities | Invalid JSON | Function error | Unchanged |
| Spaces after separators | Yes | No | Unchanged, as the manual shows |
| `Decimal` subclass with its own `__str__` | That text | All digits | Unchanged, as the manual promises |

The standard encoder has no hook for tuples or keys, so the runtime converts the result in Python first. With CPython 3.11, ten string members take 4.7 µs instead of 3.9,
and 100,000 small objects 128 ms instead of 45. Bundling simplejson was rejected, because the SDK needs only the standard library.
Ledger entries keep their encoding: they are permanent, and their readers expect one shape.

**Test.** `tests/system/response_encoding.rs` deploys one handler under both runtimes and compares 20 expressions.
