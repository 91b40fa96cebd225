# fields-1: `docvalue_fields` gets 400 for a leaf of a `nested` field

Status: fixed

- **Found by** a model tester of the fixes of searches, on real processes. Kind: a refused ordinary request, in plain use. The fix of lead-13 caused it.
- **How it shows.** A search that sends every date of `_field_caps` as `docvalue_fields` gets 400 if one is in a `nested` field. Release 0.4.0 and OpenSearch omit that leaf.
- **Cause.** `FieldFetcher.listFields` refuses the name for both options, but only `fields` differed from OpenSearch.
- **Same mistake.** The limit of lead-14 counted identical entries, because formats were compared by identity. They also repeated the value.
- **Fix.** Only `fields` refuses the name. Formats are compared by their patterns.
- **Tests.** `GenerationIndependenceTest.identicalDocValueFieldsCountOnce`, and `system-tests/cases/search/fields_1_docvalue_fields_of_nested_date.py`.
