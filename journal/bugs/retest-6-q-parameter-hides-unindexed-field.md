# retest-6: a search by `?q=` misses an unindexed merged value, and claims to be complete

Status: fixed

- **Found by** a model tester of the fix of [rejoin-4](rejoin-4-search-hides-unindexed-field.md), on real processes. Kind: wrong answer. Trigger: a merge of conflicting mappings, as in [known-19](known-19-conflicting-mappings-hide-document.md).
- **Promise.** A search that can read such a field is `incomplete`, and gets 503 with `max_staleness` (tail-recovery.md).
- **How it shows.** The merge cannot index `"reference": "pallet"`. With `max_staleness=0`, `_search?q=pallet` and `_count?q=pallet` get 200 without the document. The same `query_string` in the body gets 503.
- **Cause.** Without `df`, the URL's query gets `"default_field": null`. `FieldMentions.readsAllFields` tests `has("default_field")`, which is true for a null, whereas the compiler then searches all fields.
- **Same mistake, by reading.** A body with `"default_field": null`.
- **Fix.** A null counts as absent, in the body too. `FieldMentionsTest` has the case.
- **Test.** `system-tests/cases/merge/retest_6_q_parameter_hides_unindexed_field.py`
