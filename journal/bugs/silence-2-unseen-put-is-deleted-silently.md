# silence-2: a merge removes a put that the deleting leader never saw, and reports nothing

Status: fixed

- **Found by** a model's review of the arguments of known-1, known-4 and residual-19, on real processes. Kind: a silent, documented loss. It takes one failover.
- **How it showed.** One leader acknowledges a put, and a later one deletes that id without having it. The document is gone, as origin order requires, with no conflict entry or log line. After a restore or beside a forced leader, the put may have been the later one in real time.
- **Fix.** `PageJoin` logs a warning with the index and the id. The outcome is unchanged.
- **Rejected.** A conflict entry, which would keep a source that the delete must erase.
- **Test.** `system-tests/cases/merge/silence_2_unseen_put_is_deleted_silently.py`.
