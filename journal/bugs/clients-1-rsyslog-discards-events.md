# clients-1: the documented rsyslog configuration discards events that get 503 or 429

Status: fixed

- **Found by** a model tester of clients.
- **How it showed.** rsyslog 8.2302 sent 100 events each before, during and after a restart of the leader. The second 100 got 503, went
  to `errorFile` and were never retried.
- **Cause.** `omelasticsearch` ignores the HTTP status. It retries only after a failed transfer, and takes any complete error response
  for bad data. The design of write forwarding had assumed that it acts on the status.
- **Fix.** `RsyslogRetries` recognizes the module's requests by their headers. A 429 or 503 to one announces one byte more than it has and
  ends the connection, so rsyslog suspends the action and sends the same ids again. `WriteEndpoints` turns a bulk of that client in which
  any item got 429 or 503 into a 503. Existing configurations are fixed without a change.
- **Same mistake.** The rule is applied where the response is written, so it covers refusals on the headers and a node that has not loaded
  its keys. A 400, 401, 403 or 413 still goes to `errorFile`.
- **Rejected.** `retryfailures` with a retry ruleset works from `items`, which a refusal on the headers cannot have. Closing without a
  response hides the reason, and a proxy would turn it into a complete 502. An opt-in parameter would leave deployed configurations losing events.
- **Cost.** Another libcurl program with exactly these headers and no `User-Agent` sees a failed transfer with the status. Without ids, a
  repeated bulk stores its successful items twice. With ids they get 409, and rsyslog writes that to `errorFile`.
- **Tests.** `RsyslogRetryTest`, `HttpServerTest.failsTheTransferOfAResponseThatRsyslogMustRetry`.
