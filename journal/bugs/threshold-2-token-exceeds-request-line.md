# threshold-2: a write to thousands of shards returns a token that no read accepts

Status: fixed

- **Found by** a model tester of size thresholds. Kind: a refused read, in plain use.
- **How it showed.** A `_delete_by_query` with matches in 6,000 shards returned a `_checkpoint` of 173,334 characters. A read with it got 400, because a request line has at most 131,072.
- **Cause.** Only the header's token had a bound. A bulk's passes the limit at about 9,000 shards.
- **Fix.** Above 65,536 characters the body has the short token of [connector-11](connector-11-short-header-token-promises-nothing.md). `refresh` still uses the whole one.
- **Rejected.** A bound of 8 KiB, which some proxies have. The token of a bulk to 400 streams would then make every read wait as with `max_staleness=0`; behind such a proxy the header's token serves.
- **Test.** `system-tests/cases/writes/threshold_2_token_exceeds_request_line.py`.
