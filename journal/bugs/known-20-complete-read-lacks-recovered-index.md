# known-20: complete reads of a name lack the writes that a merge moved to `NAME-recovered-...`

Status: fixed

- **Found by** a model that listed the limits which earlier journal entries admit. A model tester showed that one outage in a group suffices. Kind: wrong answer.
- **How it showed.** The isolated leader created `orders` with two shards, and the successor's first write with one. After the merge, a read with `max_staleness=0` lacked the first document, and health was green.
- **Cause.** Only a read with a token looked for a renamed index.
- **Fix.** A read is `incomplete` if it has the name and lacks the renamed stream or index, so one that promises freshness gets a 503 that names both (`SplitNames`). Health reports `split_name`. The rule is derived from names and origins, so it covers
  merges of earlier releases. It also covers an index that hides an alias, which those could leave, and which a write that voids the index's deletion still does.
- **Rejected.** Reading both under the name would return an id twice, and a delete would reach only one. A join by id needs equal routing.
- **Cost.** Fresh reads and gets of that name fail until an operator has copied the documents and deleted one side.
- **Not covered.** `NAME*` still returns an id that both indices have twice.
- **Tests.** `SplitNamesTest`, and two scripts `system-tests/cases/catalog/known_20_*.py`
