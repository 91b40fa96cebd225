# frozen-1: a write to an alias of the tail creates an index that hides the alias for good

Status: fixed

- **Found by** a model tester of following and failover, on real processes, and as promise-4 by a model that checked the promises. Kind: wrong answer.
- **How it showed.** The isolated leader acknowledged an index with the write alias `orders`, and a document. The successor's first write created the index `orders`. After the merge, complete reads of that name lacked the first document, and health was green.
- **Cause.** The aliases of a new index needed no majority, and a merge stored an alias beside an index of its name, which hides it.
- **Fix.** A creation that creates an alias or moves its writes awaits a majority. That does not help without a group or after a 503, so a merge also renames the stream or index and makes it a member (`AliasCollisions`). See [the rules for names](../names-in-writes-and-merges.md).
- **Cost.** A round trip for such a creation. After a collision the alias has a further member, so gets through it answer 400, and an id's versions are kept per member.
- **Tests.** `AliasMergeTest`, and three scripts in `system-tests/cases/catalog`. The two with a group now end at the refused creation, and `frozen_1_alias_of_tail_is_hidden_without_group.py` reaches the merge.
