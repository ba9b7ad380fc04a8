# An independent check with other libraries

## Question

Does anything that is distinct after `fork` repeat after a resume, and can a declared field repeat in an acknowledgement? The check
used 75 generators that the tests do not, from over 60 libraries, against `clonesafe up --hosts 3`.

## Method

Each generator ran once during initialization. The baseline was 24 forked children that drew two values each at the same time.
Five runtimes followed: both SDKs, `awslambdaric`, `lambda_runtime` and a C client. Each had 16 concurrent clients,
first with single-use and then with reusable workers. Repeats were counted in the clients' records.

| Deployment | Requests for each runtime | Result |
|---|---|---|
| Undeclared and unprobed | 200 and 1,000 | No generator that is distinct after `fork` repeated, across all three hosts |
| Declared and probed, the generators that are distinct after `fork` | 200 and 200 | No repeat, and the commit refused nothing |
| Declared and unprobed, each generator in turn | 16 and 16 for each generator | No repeat in 3,471 acknowledgements in all. The other 721 got `Function.RepeatedUniqueValue`. |
| Undeclared and probed | | Refused under each runtime |

A run of 100,000 single-use C workers took the hosts through their range of 28,672 PIDs, so most PIDs occurred three or four times.
Ten generators (libuuid, libsodium, libbsd, Libgcrypt, GnuTLS, APR, libbson, libevent, SQLite, Botan) each gave 100,000 distinct values.

## Libraries

| Language | Generators | After `fork` | SDK | AWS runtime or C client |
|---|---|---|---|---|
| Python | python-ulid, nanoid, fastnanoid, shortuuid, cuid, cuid2, svix-ksuid, uuid6, uuid7, fastuuid, typeid-python, timeflake, tsidpy, snowflake-id with the PID, Faker, PyNaCl, PyCryptodome, ecdsa, coincurve, bcrypt, argon2-cffi, PyOTP, OpenTelemetry, Sentry, Kombu, DuckDB, awscrt, `make_msgid`, `sqlite3` and APSW on a new connection | Distinct | Distinct | Distinct |
| Python | Mimesis, SciPy, randomgen | Repeats | Distinct | Repeats |
| Python | Polars, PyArrow, gmpy2, `apsw.randomness`, a seed from `multiprocessing.util.register_after_fork` | Repeats | Repeats | Repeats |
| Rust | nanoid, svix-ksuid, scru128, uuid7 (v4 and v7), sonyflake with the PID, rand 0.6 and 0.7 beyond their buffer | Distinct | Distinct | Distinct |
| Rust | rand 0.7 within its buffer, secp256k1, cuid1, cuid2, nanorand, tempfile | Repeats | Distinct | Repeats |
| Rust | bson 2, xid, a stored turborand, snowflake | Repeats | Repeats | Repeats |
| C | libuuid's random UUIDs, libsodium, libbsd, Libgcrypt (random and nonce), GnuTLS (key and nonce), APR, libbson, libevent, SQLite on a new connection, MIT Kerberos, Botan, sd-id128 | Distinct | | Distinct |
| C | Mbed TLS, wolfSSL, NSS, GLib | Repeats | | Repeats |
| C | libuuid's time UUIDs, without `uuidd` | 48 and 46 distinct in 48 | | 997 in 1,000 |

The baseline is `os.fork`. Only `multiprocessing.Process` runs the callbacks of `register_after_fork`.

## The clone check

- It falsely refused version 1 CUIDs: `cuid` in Python, and `cuid1` under the Rust SDK. Their counter and fingerprint are eight frozen
  characters, but a timestamp and 41 random bits keep them distinct. The check now recognizes the format and ignores those eight.
  Accepting any frozen part beside a random one would also accept a frozen key or nonce beside ciphertext.
- It does not report Rust's `snowflake`, which is only a counter. The manual states that limit.

## What differed from `fork`

The libraries all ran on the handler's thread, so a second function varied where the state lives.

| State | Distinct after `fork` | After a resume | Outcome |
|---|---|---|---|
| `uuid_utils` through `asyncio.to_thread`, on Python 3.14 | 24 in 24 | 1 in 60 | Fixed: 60 in 60 |
| `uuid_utils` on the function's own `ThreadPoolExecutor` | The pool hangs | 1 in 60 | Documented |
| A counter in a `multiprocessing.Value` or a SQLite file | 24 in 24 | 1 in 60 | Documented: sandboxes share nothing |

The commit refused the repeats of the last two in a declared field. The clone check finds the pool if a probe reaches it, and the counter only if it is also declared.

`uuid_utils` has a generator for each thread, and its child handler reseeds one. Since Python 3.12, `fork` discards the event loop, and
with it the default executor. A resume skips that handler to keep the loop.

| Option | Verdict |
|---|---|
| Run the child handlers on every thread | They would release their locks several times |
| Replace the threads of every `ThreadPoolExecutor` | Breaks pools whose threads own state, which work in the released version |
| **Replace each event loop's default executor, unless it has at most one thread** | Chosen: these are the threads that `fork` replaces |

## The reproductions

The nine functions that had shown faults in the released version each gave the expected result. The one with LightGBM and an
SQLAlchemy pool deployed with default settings and acknowledged 400 of 400 requests on 24 workers. All 525 lines of its log were valid JSON, with no redaction.
