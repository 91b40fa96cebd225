# history-10: after a switchover, reads show both copies of a retried event without `incomplete`

Status: fixed

- **Found by** a model tester of replication and failover.
- **How it showed.** A create waited for a slow fsync during a switchover, and got 503 from home and 201 from east. Home committed its copy
  afterwards. For some round trips, counts on home returned 2 with `"incomplete": false`.
- **Cause.** The final ends cover only committed records, so east inherited home's completion id although home had a tail.
  `ReadAdmission.assessCopy` suspected a tail in an unconfirmed copy only if that id had ever changed.
- **Fix.** An unconfirmed copy of a generation from an earlier epoch is `incomplete` under any completion id.
- **Same mistake, not fixed.** By reading: the leader flags the index just before it imports such a tail, so a search copy on a node whose
  catalog lags could show the imported event before it has the flag. No test has shown that.
- **Rejected.** Reporting a final end only once the whole log has committed would let one slow disk fail a switchover.
- **Cost.** After a switchover or a follower's restart, reads of earlier epochs' generations report `incomplete` until the leader has
  confirmed the copies. That was already so after a failover.
- **Test.** `UnconfirmedCopyTest`.
