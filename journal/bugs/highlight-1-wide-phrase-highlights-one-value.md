# highlight-1: a phrase with a large slop highlights only one value of an array

Status: fixed

- **Found by** a model tester of the fixes of searches, on real processes. Kind: wrong answer, in plain use. The fix of public-9 caused it.
- **How it shows.** With `slop: 100` and `number_of_fragments: 0`, an array with three matching values gives one fragment. Release 0.4.0 and OpenSearch give three.
- **Cause.** `Highlighter.findFragments` asks Lucene for one passage. That was one per value, and is now one per array.
- **Same mistake.** The limit of 1,000,000 analyzed characters applied to the joined array, where the manual says per value.
- **Fix.** Each value may have as many passages as before, so an array again gives its first fragments. Values are joined in runs of up to that limit, so only a phrase across two runs has no highlight.
- **Tests.** `HighlightTest.widePhraseHighlightsEveryValueOfAnArray`, and `system-tests/cases/search/highlight_1_wide_phrase_highlights_one_value.py`.
