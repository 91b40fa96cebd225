# input-2: request bodies and parameters are accepted and not read

Status: fixed

- **Found by** a model's search for other cases of [input-6](input-6-compressed-bulk-loses-trailing-events.md).
- **How it showed.** `DELETE /orders` with a query in its body deleted the whole index, and `DELETE /orders/_doc/1` ignored a condition in its body.
  Of `min_checkpoint=A&min_checkpoint=B`, only B counted. `_search` ignored `default_operator` and `df` without `q`, and `_mget` ignored `ids` unless it was an array.
- **Cause.** A route declared its parameters but not whether it reads a body, and the router kept a parameter's last value.
- **Fix.** A route refuses a body other than `{}` unless it is registered with `Router.addWithBody`, so a new endpoint is safe by default. Different values
  of one parameter, and options of `q` without `q`, get 400. A single id counts as a list of one.
- **Checked and left.** Bulk action keys, search bodies, mapping parameters, settings, templates and policies are read against lists of keys. Those that
  are accepted without effect change no result, and the manual names them.
- **Rejected.** Checking afterwards whether the handler read the body comes too late for a deletion.
- **Cost.** A program that sent such input gets 400.
- **Tests.** `HttpServerTest.refusesABodyThatTheHandlerWouldIgnore` and `refusesAParameterWithTwoValues`, `SingleNodeApiTest.refusesInputThatWouldBeIgnored`.
