# public-6: a field alias gets no highlight

Status: fixed

- **Found by** a model tester who replayed scenarios from public bug reports. Kind: wrong answer, in plain use.
- **How it showed.** A `match` on an alias of a text field gave a hit without `highlight`.
- **Cause.** `Highlighter` listed only concrete fields, and took the queried field and the source path from the requested name.
- **Fix.** It lists aliases too, uses their target for both, and reports under the requested name.
- **Test.** `system-tests/cases/search/public_6_field_alias_has_no_highlight.py`.
