# A host that joined after the backup cannot always be drained or registered

**Found by** the model tester for the operator's tools. No data is lost.

| Symptom after a restore | Cause |
|---|---|
| `hosts drain` does not return for a host that has joined again with a new key. | The list of drained keys has only the backup's key. |
| A host cannot register, and is neither listed nor revocable, if its name was removed before the backup and joined again after it. | The backup's row disables the name, so the new key is not recorded. |

**Fix.** Drained hosts are listed by name. The backup has every key that joined before it, so only a removal after the restore covers an unknown key.
The tests are in `tests/system/membership/copies.rs`.
