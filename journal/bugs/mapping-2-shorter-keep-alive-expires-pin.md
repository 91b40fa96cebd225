# mapping-2: a shorter `keep_alive` in a search shortens a point in time

Status: fixed

- **Found by** a model tester of searches, mappings and clients.
- **Promise.** Searches answer as OpenSearch 3.5 does.
- **How it shows.** A point in time of 5 minutes gets 404 a few seconds after a search with a `keep_alive` of 1 s. OpenSearch 3.5 answers 200.
  Release 034bf420 has it too.
- **Cause.** `ExpiringContexts.renew` replaced the duration.
- **Fix.** It keeps the longer duration, for scrolls too.
- **Cost.** Only closing a context releases it before its longest `keep_alive`.
- **Script.** `system-tests/cases/search/mapping_2_shorter_keep_alive_expires_pin.py`
