# Secrets and card data reached logs

**Found by** the model testers for clients and for clones, and by a trial with a realistic function.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The image's init secret was logged after a rotation and a host restart | A host knew earlier values only from its own memory | The image's `guest.json` lists the values that initialization read, which its memory holds anyway | `value_in_the_image_is_redacted_after_a_rotation_and_a_restart` |
| Messages of `SystemExit`, `CancelledError` and other threads' exceptions were logged | The Python SDK caught only `Exception`, and left the default hooks | It catches `BaseException`, and logs types and frames only | `base_exception_is_a_function_error_and_no_message_is_logged` |
| Cards with a no-break space, a dash, a dot or a tab were logged | Only a space and a hyphen joined groups | See below | `guest::redaction_tests` |
| Fractions, timestamps and UUIDs were damaged | Any 13 digits counted as a card | See below | The same |
| 2 MiB of secrets took 2 GiB of a host, and slowed long log lines | A DFA for up to 100 patterns, and a search of every line at every offset | A contiguous NFA, and a sorted set | `matcher_for_the_largest_secrets_is_proportional_to_their_size` |

**Cost.** The first two fixes need a new deploy. Hosts of 0.1.0 ignore the new field of `guest.json`.

## Redaction of card numbers

### Problem

Any run of 13 digits counted as a card number. A function that logged a fraud score as JSON had no valid
line (`0.[redacted]`), and every SDK ID and millisecond timestamp was lost.

### Options

| Option | Result |
|---|---|
| Require a valid check digit | Not run. One in ten timestamps and fractions has one, and a mistyped card is logged. |
| Parse the line as JSON and redact its values | Not run. It misses a document after a prefix, and one that spans lines. |
| Recognize what is not a card, and redact all other runs (chosen) | See below. |

No issuer has 13, 16 or 19 digits that start with 15 to 21, so Unix times need no check digit. Track data and
EMV records are hexadecimal, so a hexadecimal word that is no SDK ID is kept only if it holds no
valid card number.

### Figures

50,000 generated lines for each kind of value, in five formats: JSON, logfmt, CSV, plain text and an
exception message.

| Lines changed | Any 13 digits | Chosen |
|---|---|---|
| Floats | 95% | 0 |
| Unix time in s, with a fraction | 13% | 0 |
| Unix time in ms, µs (generations) and ns | 100% | 0 |
| UUID with and without hyphens | 3.0%, 2.9% | 0 |
| SDK ID, SDK nonce | 100%, 15% | 0 |
| ObjectId, 32-digit trace ID, SHA-256 | 1.7%, 2.4%, 5.0% | 0.2%, 0.4%, 1.1% |

| Cards missed | Any 13 digits | Chosen |
|---|---|---|
| Plain, with spaces, with hyphens, with a wrong check digit | 0 | 0 |
| With dots or no-break spaces | 100% | 0 |

No JSON line became invalid. A line takes 1.7 µs instead of 1.2 µs, with the cost of the pipe.

### Wrong guesses

- Digits were not the only damage to JSON. Rust's `\u{301}` is no JSON escape, and a card after `\u00e9`
  took the escape's last digit with it.
- `111111111111111e` in `4.111111111111111e+15` passed as a 16-digit hexadecimal ID. An ID now needs two letters.
- In `3714.496353.98431`, the later groups passed as fractions: 40% of the cards with dots were missed.
- Python's `repr` writes a no-break space as `\xa0`, whose last digit joined the next group.

### What remains

`0.4111111111111111` is a fraction (37/90) and is kept. An 18-digit snowflake ID is redacted.

Keeping a hexadecimal word because a label such as `sha256` precedes it was built and removed: it logged a card inside such a word.

The figures above are from before two further exceptions were removed, after the model tester for the fix logged cards through them.
14% of the EMV records `5A08<PAN>5F2403YYMMDD` look like a UUID without hyphens, and `1.<PAN>` looks like a float. So such a UUID, or the
fraction of a number above 1, is now redacted if it holds a valid card number.

### The exemptions let card numbers through

The model tester for the fixes logged valid cards in `10.00<PAN>`, `1.<PAN>2712` and `00070840<PAN>`, all of which 0.1.0 had redacted. `150<PAN>`
passed as a time in ns, too. Each exemption had its own test for a card, or none, and looked only at the whole group of digits.

One rule now precedes all exemptions: a run of digits, as 0.1.0 defined it, is redacted if any 13 to 19 consecutive digits of it have a valid check digit
and a possible first digit. `valid_card_number_is_removed_between_any_digits_and_inside_any_format` shows it.

**Cost.** A run of 17 digits has 15 such windows, so most floats at full precision and many times in µs or ns are redacted again, and the first table above no
longer holds. The model tester for the fix measured 26% of the SDKs' IDs, 0.5% of UUIDs, and about half of the lines in which a space joins two dates, or a time and a number. Single times in s and ms, ISO 8601 times and floats of up to 12 digits are kept. A card with a *wrong* check digit inside an exempt format can still be kept:
nothing tells it from a fraction.

### Every run is redacted again

The first release had promised to redact every run of 13 digits, and a mistyped card inside a fraction, time or ID broke that promise. All exemptions by format, and the
check digit, are now removed; the tables above describe designs that are gone. `no_digit_run_remains` and `card_number_leaves_no_digit_at_any_offset` exclude no input.

**No format can be exempt.** The redactor sees only a line's bytes. `print(0.4111111111111112)` and `print("0." + "4111111111111112")` write the same bytes, so a rule that keeps the
float logs the card. The same holds for a time in ms, which is any 13 digits with a certain prefix, for a UUID, and for another worker's ID. Keeping a float's first 12 digits would log 12 digits of the card.

**What is kept** is what cannot come from a payload: the generation of the worker that wrote the line, which the record names anyway, and the zeros that pad the counter after it. The rest of an ID
counts like any other digits, so an ID whose random part has a long run, about 1 in 100, loses that run. JSON still stays valid, and the further separators still apply. A `\u` escape with a letter stays whole, with up to three
digits that precede a run, since half of a surrogate pair is invalid.

That exception is the only run of 13 digits that the first release redacted and this one keeps. It reveals no card: the kept digits are exactly the generation and zeros, and a card beside them still has its own 13 digits.
Removing it would protect nothing that the record's worker ID does not show, and would again redact every ID of the SDKs.

**Cost.** Floats at full precision, times in ms, µs and ns, 3% of UUIDs, and IDs of other workers are redacted, as in the first release.
