# identity-8: a replaced and deleted version returns when three copies of an unfollowed index are united

Status: suspected

- **Found by** the simulator, with seed 95001924 of `--local` at 82a604e6. It was traced in part, and not run on real processes. Kind: wrong answer.
- **Trigger.** West unfollows an index, writes an id and is promoted. East mirrors that version, unfollows, replaces it and deletes the id. Home, the first leader, has meanwhile written the id too.
  West merges home's tail, and east is then promoted.
- **How it shows.** West's version is visible, although east had replaced and deleted it.
- **Likely cause.** `SeparateDeletes` drops east's delete to spare home's version, which east had not seen, and west's version then wins the join. See [workload-9](workload-9-untraced-seeds-with-local-data.md).
