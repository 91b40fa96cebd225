# operations-6: during a rolling upgrade, a search with a named query gives wrong counts with 200

Status: fixed

- **Found by** a model tester of operations. Kind: wrong answer, in plain use of `_name` through a node of 0.3.0 whose searched copies are all on upgraded nodes.
- **How it showed.** `top_hits` beside a `filter` aggregation had a `doc_count` of 0 instead of 90. Other searches got 500.
- **Cause.** The old coordinator passes a query on without parsing it. The new node appended the names to each hit, and the old one read them as the next hit or aggregation.
- **Fix.** Below feature level 4, a node refuses another node's search that has a named query, with a 400 as in 0.3.0.
- **Rejected.** Omitting the names, which would ignore input silently. A node cannot tell an upgraded coordinator from an old one at that level, so both are refused.
- **Test.** `system-tests/cases/operator/operations_6_old_coordinator_misreads_named_hits.py`.
