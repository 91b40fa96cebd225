# sequel-1: a restored index of an early release passes for a new one

Status: fixed

- **Found by** a model's reading, and reproduced in a controller test. Kind: wrong report, and by reading duplicates. It takes an index from before 0.3.0, and a restore or an undelete.
- **How it showed.** The restored index was missing from `indices_before_level_3`. The same mark makes a create check such a generation whatever its time ranges are, so the replay of an event whose `@timestamp` an early release had updated would be stored again.
- **Cause.** A restore describes a new index, which always had `uses_local_incarnations`.
- **Fix.** It keeps its source's value. Release 0.4.0 reads that alike.
- **Not repaired.** An index that 0.4.0 has restored, because nothing records its source's level.
- **Test.** `RestoresTest.restoredIndexOfAnEarlyReleaseStaysListedAsSuch`
