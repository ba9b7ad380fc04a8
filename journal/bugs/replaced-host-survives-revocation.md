# After a restore, revoking a replaced host left its key valid

**Found by** the model tester for the operator's tools.

**Symptom.** A host lost its identity file after the backup, and joined again under its name. After the restore, `hosts revoke` succeeded, but the host kept running, and it committed again once its name was reused.

**Cause.** A restored database recorded an unknown key only if the name had none, so the revocation listed the backup's key.

**Fix.** Each other key with which a host registers is recorded, and revoking the name revokes them all. Replacing the name's key would remove the current one for good if an older process registered last,
and refusing the unknown key would stop a host that a restore is meant to keep.
The first version left those keys at `hosts remove`, and the tester of this fix showed that a paused host then committed again too. A removal now covers them, so that host
needs a new identity file, like any removed one.

**Limit.** A key that has not registered between the restore and the revocation is unknown, like any other that the backup lacks.

**Test.** `revocation_covers_the_key_with_which_a_host_has_joined_again_since_the_backup`, and `only_a_new_removal_covers_the_key_with_which_a_host_has_joined_again_since_the_backup`.
