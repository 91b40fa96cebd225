# connector-2: a delete with an external version is forgotten if its index does not exist yet

Status: fixed

- **Found by** a model tester of clients and connectors, on real processes, and as public-2 by one who compared the product with OpenSearch. Kind: deleted data returns.
- **How it showed.** A delete with version 101 in a missing index got 404, and a put with version 50 then got 201.
- **Cause.** No delete created its index, so no tombstone was stored.
- **Fix.** A versioned delete creates a plain index, unless a former leader is awaited ([rejoin-3](rejoin-3-versioned-delete-misses-alias-of-tail.md)). It creates no stream, which takes no versions, and nothing with `require_alias`.
- **Tests.** `TargetResolutionTest`, and two scripts `system-tests/cases/writes/connector_2_*.py`
