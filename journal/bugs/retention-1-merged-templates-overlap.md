# retention-1: a merge leaves templates of equal priority, and a stream changes to the other one

Status: fixed

- **Found by** a model tester of the catalog, as a lead, and shown by a unit test.
- **How it showed.** Two leaders each put a template for one pattern. After the merge the one whose name sorts first applied, whatever
  its retention.
- **Cause.** `ChangeMerger` skips the checks of `Resources.put`, as it must, and `IndexTemplate.findMatching` had no rule for a tie.
- **Fix.** A stream keeps its own template, and a new stream or index gets the one with the longer retention.
- **Same mistake.** A merge can also leave a policy that cannot manage its index. That deletes nothing early: a policy with `rollover`
  keeps a plain index and makes health yellow, and one without it never deletes a write index.
- **Cost.** None.
- **Test.** The last test of `RetentionGuardTest`.
