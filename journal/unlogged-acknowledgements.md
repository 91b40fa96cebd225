# Acknowledging an update that changes nothing

A write is acknowledged once a majority has its record, which also proves that the primary is current. An update that
`detect_noop` finds redundant has no record. `DataNodeTest` showed a primary without a majority answering it with success.
If a successor had changed the document meanwhile, that update was lost.

| Option | Cost | Verdict |
|---|---|---|
| Log a no-op | An fsync and a sequence number, in every region, for each redundant update | Not built |
| Send the voters a confirmation message | One round trip, and a new message in the replication protocol | Not built; the next step if the latency matters |
| Wait until the primary's freshness mark passes the time of the lookup | A few ticks of 100 ms; no new message | Chosen |

Only a shard request with no logged item waits. Failures do not: a 409, or a 404 for an update, from a deposed primary
can be out of date, but reports no write as done. Making them wait would slow every create in a retry window, because each
rolled-over generation refuses it without a record.
