# Worker credentials and stored secrets

## Problem

Each worker needs a credential that names its slot and generation and lasts at most 15 s. With 150,000
live workers, refreshing each one at the lease service is at least 10,000 calls a second. It would also
make a warm worker fail at an arbitrary moment of a lease outage.

## Options

Times are for one core, from three runs of 100,000 operations.

| Option | Cost | Result |
|---|---|---|
| Ed25519 token for each refresh | 13 µs to sign, 42 µs to verify | 1.3 cores of verification at 30,000 commits a second, and the refresh calls remain. |
| MAC token for each refresh | Not built | Cheap, but the refresh calls remain. |
| The host signs with a key of its own | Not built | A host could name a generation that it was never granted. |
| **Grant proof and an expiring host key** | 0.34 µs to mint, 0.55 to 1.0 µs to derive, 1.5 µs to verify | No refresh calls. |

Each grant carries a MAC over host, epoch, slot and generation. Each renewal carries a key derived from
host, epoch and expiry. The credential, about 130 characters, holds the MAC of the first under the
second. Without a renewal no later expiry can be made, and without a grant no other generation.

The price is that ledger nodes hold the symmetric key and could mint credentials. They can already
write to the database, so they gain nothing.

The first version checked the expiry in the ledger service. That made the answer to a resent commit
depend on which replica saw it and when (see `fence.md`). The database's clock now both sets and checks
the expiry, which also removes clock skew between nodes from the question.

## Fingerprints and responses

A payload holds a card number, which has so little entropy that a search would invert a plain hash. The
stored fingerprint is a keyed BLAKE3 hash that also covers the function and request ID, so equal
payloads are not linkable (0.38 µs).

Responses use AES-256-GCM. Random nonces under one key are safe for 2^32 messages, five days at 10,000
commits a second. Each response therefore has its own key, derived from a 16-byte salt and the request
key (1.6 µs for 600 bytes). A response that is copied to another row does not decrypt.

A node with the wrong key ring would see every fingerprint as different, and tell clients that their
retry conflicts. Lookups decrypt before they compare, so that case is an error instead.

Every stored value starts with its key version, and the key ring lists accepted keys beside the current
one. There is no command for rotation yet.
