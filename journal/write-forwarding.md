# Writes that reach a follower

## Problem

A follower answered writes with 403. After a planned switchover, HAProxy's default health check kept the former leader for
five to six seconds, and the Java, Node.js and Python bulk helpers each dropped 1,640 to 1,760 of about 8,000 events. A
leader that was cut off had the opposite fault: it held a bulk for 74 s, although its successor was writable after 15 s.

## Options

| Option | Problem |
|---|---|
| Answer 503 | Several helpers retry only 429, and a shipper that knows one region never gets through |
| Redirect with 307 | Clients rarely repeat a POST or its credential to another host, and may have no route to it |
| Proxy the HTTP request | It needs every region's HTTP addresses and a second trust path. A `--follow` partner could relay credentials, and a bulk that mixes local and followed indices cannot be split |
| Send to the leader's primaries directly | Request ids are unique only within a cluster, and the follower's catalog lags, so retries and id checks would be wrong |
| **Send the items to one node of the leader, over the transport** | Chosen |

The follower first runs the request itself. Items that fail as read-only have passed the access check and are known not to
be stored, and exactly those are forwarded. The same rule covers a bulk that was waiting on the former leader when the
switchover ended. A forwarded request is never repeated once it may have arrived, since the leader would store events
without ids twice. The transport already refuses a scoped partner every action that is not listed for it, so the partner
keeps its 403.

A write that is in flight when the leader changes used to get 503 at once, although the primary was about to answer that it
had logged nothing. The coordinator now waits up to 500 ms for that answer. In `FollowerWriteTest`, with one client per
region, a switchover gave at most one 503 per region, and none on the former leader (three runs).

## Testing it under faults

The rule was first a chain of futures in the server, which the simulator could not run. It is now `ForwardedWrite` in `protocol`, and
the simulated client also sends bulks to followers. A mutant that resends after a broken connection stores an event twice.

The recorded histories had turned forwarding off, because they attribute each acknowledgement to a region, and a response did not say
which one had given it. Deriving the region from the epoch in an index name fails for a 409, which names an older index, and polling
the leader's name races with the failover under test. A forwarded result therefore names its leader. Other responses are unchanged.

## Losing the lease

Failing whenever the lease is absent would fail writes during every switchover and during the wait after a boot, which
both end in success. The node therefore distinguishes a lease that is lost from one that is pending. A lost lease fails the
whole request with 503, because load balancers act on the HTTP status and not on items. rsyslog acts on neither (bugs/clients-1-rsyslog-discards-events.md).

## The token of `_delete_by_query`

A repeated deletion finds nothing, so its token named no shard and a lagging follower still returned the event. Naming every
searched shard takes about 15 characters each, which exceeds the request line at about 8,000 shards. The token instead asks
for every write that was acknowledged before the read. That costs such a read one round trip to the leader.
