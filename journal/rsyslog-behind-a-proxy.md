# rsyslog behind an HTTP proxy

rsyslog's `omelasticsearch` ignores the HTTP status, and retries only after a failed transfer. A node therefore recognizes it by its headers and fails the
transfer of a 408, 429 or 503 ([clients-1](bugs/clients-1-rsyslog-discards-events.md)). Behind a proxy that changes the headers, rsyslog discards those bulks.

No change to the server fixes that. The argument is from the protocol, and was not run against a proxy.

| Option | Why it fails |
|---|---|
| Recognize rsyslog by its credential, a parameter or a cluster setting | A proxy that buffers the response turns the failed transfer into a complete 502, which rsyslog discards too |
| Hold the bulk until it succeeds | The proxy's timeout ends in a complete 504, and the held bodies are an unbounded queue |
| Answer 200 with a failed item each | Only `retryfailures` reads items, and a request that is refused on its headers has none |

Besides, a proxy answers 502 or 503 by itself while it reaches no node. No node takes part in that exchange, so whatever nodes do, events are discarded in every outage.
They were never acknowledged, so no promise of Convoy is broken; the fault is the shipper's.

The manual therefore requires a direct connection or a TCP load balancer for rsyslog. Both pass the headers and the end of the connection on.

## The rule

rsyslog retries only after a failed transfer, whatever the status. If a bulk or one of its items gets 408, 429 or 503, a node therefore ends the
connection one byte before the announced end of the response, and rsyslog sends the bulk again. A node recognizes rsyslog by `Accept: */*`,
`Content-Type: application/json; charset=utf-8` and the absence of `User-Agent`. The manual's example draws the id before the action, so that a disk queue stores it.
