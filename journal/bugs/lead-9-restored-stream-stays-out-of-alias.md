# lead-9: a restored stream silently stays out of an alias that has one of its generations

Status: fixed

- **Found by** a model tester, from a lead of an earlier review. Kind: wrong answer. It takes two restores.
- **How it showed.** One generation was restored as `ev-old`, and later the whole stream. That restore got 200, and the alias had 10 of 30 events.
- **Cause.** One shared generation counted as another copy of the stream.
- **Fix.** The restore gets 400 if the alias's members have only some of its generations, and names them. The source's own stream does not count, since retention shortens it all the time.
- **Rejected.** Replacing the partial copy would hide the writes that it has taken through the alias. Joining beside it would show its events twice.
- **Test.** `RestoresTest.restoreIsRefusedIfItsAliasHasOnlySomeOfItsGenerations`
- **Script.** `system-tests/cases/snapshots/lead_9_restored_stream_stays_out_of_alias.py`
