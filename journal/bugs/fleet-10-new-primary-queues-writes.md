# fleet-10: a new primary of a large cluster queues writes

Status: suspected

- **Found by** the [sixth run](../where-the-time-goes.md#five-minutes-with-a-rollover-and-sealing), on 69f59c02. Kind: stall. Trigger: a handover, a failover or a split, with 200 coordinators and primaries of 2 cores. It has no script: on one machine a [cold handover](../cold-primaries.md) takes under 0.5 s.
- **How it showed.** In five minutes, three handovers for `CPU_STEAL` gave four intervals with a p99 of 500 to 1,167 ms, and bulks of up to 2.2 s. After a zone's power loss bulks took up to 3.9 s, of which the election took 1.5. No answer was wrong.
- **Cause,** from the samples. The new primaries' queue had a p99 of 370 to 950 ms. They ran the compilers at 0.1 to 0.4 cores, and merges or a seal at up to 0.4, and still had 5 to 60% idle time over the enclosing 10 s.
  The JVMs were three to seven minutes old. Which part of the queue is cold code, and which the backlog of the pause, was not profiled. In two of the handovers, a second passed between the request and the election.
- **Also seen.** The primaries that handed over had 17 to 23% steal, and commit p99s of 45 to 117 ms. Staying might have cost less than the handover.
- **Next step.** Reproduce it with 200 connections and a competitor at a high priority. Then try to end a running seal or merge at the takeover; today only new ones wait.
