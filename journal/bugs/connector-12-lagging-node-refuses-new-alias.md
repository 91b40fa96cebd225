# connector-12: a lagging node answers 400 or 404 for the alias of an automatically created index

Status: fixed

- **Found by** a model tester of clients and connectors, on real processes, and as promise-2 by a model that checked the promises. Kind: events refused for good.
- **How it showed.** With one slow node, 8 of 12 writes to a template's new alias got 400, or 404 with `require_alias`.
- **Cause.** The requirement was checked without a catalog barrier, and the automatic creation failed for an alias.
- **Fix.** Every refusal that rests on an absent name or write index follows the barrier (`WriteTarget.dependsOnAbsence`), and the creation has no effect on an alias.
- **Cost.** Such a refusal waits for a heartbeat.
- **Tests.** `TargetResolutionTest`, and two scripts `system-tests/cases/writes/connector_12_*.py`
