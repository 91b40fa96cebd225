# lead-13: `fields` silently returns nothing for a `binary` field and a leaf of a `nested` one

Status: fixed

- **Found by** a model tester who followed up the leads of others. Kind: wrong answer, in plain use.
- **How it showed.** The hit had no `fields`, and the search no error.
- **Cause.** `fields` returns what the mapping would index, and these types index nothing.
- **Fix.** Naming such a field gets a 400 that points to `_source`, as a query does. A pattern skips them, which the manual now says.
- **Rejected.** Returning the values. The grouping of nested ones is a feature of its own.
- **Test.** `system-tests/cases/search/lead_13_fields_omits_binary_and_nested.py`.
