# oracle-1: the term directory turns the 400 for a path under a disabled object into a partial answer

Status: fixed

- **Found by** a model tester of searches, mappings and clients.
- **Kind.** Wrong answer. Trigger: plain use, a template that enables an object which earlier generations have disabled.
- **Promise.** The term directory never changes a result, and differently mapped indices give a whole answer or a 400.
- **How it shows.** Five generations have `order` with `enabled: false`, and the sixth maps `order.id` as a keyword. Each holds one event with the same value.
  A `term` on it gets 400, and 200 with a total of 1 once the directory covers the five. `_count` changes a few seconds later.
  Release 034bf420 always answers 200 with 1, so this remains from [search-3](search-3-unknown-matches-read-as-none.md).
- **Cause.** `ShardTerms.scanShard` lists only mapped leaf fields as uncovered. A path under a disabled object therefore counts as covered with no
  match, and `DeferredShards` drops the shard before its plan's rejection is raised.
- **Fix.** A shard's summary lists its disabled objects as uncovered, and a lookup checks each parent of its field. The runs of 034bf420 are rebuilt anyway, for search-2.
- **Cost.** A search of such a path opens those shards.
- **Script.** `system-tests/cases/search/oracle_1_term_directory_hides_disabled_object.py`
