# types-4: `include` and `exclude` miss a `float` generation beside a `keyword`

Status: fixed

- **Found by** a model tester of searches and faults. Kind: wrong answer. Trigger: plain use, a template that changes a field to `keyword`.
- **Promise.** Beside a keyword, `terms` compares numbers as text, a fraction as its shortest decimal (search.md).
- **How it shows.** Both generations hold 0.1, and `terms` has one bucket of 2 documents. With `include: ["0.1"]` it has 1 document, and with `exclude: ["0.1"]` too.
  With a `boolean` generation, one key was in two of the `include.partition`s.
- **Cause.** `IncludedTerms` tests a shard's own keys, before `convertKey` turns them into text.
- **Fix.** Beside a keyword, a shard tests the text into which the merge would turn its key.
- **Script.** `system-tests/cases/search/types_4_terms_include_beside_keyword.py`
