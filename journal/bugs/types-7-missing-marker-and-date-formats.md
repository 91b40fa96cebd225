# types-7: two searches over unusual values omit results

Status: fixed

- **Found by** a model tester, during the tests that found types-1 to types-6. Kind: wrong answer.
- **Promise.** `search_after` skips no hit, and generations with different date formats answer like one index (search.md).
- **How it shows.** `collapse` with `search_after` loses the group without a value if another group's value equals the sort's marker for it, such as an `unsigned_long` of 0 in descending order.
  In descending order it also loses a group that ties with the largest value of another group's array. The `include` and `exclude` of `terms` apply to a date in only some generations.
- **Cause.** Two groups had one sort value. Each generation read a listed date in its own format first, so `04/01/2027` or `1799020800` meant different keys.
- **Fix.** If the collapse field is the only sort key, the sort value is the group's key: the smallest value, or `null` for a missing integer. `search_after` refuses a substitute for `missing`.
  A listed date stands for its reading in each of the target's formats, as in a `terms` query.
- **Cost.** OpenSearch shows the marker there, and has the same loss.
- **No bug.** `exists` finds a text without a token in both systems. OpenSearch omits it only from a bare count, which it takes from the terms' statistics.
- **Tests.** `GenerationIndependenceTest`: `collapsedPagesSkipNoGroup`, `includeAndExcludeSelectADateInEveryGeneration`
