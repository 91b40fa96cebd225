# Writes through an alias

Index swaps and Kafka Connect write to an alias, which got 400.

| Question | Chosen | Rejected |
|---|---|---|
| Where the flag lives | With the member, under the existing change key of the pair, so mirroring and merging need no new key | A key per alias could name a member that the other side has removed |
| Two flags after a merge | Both stay, and the later change takes the writes | Refusing writes would stop ingestion after a failover. Clearing one flag would be a change that no user made |
| Who resolves | The leader, once per request | A follower's mirror can lag behind an acknowledged swap. Resolving per step would split one id's items over two indices |
| Privilege | On the alias and on the member | On the alias alone, an upgrade would let keys write through aliases that were made for reads |

After it is resolved, an item is an ordinary write, so retries, rollovers, sealed generations and erasure need no rule of their own.

Forwarding and merges have [further rules](names-in-writes-and-merges.md).

`WriteAliasTest` covers a follower, a stream, and swaps on both sides of a partition.
