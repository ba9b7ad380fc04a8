# A host that joined after the backup cannot always be drained or registered

**Found by** the model tester for the operator's tools. No data is lost.

| Symptom after a restore | Cause |
|---|---|
| `hosts drain` does not return for a host that has joined again with a new key. | The list of drained keys has only the backup's key. |
| A host cannot register, and is neither listed nor revocable, if its name was removed before the backup and joined again after it. | The backup's row disables the name, so the new key is not recorded. |

**Open.** No fix was built. Ignoring the removed row would admit a removed host's unknown key. Neither case has a test.
