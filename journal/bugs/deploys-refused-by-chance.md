# Correct functions were refused by chance

`deploy examples/tokenize-python` failed in 4 of 60 tries, for memory in the shape of an unused `rand_chacha` generator. Any Rust library, here `cryptography`, enabled that search for the whole heap.

| Refusal | Depends on chance | Now |
|---|---|---|
| The shape of a `rand_chacha` generator | Yes: the number 64, 252 zero or random bytes and a key, also in freed memory | Only for a Rust executable, and only if 16 initializations all have it |
| A calibrated clock | Yes: 1 random 32-bit number in 100 is within 1% of the counter's rate in Hz, and at some uptimes pointers are in the range of its readings | Only if 5 initializations all have it |
| The clone check's permutation test | Up to 1 in 10,000, by design | The finding must recur in one of two further checks: at most 2 in 10^8 |
| The clone check's full repeats | 2^-32 for a feature, in each image | Unchanged |
| Stripped `bson`, `xid` or TensorFlow, other runtimes, subinterpreters, PyTorch's layout | No: files, or the interpreter's own list | Unchanged |

## Options for the shape

| Option | Verdict |
|---|---|
| Search only if the executable is Rust | Kept, because an interpreter's large heap could have the shape every time. Alone it leaves Rust programs to chance. |
| Delete the refusal | A stored, unused `ChaCha20Rng` of 0.10 is plain use, and would repeat its nonces silently. |
| Require a mark of the crate | An optimized program has none, and `rand` 0.8 and 0.9 link the crate anyway. |
| Refuse only if both initializations have it | Squares the probability, and could publish the one that has a real generator. |
| **Publish only an initialization without the shape** | Chosen. No published image has it, and data that has it in half of all initializations fails 1 deploy in 65,000. |

Each attempt is also a chance to miss a real generator. The search skipped a key with a word below 2^48, 1 in 16,000, which 16 attempts would have made 1 in 1,000.
It now skips only a word below 2^32 or a mapped address. An imprecise calibration can be missed too, so clocks get fewer attempts.
A function that really has such a generator waits for 16 initializations before its refusal.

Lowering the permutation test's level to 10^-8 instead would leave it only full separations, whose p-value is 3.3 × 10^-9.

`tests/system/coincidences.rs` forces each coincidence with a counter outside the function. Its clock showed another bug: the search missed a library with under 72 bytes of writable data.
