# fleet-6: a rising load is relieved group by group, and its catch-up splits too far

Status: fixed

- **Found by** the [sixth run](../where-the-time-goes.md#more-load-on-21b39bf5), once. Kind: failed requests. Trigger: the load rises from 0 to 600,000 events/s in 30 s, on primaries of 2 cores.
- **How it showed.** For 35 s bulks took up to 9 s, and 209,000 events failed. The logged ones got 429, or 503 with the same reason. 18 sets became 42 in six steps, where 24 would do. No answer was wrong, and no acknowledged write was lost.
- **Cause.** Every bulk waits for all primaries. So the first saturated primary hid the demand of the other groups, which were split one after another, and each step stalled all bulks on [new primaries](fleet-10-new-primary-queues-writes.md).
  The catch-up after each stall counted as demand, and its backlog as a primary's weakness, which caused the next step.
- **Reproduced** against the real controller, with clients that queue and primaries that start cold: 39 to 54 sets and waits of 5 to 11 s. It has no script, because one machine cannot hold 25 loaded sets.
- **Fix.** `CatchUpMeter` takes the mean since a congestion began as the demand, and a burst during a general rise splits all full groups in one step. [Bursts](../bursts.md#a-load-that-doubles) has each change's gain, and what failed.
- **Cost.** A burst that begins within another's congestion is relieved later. A rise that ends between 90 and 100% of a group's capacity can leave it one set too many. The fix has not run on a fleet.
- **What remains.** The first split still follows the first saturation, and new primaries are cold: the model's clients wait 1.5 to 4.8 s.
- **Tests.** `BurstDetectorTest.doubledLoadIsRelievedInFewStepsAndGetsNoSetsForItsCatchUp` and `catchUpAfterAStallCausesNoRollover`.
- **Also seen, and not examined.** After a restart without load, a new controller split nine or more groups when the target was lowered to its default. It probably used the write indices' `expected_write_rate` from an earlier, higher load.
