# clients-16: a node with an outdated catalog answers 401 to a valid new key

Status: fixed

- **Found by** a model tester of clients and security.
- **How it showed.** An isolated node answered 401, on which producers stop. Without a fault, 1 of 90 new keys got 401 from another node.
- **Cause.** Any name that the catalog lacked counted as a wrong credential.
- **Fix.** A new key is acknowledged once every node with a catalog lease has it (writes-1). A node without the lease, and any node of a
  follower, holds its 401 until its catalog is confirmed. It answers 503 if that fails, or if the key has arrived meanwhile, since the body
  was discarded. The wait only observes heartbeats, so unauthenticated requests cause no work on a controller.
- **Cost.** A 401 on a follower takes up to a second. A follower that is cut off from its leader answers a wrong key with 503 after 10 s.
- **Tests.** `CatalogGateTest.unknownKeyGets401OnlyFromACurrentCatalog`.
