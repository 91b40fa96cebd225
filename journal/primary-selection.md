# Selecting primaries on a noisy fleet

## Problem

Each bulk waits for 12 primaries. They were the emptiest nodes, whatever their speed, while 164 others idled. A run of 60 + 24 two-core machines at 300,000 events/s, with TLS,
a rollover and sealing, acknowledged in 62 ms at p50 and 150-1,300 ms at p99 of each 5 s. Its samples show why (measured, one run).

| Question | Answer |
|---|---|
| What predicts a primary's tail? | Its idle CPU time. Over 155 windows of 15 s, the rank correlation with the sum of its queue's and its commit's p99 was -0.82 for idle time, 0.70 for steal and 0.54 for background work |
| How does steal behave? | It comes in episodes of 20-60 s with 15-60%, between which it is about 2%. A minute's mean was 7% at the median and 23% at p90 |
| Does one minute predict the next? | Moderately: the rank correlation was 0.35-0.56, also between an idle minute and a loaded one |
| Does load cause steal? | No. As a part of all processor time it was 10% on primaries, 13% on backups and 11% on idle nodes. As a part of the runnable time it is several times higher on idle nodes, which is why that measure had predicted little |
| Does the best time of a fixed loop predict the cost of validation? | Weakly. Loops of 14 and 30 ms went with 0.17 and 0.21 cores, and two of 20 ms with 0.14 and 0.25 |
| Did the impairments find the worst machine? | No. One coordinator lost 59-67% for two minutes, and its bulks took twice as long at the median. The seven slots for idle nodes had been filled in the first second |

## Rules

- A node's **power** is its cores times its mean speed, less twice its steal of about the last three minutes. The speed was the best of six samples, which hid a busy sibling thread. A node reports no steal for its first 40 s.
- A new set goes where its best voter is strongest, among nodes of equal load and disk share. That voter is the primary.
- A primary hands over to a backup with over 1.5 times its power, once in ten minutes at most. One that saturates below 60% of the target rate counts with half its power for an hour, which also restores the relief that the bound on splits had removed.
- A backlog during an episode of steal splits no group. It impairs the primary, if that answers twice as late as the median one. A handover stalls all bulks for about half a second, so a primary that copes stays.
- An idle node is impaired if it is among the worst 15% and loses 15%, so the load balancer avoids it. Its relapses no longer lengthen the impairment, which had kept the slots with machines that had recovered. Followers coordinate no bulks, and lack this rule.
- A voter stays in its set through such an episode. A fifth of the nodes are in one at any time, so replacing them at each rollover would spread a stream over all nodes. Ten rollovers of the simulation used 36 nodes.

## Simulation

`NoisyFleetTest` runs the real controller on 200 machines with those episodes, speeds that differ twofold and are measured with an error of 12%, and the measured cost of each role. Each row is eight seeds of five minutes with one rollover.

| | Utilization of the busiest primary, p50 | p90 | Write primaries at the end | Seeds with early rollovers |
|---|---|---|---|---|
| Before | 0.67-0.82 | 0.94-1.20 | 12-17 | 7, of 35-128 streams |
| Selection, handovers and impairments | 0.53-0.70 | 0.73-0.91 | 12-14 | 3 |
| And no split during steal | 0.54-0.70 | 0.76-0.91 | 12-13 | 1, of 33 streams |

| One seed each | Before | After |
|---|---|---|
| Twice the load: write primaries; early rollovers after the first minute | 36; 67 | 26; 0 |
| 60 nodes with 12,500 searches/s: automatic replicas after 2 and 6 minutes | 51, 70 | 46, 52 |

Those figures precede the rule that keeps voters. With it, two seeds of 60 nodes had 63 and 53 replicas after 2 minutes, 84 and 67 after 10, and 85 and 70 after 16. They level off where no copy of a hot stream has 50 searches a second,
so the test bounds the late growth, and no longer the count at 6 minutes.

The simulation also found an error. When a stream joined a set with an impaired voter, it filled the gap with a node of its former set. The set then shared a node, moved to three cold ones, and its group rolled over.

The first model had steal that lasted for 15 minutes, in which selection alone brought the p50 from 0.67-0.79 to 0.46-0.58. The samples showed that to be too kind.
