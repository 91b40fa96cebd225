# retest-11: a delete through a merged alias misses the other leader's index

Status: dismissed

- **Suspected by** a model's reading, and run by a model tester on real processes.
- **What happens.** Two leaders point one alias at indices of different names. After the merge it has both members, and the later one takes the writes. A delete of the other's document gets 404, and searches still have it.
- **Why it is no bug.** One leader answers the same after moving an alias's write index. The manual says that documents stay where they were written, and that ids are kept per member (api.md).
  The 404 names the index that was asked, and a get through the alias gets 400.
