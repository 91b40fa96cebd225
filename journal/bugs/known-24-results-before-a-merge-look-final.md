# known-24: a delete's 404 and an update's 200 look final while a tail can change their outcome

Status: fixed

- **Found by** a model's review of the admitted limits, and then shown on real processes. Kind: wrong answer. Trigger: one failover.
- **How it showed.** The successor answered 404 to a delete, which the merge then applied to a document of the tail. It answered 200 to an update of a document that the tail had deleted, and the merge left only the updated fields.
  No response and no conflict entry said so.
- **Why the outcomes stay.** The successor cannot know the tail of a dark region.

  | Option | Why not |
  |---|---|
  | 503 until the tail is merged | Every delete of an absent id, and every update of an older document, would stop after one region's outage. The brief wants writes at once |
  | Let a 404 delete have no effect | The user deleted the id after the put was acknowledged, and the document would return |
  | A conflict entry with the deleted version, or a document with its fields | It keeps what a user has deleted |
  | Drop the update | It loses an acknowledged write, and an upsert that found the document leaves the same record |

- **Fix.** While the cluster is incomplete, the result of such a delete and of each update has `"_incomplete": true`, as a read has `incomplete`. A join that leaves only updated fields
  writes a conflict entry with that remainder (`RecordJoin.findFragment`).
- **Cost.** Two reads of the cluster state per request. An update is marked also if its document is from the current leader, and an upsert gets the entry too.
- **Script.** `system-tests/cases/merge/known_24_results_before_a_merge_look_final.py`

## Review

A model that had not written the argument tried to refute it. The four options fail as stated. Also tried by reading: a mark on every result while the cluster is incomplete, which adds nothing on the successor, whose puts prevail. A former leader's put that loses to a delete had no report until [silence-2](silence-2-unseen-put-is-deleted-silently.md).
