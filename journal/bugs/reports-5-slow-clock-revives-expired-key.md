# reports-5: a slow clock revives an expired API key

Status: fixed

- **Found by** a model reviewer. Kind: access.
- **How it showed.** An expired key got 200 from a node whose clock had been set back by 120 s.
- **Fix.** `KeyExpiry` refuses a key once any of four clocks has passed its expiration. No one of them covers every case.

  | Clock | Covers |
  |---|---|
  | The node's wall clock | Correct clocks |
  | The median of the controllers' clocks, which also dates a new key | One node that is slow, also after its restart |
  | The node's monotonic clock, from when it first saw the key valid | All clocks stepping back while the node runs |
  | The running time of the cluster that created the key, plus 20 s | A restart of that whole cluster with slow clocks |

- **What remains.** Time during which a whole cluster was down is known only from wall clocks. A follower that restarts with most clocks slow has no
  other evidence either, since running times of two clusters are not comparable. A node that first sees a valid key on a fast clock ends it that much early.
- **Rejected.** A clock that never goes back: one forward jump would refuse every expiring key until a restart. Deleting expired keys: a fast clock would delete.
- **Test.** `KeyExpiryTest` and `system-tests/cases/security/reports_5_slow_clock_revives_expired_key.py`.
