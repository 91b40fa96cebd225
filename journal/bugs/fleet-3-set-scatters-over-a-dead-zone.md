# fleet-3: a replica set's shards get different voters while a zone is down

Status: fixed

- **Found by** the [sixth run](../where-the-time-goes.md#sixth-run). Kind: stall. Trigger: streams roll over while a zone is down, and later their set's primary hands over.
- **How it showed.** One set's 33 shards had about 30 different third voters. A handover for steal spread their primaries over ten nodes that had recently restarted, and then reunited them. Bulks took up to 6 s.
- **Cause.** A new shard inherits only healthy voters from its set. It filled the gap with the dead zone's emptiest node, which was another one for each shard.
- **Fix.** `Allocator.addMissingVoters` keeps the set's own voter if the best replacement is in the same zone and no healthier. That also covers a zone whose nodes are all impaired or low on disk.
- **Rejected.** Allowing a handover only to a voter that all shards share. The scattered copies would still cost a session and a catch-up on each of those nodes.
- **Cost.** None. The fix has not run on a fleet.
- **Test.** `ZoneOutagePlacementTest`, in which a set had up to 17 different lists of voters.
