# successor-2: an earlier `_trust_local_log` covers a later disk loss, and an acknowledged index disappears

Status: fixed

- **Found by** a model tester of the fix of [starts-1](starts-1-stale-winner-displaces-leaderless-controller.md), which leaves this case. Kind: lost metadata and data.
  Trigger: the winner S of the election after `_trust_local_log` is paused and cut off before its first message. Before it returns, R stops and E loses its Raft files.
  034bf420 records no revivals, and was not run.
- **Promise.** A later loss needs another call (controller.md).
- **How it showed.** R and E acknowledged an index with 100 events. When S and R were back, R moved its Raft files to `raft-abandoned-*`, and the index got 404
  on every node.
- **Cause.** `VoteGuard.mayCountVote` counted empty logs until S had applied an entry after the call. S had applied none, so it won a second revival with the vote of E.
- **Fix.** Any later entry in the log ends the trust, so one call wins one election. A candidate that has refused an empty log's vote reports a `problem`, which asks for a call on the
  most recent log. An empty log leaves the revival that it has joined if a trusted candidate asks for its vote, so that call elects R and keeps the index.
- **First attempt, not kept then.** It only ended the trust. The index got 503 without a `problem`, and by reading only S could have been elected, which loses the index: E had joined the revival of S, and refused R.
- **Second attempt.** Without any exception, the winner of [ratis-4](ratis-4-revival-after-failed-write-has-wrong-base.md) could not repeat its election after a failed write. A winner that has committed nothing therefore
  still counts an empty voter that has itself been trusted since its last start.
  In two of six runs the cluster also stayed at 503 after the call. The one with a record showed E with R's entries under another revival: S's next request for a vote had moved the still empty E
  back to S's revival while those entries arrived. An empty log now joins a diverged revival only for a leader, a poll or a trusted candidate.
- **Cost.** A survivor whose first term commits nothing needs a second call, unless the empty voter was trusted too.
- **Tests.** `VoteGuardTest`, `RaftPeerGuardTest`, and `system-tests/cases/operator/successor_2_old_trust_covers_later_disk_loss.py`, which follows the `problem` and requires all 100 events.
