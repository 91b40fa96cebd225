# known-36: rsyslog discards failed bulks behind an HTTP proxy, or when it is stopped in an outage

Status: dismissed

- **Suspected by** a model's review of the admitted limits.
- **Why it is no bug of Convoy.** No node has acknowledged those events. While a proxy reaches no node it answers by itself, and a stopping rsyslog sends nothing, so no node takes part in either loss.
  [The options](../rsyslog-behind-a-proxy.md) for the bulks that do reach a node all end in a complete error response, which rsyslog discards.
- **Rejected.** Refusing every bulk of rsyslog that comes through a proxy. It would discard those too, and so lose all events instead of those of an outage.
- **Report.** A node logs one warning when a bulk has the headers of rsyslog and `Via`, `Forwarded` or `X-Forwarded-For`. It cannot recognize a proxy that adds none of them, or that adds a `User-Agent`.
  The manual's configuration also writes rejected bulks to `errorFile`.
- **Not run** against a proxy.

## Review

A model that had not written the argument tried to refute it. It stands. Tried by reading: closing the connection instead of answering, which the proxy turns into its own error response. No event is acknowledged, and the warning covers each proxy that can be recognized.
