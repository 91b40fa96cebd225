# public-9: a phrase whose slop spans two values of an array has no highlight

Status: fixed

- **Found by** a model tester who replayed scenarios from public bug reports. Kind: wrong answer, in plain use.
- **How it showed.** `broken pallet` with a slop of 120 matched `["seal is broken", "pallet refused"]`, and the hit had no `highlight`.
- **Cause.** Each value is highlighted alone, so that a NUL character in it ends no passage.
- **Fix.** If the query has a phrase that is wider than the gap of 100 positions, an array is highlighted as a whole, with that gap. Only then does a NUL character become a space.
- **Test.** `system-tests/cases/search/public_9_phrase_across_values_has_no_highlight.py`.
