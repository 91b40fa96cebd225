# Answers that log no record

A write is acknowledged once a majority has its record, which also proves that the primary is current. Four answers have no
record: an update that `detect_noop` finds redundant, a 409, a 404 for an update, and a realtime get. `DataNodeTest` showed a
primary without a majority answering the first with success. If a successor had changed the document, that update was lost.

| Option | Cost | Verdict |
|---|---|---|
| Log a no-op | An fsync and a sequence number, in every region, for each such answer | Not built |
| Wait until the primary's freshness mark passes the time of the lookup | A few ticks of 100 ms; no new message | Built first, and still in 1d26cfb |
| Send the voters a confirmation message | One round trip between zones, and two message types | Chosen |

Waiting for the mark was too slow for anything but no-ops. So conflicts went unconfirmed, and a get trusted any primary that
had been confirmed within 750 ms. That is a lease that nobody granted: a handover elects a successor in milliseconds, and an
old primary that has yet to see the new term then misses acknowledged writes.

We had also feared that confirming failures would slow every create in a retry window, because each rolled-over generation
refuses it without a record. That refusal needs no confirmation, since every later primary knows of the rollover too.

Requests are numbered per node, and a voter echoes the highest number, so one exchange per node pair covers every waiting
request of every shard. The echo follows the voter's UNSUBSCRIBE on the same session, which is what fences a deposed primary.
The simulator checks each confirmed end against the acknowledgements before the request, and catches a mutant that accepts an
earlier echo.

No-op updates have since become logged operations for another reason: see [merging by origin](merge-by-origin.md).
