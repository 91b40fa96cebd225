# known-34: a lasting write overload with ZGC causes hundreds of elections

Status: dismissed

- **Found by** a model's reading of the journal. [Two runs](../sustained-overload.md#zgc-with-full-budgets) had 345 and 696 elections, and only one at a lower rate had passed after their fixes.
  [Another run](../takeover.md) had a promoted follower that was short of CPU time and had not recovered after 70 s.
- **What was tried.** `sustained_overload.py --regions 1 --rollover`, once, with ZGC, priorities, heaps of 4 GiB and two JVM processors per node, on 24 cores at a load average of 160. The measured capacity was 147,000 events/s,
  and the generator sent about 280,000 of the intended 440,000 for 300 s.
- **Result.** No election, all 400 rollovers succeeded, the cluster recovered in 8 s, and each node had exactly the 62.8 million acknowledged events. 0.15% of the items got the 503 of [known-35](known-35-unexplained-failed-requests.md).
  Stored bulks took 11 s at the median, as measured by a generator that fell behind.
- **The promoted follower** is [overload-3](overload-3-starved-transport-stalls-writes.md), whose script now shows a rate that rises after the takeover. A follower with less CPU time than its writes need still cannot keep up.
- **Not tried.** Three nodes on four cores, as in the failed runs.
