# limit-7: a phrase with `slop` ignores `timeout` within one document

Status: open

- **Found by** a model tester of the limits. Kind: hang. Takes: one document of 800 KB that repeats a token, and a search of 1 KB. Breaks the promises of `timeout` and of isolation from expensive searches.
- **Steps.** Index `"0 "` 400,000 times. Send 20 `match_phrase` searches of 500 such tokens with `slop: 1000` and `timeout=2s`.
- **How it showed.** Expected: 504. Got: as in limit-6, no responses, and no count 20 s after the connections closed. Repeated 2 of 2; the control (two tokens) passed.
- **Cause** (confirmed by a thread dump). `ScorerCursor` checks the deadline only between documents, and Lucene's `SloppyPhraseMatcher.advanceRpts` runs for each position and pair of repeated tokens.
- **Suggested fix.** Check the deadline in the postings' `nextPosition`, or limit repeated tokens in a phrase with a slop. `match_phrase_prefix` did the same (seen once).
- **Test.** `system-tests/cases/memory/limit_7_sloppy_phrase_ignores_timeout.py`. The node has a heap of 1 GiB and four processors.
