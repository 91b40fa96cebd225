# trace-7: a repeated `_delete_by_query?refresh=true` succeeds while a serving copy still shows the matches

Status: fixed

- **Found by** a model tester of client histories. Kind: wrong answer. Trigger: a lagging copy, and a client's retry. 034bf420 has it too.
- **Promise.** A write with `refresh` is answered once every serving copy shows it (api.md), and a repeated `_delete_by_query` also covers the matches that
  were already deleted (documents.md, which says so of its token only).
- **How it shows.** While the first request waits for a backup with a slow link, its repetition gets 200 with `deleted: 0`. A count with `preference=_local` on that
  backup then finds all 5 matches.
- **Cause.** The refresh uses the request's token, which has position 0 of one shard and the mark of `MinCheckpoint.addLeaderWrites`. Only reads interpret that
  mark; `WriteRefresher` finds no copy for it.
- **Fix.** The refresh covers every searched shard. Where the request deleted nothing, it waits for the highest committed end that a copy reports.
- **Cost.** One more round trip to those copies, and a 503 if one of them lags for 30 s.
- **Script.** `system-tests/cases/writes/trace_7_repeated_delete_by_query_skips_refresh.py`
