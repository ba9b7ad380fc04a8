# A second restore of cell 0 made a revoked credential valid

**Found by** the model tester for the operator's tools. Cell 0 was restored to before the credential's creation, and then to before its revocation. The credential got 200.

**Cause.** The other cell deleted every credential that the first restored catalog lacked, and so forgot the revocation.

**Fix.** It keeps the IDs of revoked credentials in `revoked_access_keys`, and each merge applies them.

**Not covered.** By reading the code, the pause of a function that the first backup lacks.

**Test.** `cells::restores::revocation_of_a_credential_outlasts_a_restored_catalog_that_lacks_it`. **Cost.** One row for each revoked credential in each other cell.
