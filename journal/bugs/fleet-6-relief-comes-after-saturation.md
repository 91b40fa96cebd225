# fleet-6: a group is relieved only after its primary has saturated

Status: suspected

- **Found by** the [sixth run](../where-the-time-goes.md#more-load-on-21b39bf5), once. Kind: failed requests. Trigger: the load rises from 0 to 600,000 events/s in 30 s, on primaries of 2 cores. It has no script, because it has not been reproduced on one machine.
- **How it showed.** For 35 s bulks took up to 9 s, and 209,000 events failed. The logged ones got 429, or 503 with the same reason. No answer was wrong, and no acknowledged write was lost. At 1,200,000 events/s it repeated for 10 s.
- **Cause,** from the samples and the controller's log. A primary had no idle time from about 37,000 events/s, which is also `BurstDetector`'s threshold of 1.25 times the target. The first split came 6 s later.
  The [new primaries were slow](fleet-10-new-primary-queues-writes.md), and every bulk waits for them. The catch-up then counted as demand, so 18 sets became 42 in six steps, where 24 would do.
- **Not tried.** Splitting on a rising trend, which would also split at every ordinary start of a load. A threshold that depends on the primary's idle time. Ignoring the catch-up after a split, as [fleet-5](fleet-5-catch-up-splits-groups.md) does after a failover.
- **Also seen.** After a restart without load, a new controller split nine or more groups when the target was lowered to its default. It probably used the write indices' `expected_write_rate` from an earlier, higher load.
