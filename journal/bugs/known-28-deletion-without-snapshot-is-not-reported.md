# known-28: a deletion that cannot be undone answers like one that can

Status: fixed

- **Found by** a model's review of the admitted limits, and then shown on real processes. Kind: wrong answer. Trigger: plain use on a follower, or a deletion at feature level 3.
- **How it showed.** The deletion of a follower's local index answered only `acknowledged`, which elsewhere means that a complete snapshot exists. Without an object store, a snapshot whose copies a full disk or a limit had removed vanished without a message.
- **Fix.** Such a response has `incomplete_snapshots` with the state `MISSING`, unless the request or `cluster.undelete.period` asked for no snapshot. Every early expiry logs a warning with its cause.
- **Why those deletions stay final.**

  | Case | Reason |
  |---|---|
  | A follower's local index | Only a leader restores, so this is a new feature. A refusal without `purge=true` would fail every client's plain deletion |
  | The deleting leader is lost | The snapshot is its stored commit, which is lost with it. Snapshots on followers are a new feature; a [repository](../../docs/snapshots.md) outlasts a cluster. The restore gets 404 |
  | Feature level 3 | A node of 0.3.0 collects the objects of every index that the catalog lacks |
  | No store, and a full disk or a limit | Keeping the copies would stop writes for the rest of the 24 hours |
  | `PARTIAL` | The tail is in a dark region. The response has always said so |

- **Script.** `system-tests/cases/snapshots/known_28_deletion_without_snapshot_is_not_reported.py`

## Review

A model that had not written the argument tried to refute it. The table stands, by reading. Each final deletion that the cluster can foresee is named in the response, and a snapshot on a follower is a new feature.
