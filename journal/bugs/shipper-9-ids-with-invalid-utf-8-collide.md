# shipper-9: ids with invalid UTF-8 in a URL name one document

Status: fixed

- **Found by** a model tester of clients and connectors, on real processes. Kind: lost data. Trigger: a client that percent-encodes ids in Latin-1.
- **How it shows.** `PUT /orders/_doc/caf%E9` and `PUT /orders/_doc/caf%E8` are both acknowledged, and the second replaces the first.
- **Cause.** Netty's decoder replaces each invalid sequence by U+FFFD.
- **Fix.** `Router` answers 400 if the escapes of a path or a query are not UTF-8. A document that was stored under such an id stays reachable with `%EF%BF%BD`.
- **Rejected.** Refusing U+FFFD after decoding would hide those documents. Guessing Latin-1 would merge `%E9` with `%C3%A9`.
- **Tests.** `HttpServerTest`, and `system-tests/cases/writes/shipper_9_ids_with_invalid_utf_8_collide.py`.
