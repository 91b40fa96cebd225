# recorded-1: a displaced put that repeated its version with `external_gte` gets no conflict entry

Status: fixed

- **Found by** a model tester that checked a record of requests, on real processes. 25 of about 8,500 ids with both kinds of write showed it. Kind: lost data.
- **Steps.** An id has version 3, from a put or a delete. A leader that is cut off acknowledges a put of another source with `version=3&version_type=external_gte`. Its successor puts or creates the id without a version.
- **Promise.** [Conflicts](../../docs/tail-recovery.md#conflicts): a displaced version gets no entry only if it "loses to another" external version. This one beat the other, and lost to a write without a version.
- **How it showed.** The document is the successor's, which is right. The tail's acknowledged source is in neither the index nor `convoy-conflicts`.
- **Cause.** `VersionJoin.isOrderedByVersion` counts every other external operation with `other.version() >= version.value()`, also an earlier one that this put has replaced.
- **Elsewhere.** The method has one caller, and `PageJoin.planNewWrite` decides this for a joiner by the refusal itself. The same records showed no other missing entry.
- **Fix.** An earlier operation orders the put only if the put does not replace its version, or is refused. `RandomVersionJoinTest` and the simulator's `DocumentChecker` excused this case, and no longer do; the former then failed at seed 796 without the fix.
- **Test.** `system-tests/cases/merge/recorded_1_equal_version_lacks_conflict_entry.py`, and the rule `conflict_entry` of `system-tests/history/check_linearizability.py`.
