# caches-1: a search that races with a compaction caches erased values

Status: fixed

- **Found by** reading the code. Kind: data outlives its erasure, in the heap only.
- **Promise.** Cache entries are dropped when their shard is compacted (search.md).
- **How it shows.** A search, scroll or point in time whose snapshot precedes a compaction adds terms and `top_hits` of erased documents afterwards. They stay for up to an hour.
- **Cause.** `SearchCache.removeShard` ran once, and nothing refused later entries. A new search could also store a copy of merged terms that it had found before the removal.
- **Fix.** An entry is added only while its snapshot's history start is the engine's, and that start is part of its key.
- **Test.** `ResultCacheTest.searchThatRacesWithACompactionLeavesNoEntry`
