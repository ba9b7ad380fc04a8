# A gateway replaced its valid TLS certificate with an expired one

**Found by** the model tester for connectors. Every new connection then failed. **Cause.** A reload checked only that the key fits the chain.

**Fix.** While the loaded certificate is valid, the gateway refuses one that has expired or is not valid yet, and logs that. It loads the latter once its period begins.
Only the first certificate counts, because working chains can include an expired cross-signature.

**Test.** `valid_certificate_is_replaced_only_by_a_valid_one`. **Cost.** None.
