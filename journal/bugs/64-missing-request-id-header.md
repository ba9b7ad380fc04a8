# A 503 lacked `Clonesafe-Request-Id`

**Found by** the model testers for request histories and for clients, on a gateway that could not check a credential.

**Cause.** The handler added the header, and the authorization answers before the handler.

**Fix.** A layer outside the authorization parses or generates the ID, and adds it to every response.

**Test.** `gateway::request_ids::error_of_the_authorization_has_the_request_id`.
