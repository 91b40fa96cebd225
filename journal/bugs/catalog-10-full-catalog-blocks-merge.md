# catalog-10: a full catalog blocks the merge of the former leader's tail

Status: fixed

- **Found by** a model tester of the catalog across regions.
- **How it showed.** With the catalog's budget used up, a tail of 10 documents with one conflict was never merged, and reads stayed
  `incomplete`.
- **Cause.** `ConflictStream` creates its template and stream with ordinary commands, which `CatalogBudget` refused.
- **Fix.** The budget exempts the built-in template and the stream's automatic creation. A user's template of that name stays bounded,
  and the built-in one maps every field, so no mapping change is needed.
- **Same mistake.** Fixed: the limit of 10,000 documents refused that template and the aliases of a merge. Once a merge had exceeded
  it, it also refused revocations, and every deletion of an index that shares an alias, including those of retention. It now refuses
  only growth. A user's own template for `convoy-conflicts` can still refuse entries until the user corrects it.
- **Cost.** The catalog can exceed its budget by one stream.
- **Test.** The tests of a full catalog and of the limit on documents in `UnblockedTakeoverTest`.
