# rejoin-4: some searches that depend on an unindexed merged value claim to be complete

Status: fixed

- **Found by** a model tester of the fixes of merges, on real processes. Kind: wrong answer. Trigger: a merge of conflicting mappings, as in [known-19](known-19-conflicting-mappings-hide-document.md).
- **Promise.** A search that can read such a field is `incomplete`, and gets 503 with `max_staleness` (tail-recovery.md).
- **How it shows.** The merge cannot index `"reference": "urn:pallet"`. With `max_staleness=0`, the `query_string` `urn\:pallet` gets 200 without the document, and `fields` and `docvalue_fields` get 200 without the value.
  Home answered all three with it before the merge.
- **Cause, by reading.** `FieldMentions.OPERATOR_OR_FIELD_TERM` takes every word with one colon for a field's term, also if the colon is escaped. `COLUMN_OPTIONS` lacks the options that fetch values.
- **Fix.** Only a plain name, a colon and a plain term count as a field's term. Every option is tested, except four that read no indexed value.
- **Same mistake, by reading.** `/a:b/` and `pallet||n:1` also pass for a field's term. `highlight` is not tested.
- **Script.** `system-tests/cases/merge/rejoin_4_search_hides_unindexed_field.py`
