# fleet-5: the catch-up after a failover splits placement groups

Status: fixed

- **Found by** the [sixth run](../where-the-time-goes.md#sixth-run). Kind: stall. Trigger: a zone loses its power under an unchanged load.
- **How it showed.** Nine seconds after the elections, six groups were relieved of a burst. Their streams rolled over to new sets with cold primaries, which stalled writes for another 3 to 4 s.
- **Cause.** Every bulk waits for every primary, so clients catch up in all groups after a failover. `BurstDetector` takes 3 s of a high rate or a backlog for a burst.
- **Fix.** It plans nothing for 30 s after a written shard has lost its primary. That happens at most once in 90 s, because an overload can cause failovers.
- **Rejected.** Subtracting the events that each shard has missed from its rate. The catch-up's backlog would still split the group, and a shard without samples has no known deficit.
- **Cost.** A real burst at a failover is relieved up to 30 s later. A catch-up that lasts longer still splits groups. The fix has not run on a fleet.
- **Test.** `BurstDetectorTest.onlyABurstThatOutlastsTheCatchUpAfterAFailoverIsRelieved`.
