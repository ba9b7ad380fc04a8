# A revoked credential finishes the requests that it had begun

**Found by** the model tester for the clients.

**Symptom.** A request whose body arrived 20 s after `credentials revoke` had returned created an admin credential.

**Cause.** The credential was checked once, before the body.

**Fix.** The innermost layer of every management route reads the body and checks the credential again, after the write to the event log, which can
wait for a failover. An invocation is checked again once it has its payload and its route.

The model tester for the core found that a publication `FOR ALL TABLES` made every revocation fail, because `credential_revision` has no key. It now
has a replica identity.

**Test.** `system::access::stale_state::request_whose_body_arrives_after_the_revocation_changes_nothing`.
