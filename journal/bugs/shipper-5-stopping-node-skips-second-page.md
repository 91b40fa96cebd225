# shipper-5: after the 503 of a node that stops, the retry of a scroll skips the second page

Status: fixed

- **Found by** a model tester of clients and connectors, on real processes. Kind: wrong answer. Trigger: SIGTERM, while the node that holds the scroll's position answers slowly.
- **Promise.** After an error, the same id returns the same page. The first id is unsafe to repeat only after a 404 or no response (search.md, "Paging").
- **How it shows.** A node gets the request for the second page, and then SIGTERM. Its message that advances the position is unanswered 5 s later, so it answers 503
  "a node stopped during the request". The retry on another node gets the third page with 200. If that is empty, the export ends with 10 of 20 documents. Without SIGTERM it has all.
- **Cause, by reading.** `ScrollService.storePosition` turns a failure of `ADVANCE` for the first id into a 404, but `HttpExchange.abortHandler` completes the response from outside that chain.
  Unlike in [search-13](search-13-lost-second-page-of-a-scroll.md), the client gets a response, and its status calls for a retry.
- **Fix.** Before it advances the first id, the handler replaces the error of a stop by the 404 that ends the scroll (`RequestContext.replaceAbortError`). If the stop has already answered, it does not advance.
- **Same mistake.** None was found. A later id can be repeated, and a write's 503 means "possibly stored".
- **Script.** `system-tests/cases/search/shipper_5_stopping_node_skips_second_page.py`
