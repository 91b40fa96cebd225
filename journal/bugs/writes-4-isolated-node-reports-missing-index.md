# writes-4: an isolated node of the leader answers 404 for an existing index

Status: fixed

- **Found by** a model tester of the write path.
- **How it showed.** 16 of 20 kinds of request got 404 for an index that was created while the node was cut off.
- **Cause.** Only searches and gets called `CatalogBarrier` before they reported an index as missing.
- **Fix.** `CatalogGate` follows every route's missing index with the barrier, and repeats the handler if the state has changed. Listings,
  wildcards and `ignore_unavailable` rest on the catalog lease (writes-1).
- **Same mistake.** Templates, policies, aliases and keys are users' changes, which the lease covers. A wildcard read can still lack an
  index that a write without `refresh` has just created, as it can lack any such write.
- **Cost.** These 404 answers take about 200 ms, as those of searches do.
- **Tests.** `CatalogGateTest.missingIndexIsLookedUpAgainInAConfirmedCatalog`.
