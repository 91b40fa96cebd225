# manual-3: the Elasticsearch Java client cannot decode the 404 of a get in a missing index

Status: suspected

- **Found by** the failed attempt at [trace-5](trace-5-missing-index-omits-incomplete.md). The error decoder of client 9.5.6 throws on a body of that shape. It was not run against a node.
- **Kind.** A listed client gets a `TransportException` in place of the error. No data is affected.
- **Cause.** The 404 has `_freshness` beside `error`, as in 034bf420.
- **Proposed fix, untested.** Move it into `error`, as for searches. Programs that read it must then change.
