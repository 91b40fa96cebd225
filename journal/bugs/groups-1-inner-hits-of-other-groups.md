# groups-1: the inner hits of `collapse` are not those of the group

Status: fixed

- **Found by** a model tester. Kind: wrong answer. No release has `inner_hits`. Trigger: an array in the collapse field, or generations that map it with different types.
- **Promise.** `collapse` uses the smallest value of an array, and compares a number with a keyword as text (search.md).
- **How it shows.** A document with `["a", "b"]` is collapsed into `a`, but is also an inner hit of `b`, and counts in its total. A `double` 7 and the keyword `7` form one group,
  whose inner hits lack the keyword's document, so that it appears nowhere. The keyword `07` gets the number's document, and a `float` 1.1 that of a `double` 1.1.
- **Cause.** `InnerHits.createSearch` selected a group by a `term` query for `collapseKey().toString()`. That matches any value of an array, spells the double as `7.0`, and is parsed by each generation's type.
  OpenSearch also uses such a query, but refuses arrays and keeps the two types in separate groups.
- **Fix.** The query only narrows the documents. `GroupKeys` assigns each to its group with the reader that `collapse` uses.
- **Test.** `GenerationIndependenceTest.innerHitsAreTheDocumentsOfTheGroup`
- **Script.** `system-tests/cases/search/groups_1_inner_hits_of_other_groups.py`
