# record-6: a follower outside the group answers 404 to a deletion that no majority holds

Status: open

- **Found by** the reading of the fix of [record-2](record-2-repeated-deletion-needs-no-majority.md), and then shown on real processes. Kind: wrong answer.
- **Promise.** In a group, a deletion is reported as complete only once a majority of the clusters holds it (catalog.md).
- **Trigger.** A group's leader is cut off from the other members, but not from a follower outside the group. Within its lease it applies a deletion, and a client repeats that request on this follower.
- **Cause.** The follower mirrors the deletion, and the leader vouches for that catalog. The follower does not count towards the majority, and does not learn whether one exists.
- **Not built.** The response to a poll could say up to which change a majority holds the catalog. A 403 for every deletion that finds nothing would also refuse wildcard deletions of the follower's own indices.
- **Script.** `system-tests/cases/catalog/record_6_outside_follower_reports_unconfirmed_deletion.py`
