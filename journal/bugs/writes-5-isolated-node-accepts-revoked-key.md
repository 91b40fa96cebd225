# writes-5: an isolated node keeps accepting a revoked API key

Status: fixed

- **Found by** model testers of the write path and of clients (also clients-15).
- **How it showed.** 30 s after the revocation, the key still read documents on the isolated node. Without a fault, 1 of 90 keys was
  accepted by another node directly after its revocation.
- **Cause.** `CredentialAuthorizer` read the node's catalog whatever its age.
- **Fix.** The catalog lease; writes-1 has the design and its cost. A request that was authorized without the lease waits for it, and is
  authorized again. The admin key is not in the catalog, and opens the routes that repair controllers without a lease.
- **Rejected.** An immediate 503 without the lease would fail the writes that reach a node while it is paused.
- **Cost.** Without a majority of controllers, `/metrics` and health answer only the admin key.
- **Tests.** `CatalogGateTest.keyThatWasRevokedWhileTheNodeHadNoLeaseIsRefused` and `adminKeyRepairsControllersWithoutALease`.
