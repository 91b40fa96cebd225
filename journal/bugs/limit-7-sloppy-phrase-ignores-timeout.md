# limit-7: a phrase with `slop` ignores `timeout` within one document

Status: fixed

- **Found by** a model tester of the limits. Kind: hang. Takes: one document of 800 KB that repeats a token, and a search of 1 KB. Breaks the promises of `timeout` and of isolation from expensive searches.
- **Steps.** Index `"0 "` 400,000 times. Send 20 `match_phrase` searches of 500 such tokens with `slop: 1000` and `timeout=2s`.
- **How it showed.** Expected: 504. Got: as in limit-6, no responses, and no count 20 s after the connections closed. Repeated 2 of 2; the control (two tokens) passed.
- **Cause** (confirmed by a thread dump). `ScorerCursor` checks the deadline only between documents, and Lucene's `SloppyPhraseMatcher.advanceRpts` runs for each position and pair of repeated tokens.
- **Fix.** `SloppyPhraseWeight` opens the postings of a phrase with a slop as `CheckedPositions`, which check the deadline every 256 positions. A limit on repeated tokens would have refused valid searches.
  The highlighter has a searcher of its own, which this does not cover.
- **Cost.** One counter per position, only in phrases with a slop.
- **Tests.** `SearchBudgetCoverageTest` and `system-tests/cases/memory/limit_7_sloppy_phrase_ignores_timeout.py`. The node has a heap of 1 GiB and four processors.
