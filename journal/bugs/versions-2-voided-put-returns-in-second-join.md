# versions-2: a put with a stale external version wins when it is joined a second time

Status: fixed

- **Found by** the simulator, in 1 of about 1,500 seeds that fail whole regions. It was not run on real processes. Kind: wrong answer. No release has external versions.
- **Promise.** A put with an external version that the earlier leader would have refused has no effect (tail-recovery.md).
- **How it showed.** A former leader has version 54 and then a put without a version. Its successor takes version 50 and an update. The first join voids that put and keeps the update.
  A second join of the same record, from a repeated page or a third region, stored version 50.
- **Cause.** A record with an update after the put in question was judged by its base's external version. If the base had none, every version passed.
- **Fix.** Such a record is judged by its own version.
- **Cost.** That version includes the later updates, whose number no record keeps. With three leaders, a put whose version exceeds the base's by no more than that number is voided too.
- **Test.** `ExternalVersionJoinTest.voidedPutStaysVoidWhenItIsJoinedAgainAfterAPutWithoutAVersion`
