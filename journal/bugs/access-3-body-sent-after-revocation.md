# access-3: a revoked key runs a body that it sends after the revocation

Status: fixed

Found by a model tester of access control. 034bf420 has it too.

- Kind: access. Trigger: the holder of a key keeps a request open, by sending a blank line more often than every 30 s. No fault is needed.
- Promise: within a cluster, a revocation holds on every node once it is acknowledged (security.md).
- Shows: a bulk's headers arrive, its key is revoked with 200, and new requests with it get 401. A `delete` that the client sends 35 s later gets 200
  and removes the document. By reading, no timeout bounds that delay, and the same holds for searches, for an expired key, and for a request that creates another key.
- Cause: `HttpExchange.admit` stores the grants when the headers arrive. `invokeHandler` authorizes again only if the gate was closed or has held the request.

## Fix

`invokeHandler` always authorizes again. The refusal during a backlog moved to `Authorizer.checkCapacity`, which runs only on the headers.
Cost: one more hash of the key per request.

## Test

`CatalogGateTest.keyThatWasRevokedBeforeTheBodyArrivedIsRefused` and
`system-tests/cases/security/access_3_body_sent_after_revocation.py`
