# fleet-9: a split spreads every search over more of a follower's nodes

Status: fixed

- **Found by** the [sixth run](../where-the-time-goes.md#more-load-on-21b39bf5), once. Kind: slow and failed requests. Trigger: twice the load, after [fleet-6](fleet-6-relief-comes-after-saturation.md) had given each stream several generations of 2 to 5 shards.
- **How it showed.** Followers of 18 nodes of 8 cores computed for 65-70% of their time. The p99 of searches rose from 0.15 to 3.9 s, and 3,400 of 11 million got 429. No answer was wrong.
  Back at the single load the followers took 240 us per event each, against 90 before.
- **Cause.** A follower put the shards of one generation on different nodes, even if it had far fewer nodes than its leader's sets have voters. Each node that a search reads parses it, plans it and fetches a page.
  With equal events, four shards cost 1.1 to 1.2 times as much as one if they are on one node, and 2.1 to 2.7 times as much on four. The growth of the streams was not measured apart.
- **A second cause,** found with the planner's model. A follower took a set that its leader had just added for idle, and put many of them on the same nodes. Until the next rollover, its busiest node had up to 3.2 times the mean write load.
- **Fix.** A follower keeps a group's sets on the same nodes, as far as the load allows, and counts a new set like its group's first. [Placement groups](../placement-groups.md#the-sets-of-a-small-follower) has the measurements and the cost. With fleet-6 fixed, there are also half as many sets.
- **What remains.** A group that needs several nodes of a zone still costs a search each of them, and a leader spreads all its sets. The fix has not run on a fleet.
- **Tests.** `PlacementGroupsTest.splitAddsNoNodeToTheSearchesOfASmallFollower` and `followerBalancesTheSetsOfASplit`. It has no script, because the placement needs 18 nodes.
