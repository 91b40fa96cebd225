# threshold-3: a `_delete_by_query` answers 429 or 400 although earlier batches are deleted

Status: fixed

- **Found by** a model tester of size thresholds, by reading. Kind: wrong answer, since those statuses promise that nothing was stored.
- **How it shows.** The third batch of a deletion meets an overloaded primary. The request gets 429, with two batches deleted.
- **Cause.** The error of a later page, or the highest status of a batch's items, became the response's status.
- **Fix.** After the first deletion, every 4xx becomes a 503, except a conflict and a refused key, which clients expect to end a request midway. The reason says how many documents were deleted.
- **Test.** `DeleteByQueryTest.statusDeniesNoDeletion`.
