# The clone check missed repeats, and refused ObjectIds

Found by the model tester for clones and by a model tester who deployed ordinary ID libraries. `tests/system/clone_check.rs` and the
simulations in `crates/clone-check/tests/simulated` show each case. A deploy resumes 8 to 24 more clones.

## Time-based IDs

Alternation hid a real fault: a Sonyflake ID with a constant machine ID passed, and 1,000 payments then
had 463 IDs. Making all clones concurrent would lose the argument that keeps timestamps from raising
alarms. So 8 more clones run in lockstep, and their outputs are not compared between the images. They
fail only `unique_fields`, because nothing else tells a time-based ID from a timestamp. Their own failures
are ignored: 8 handlers on 2 cores can exceed a timeout that one meets, and SQL probes can deadlock.

## Counter nonces

A token of nonce and ciphertext is distinct in every clone and has the same distribution under both
images. What shows is the matrix of clones and rounds:

| A fragment is | It is |
|---|---|
| In all clones of one round, and not common in another | An advancing part |
| In all rounds of one clone, and of no other | A worker part |

A token is refused if it has an advancing part, no worker part and something that could be ciphertext.
Fragments are 48-bit runs of the bytes, and of the base64 decoding at every second bit, so neither offset
nor alignment matters.

| Option | Result |
|---|---|
| Refuse every advancing part | Not run. It refuses SDK nonces, ObjectIds and `order-3-<UUID>`. |
| Compare by offset | Not run. It misses a nonce between two parts of varying length. |
| Pad the first runs with zeros | Missed tokens with a text prefix: zeros and the first two bits of `t` equal a counter of 2. |
| Ciphertext is 21 random characters in a row (chosen) | A tag has 21 in base64. A UUID has at most 19, because its version digit is constant. |
| Worker parts from the alternating clones only | Wrong guess. If each clone fits into one clock tick, the time is a worker part. An ObjectId with a frozen random part passed in the 326th simulated deploy. |
| Worker parts from alternating and concurrent clones (chosen) | No miss in 1,000. Time is not aligned with the rounds in the first group, and not with the clones in the second. |

With `max_invocations_per_worker = 1`, each round has a new worker and the nonce is always 0, which looks
like a header. Lifting the limit for all clones would refuse a function that makes one ID for each worker.
So 16 more clones run in pairs without the limit, and only this analysis reads their outputs.

A model tester showed that `INV-<counter>-<32 hexadecimal digits>` was refused. A word, decimal fields and at most 16 random bytes now pass, because those
leave no room for ciphertext next to a tag (`numbered_id_passes_unless_it_has_room_for_ciphertext`). A longer random part cannot be told from ciphertext and still needs
`intended_repeats`. The price is a miss for such a token that holds only a MAC, or 16 bytes without one.

## ObjectIds

The counter of an ObjectId starts at a value from initialization, so its last six digits are frozen. A word
with a worker part that changes by at most four characters a round is now hashed before the images are
compared. Exempting every word with a worker part would hide a frozen generator next to a generation, and
dropping the word would hide a load-time ID of the same length in the same array.

## False alarms and misses with these rules

| Functions | Deploys | Wrong results |
|---|---|---|
| 8 simulated safe functions, with ObjectId, xid, snowflake, UUID v1 and v7, ULID and KSUID layouts | 80,000 | 0 |
| Simulated tokens with an SDK nonce, a per-worker prefix or a random nonce, in 4 encodings | 3,000 | 0 |
| Simulated counter nonces: 3 offsets, 3 counters, 4 encodings, decimal, binary, next to a timestamp | 12,000 | 0 |
| Real: `bson`, `uuid`, `uuid6`, `python-ulid`, `svix-ksuid`, `nanoid`, `shortuuid`, PyJWT, Fernet, AES-GCM and the SDK, at a load average near 100 | 60 | 0 |

## Seeds from `time()`

Both initializations ran at once and read the same second, so a generator seeded with `time()` looked like a constant: 22 of 22 deployments
were accepted. Starting the second one a second later is not enough, because either can be delayed by any amount before it reads the clock.
It now starts a second after the first one's checkpoint. A deploy therefore takes one more initialization and one more second.
`tests/system/unservable_versions.rs` makes concurrent initializations read the same time.
