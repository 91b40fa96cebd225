# fleet-10: a new primary of a large cluster queues writes

Status: suspected

One cause has been reproduced and removed. It does not explain every stall, and the change has not run on a fleet.

- **Found by** the [sixth run](../where-the-time-goes.md#five-minutes-with-a-rollover-and-sealing), on 69f59c02. Kind: stall. Trigger: a handover, a failover or a split, with 200 coordinators and primaries of 2 cores.
- **How it showed.** In five minutes, three handovers for `CPU_STEAL` gave four intervals with a p99 of 500 to 1,167 ms, and bulks of up to 2.2 s. After a zone's power loss bulks took up to 3.9 s, of which the election took 1.5. No answer was wrong.
- **The cause that repeats: TLS handshakes.** A new set's primary had no connection from any coordinator. After a handover it had those for writes, but a coordinator probes a primary that is silent for 250 ms, on another connection.
  One such primary of the fleet spent 0.45 s on handshakes. On one machine, [200 handshakes at a handover](../cold-primaries.md#the-handshakes-of-a-new-primary) took 2.3 to 3.0 s, and a write on a new connection waits for its own.
- **Change.** Coordinators connect to every data node in advance, and open the connections for probes to the voters. `StandbyConnectionsTest` fails without either.
- **What did not repeat.** Another new primary had a queue p99 of 903 ms with only 0.15 s of handshakes, 46% idle time, and merges and compilation at 0.2 cores each.
  With competitors on 40% of the cores, a handover's slowest bulk took 204 to 398 ms, and 241 to 411 ms three seconds after a rollover, in three alternating runs each. The successor merged in all of them, but did not seal. Ending a running merge or seal was therefore not built.
- **No cause.** The second between a handover's request and its election is the wait for the primary's maintenance tick, during which it still takes writes (read from the code).
- **Also seen.** The primaries that handed over had 17 to 23% steal, and commit p99s of 45 to 117 ms. Staying might have cost less than the handover.
- **Next step.** Profile a new primary on a fleet, from its election on.
