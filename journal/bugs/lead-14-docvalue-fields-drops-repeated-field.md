# lead-14: `docvalue_fields` that names one date with two formats returns only the last

Status: fixed

- **Found by** a model tester who followed up the leads of others. Kind: wrong answer, in plain use.
- **How it showed.** Two formats gave one value, and OpenSearch two.
- **Cause.** Selections were kept by name.
- **Fix.** A name keeps each of its formats, up to eight.
- **Test.** `system-tests/cases/search/lead_14_docvalue_fields_drops_repeated_field.py`.
