# residual-18: data that an earlier release stored wrongly stays wrong after the upgrade

Status: open

**This is a limit of the design.** The correct values were never stored, and a wrong mapping equals a requested one. `GET /_cluster/upgrade` lists the indices that a release before 0.3.0 can have affected, and `convoy-conflicts` the values that a merge left unindexed.

- **Kind.** Wrong answers. Found by a model's reading of the fixed bugs, and then shown on real processes for one of them.
- **Conditions.** An earlier release logged a damaged value ([journal-11](journal-11-update-logs-damaged-page.md)), stored a replay twice
  ([search-2](search-2-term-directory-persists-corruption.md)), left a field unindexed ([writes-2](writes-2-write-with-stale-mapping.md)),
  converted a numeric id ([writes-14](writes-14-numeric-ids-collide.md)), built a wrong mapping
  ([documents-2](documents-2-template-drops-object-fields.md), [documents-3](documents-3-dynamic-template-loses-date-format.md),
  [documents-5](documents-5-dynamic-template-name-placeholder.md)), or merged two unrelated indices
  ([catalog-3](catalog-3-expired-index-overrides-successor.md), [catalog-4](catalog-4-merge-drops-versions.md)).
- **Cause.** The fixes prevent new cases. The stored data has valid checksums, and nothing repairs it.
- **Why no fix is possible.** The original value, the id as it was sent and the request that created an index are not stored. A wrong mapping is also one that a user can
  have asked for, and which of two copies to keep is unknown once either has been updated. A migration would therefore change correct indices too.
- **The fields of writes-2** have an intact `_source`, but cannot be detected either. A document that was rightly stored before a `PUT _mapping` lacks the new field in the same way, and the log has no time of that request's answer.
  Indexing every such document again is `_update_by_query`, a new feature. Done unasked, it would change the results of correct indices, and the `_seq_no` on which conditional writes depend.
- **The duplicates of search-2** have the id and `@timestamp` of another event. Before 0.3.0 an update could change a timestamp, so two distinct events can look the same. Listing such pairs is a new endpoint; a scroll sorted by `_id` shows them.
- **The values of [known-19](known-19-conflicting-mappings-hide-document.md)** that a merge up to 0.4.0 left unindexed can be detected, by their conflict entries. They are reported only there: [an upgrade step](../../docs/upgrade.md#values-that-an-earlier-merge-left-unindexed) gives the query.
  On the data of a real merge by 0.4.0, it found the document, and `exists` counted it after the rewrite. A value that lost only its precision, as 0.75 in a `long`, has no entry.
  The leader could record those entries' indices in `UnindexedPaths` once, which is not built. It needs a search from outside the controller, and a marker that survives failovers and merges of catalogs. An entry also outlives its document's correction,
  so the upgrade would give 503 to the fresh reads of indices that are right.
- **Report.** For the other cases, the only evidence is the release that created an index, and `GET /_cluster/upgrade` lists those indices, also after a restore.
- **Script.** `system-tests/cases/operator/residual_18_stored_errors_stay.py` shows documents-2.

## Review

A model that had not written the argument tried to refute it. It stands for the values that were never stored, but the case is wider than this file and the report say: 0.4.0 has stored wrong data too, and `indices_before_level_3` omits its indices.
On real processes, a merge by 0.4.0 left a value unindexed ([known-19](known-19-conflicting-mappings-hide-document.md)). After the upgrade, an `exists` query counted 1 of 2 documents, complete and green, and no index was listed.
That can be detected: `convoy-conflicts` has an entry whose `reason` begins with `stored with an unindexed value`. The leader could record the indices of those entries once.
