# joins-4: a document that was deleted in an unfollowed copy returns

Status: fixed

- **Found by** the simulator, with `--local --seed 90000386` at 43a9ebe2. It was not run on real processes. Kind: wrong answer.
- **How it shows.** West deletes a version in its unfollowed copy. The other copy's record of that version has also merged an earlier delete that west never had. After the join the version is visible.
- **Cause.** `SeparateDeletes.limitDelete` drops a delete unless its copy had seen every origin of the other record, and counted that record's last delete as one.
- **Fix.** Only the origins after the last delete count, since only they are part of the document. It has no cost.
- **Test.** `SeparateDeletesTest`
