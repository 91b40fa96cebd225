# query-4: `search_after` ends early or starts again when a `date_nanos` generation appears between two pages

Status: fixed

- **Found by** a model tester of the query engine. Kind: wrong answer, in plain use.
- **How it showed.** After a rollover to `date_nanos`, the second page was empty in descending order, and repeated the first in ascending order.
- **Cause.** All sort values change to nanoseconds once one mapping has them, and an integer does not say its unit. A numeric `missing` changed its unit too.
- **Fix.** In a target with both types, an integer that is a date from 1973 to 2100 in milliseconds gets a 400, which says to send a date string.
- **Rejected.** Converting it. In a target with both types it can be a true value from the first 70 minutes of 1970, and a guess would skip documents silently. Another JSON form for nanoseconds would break clients.
- **The reverse.** The template returns to `date`, and the last `date_nanos` generation is deleted between two pages. An integer that is a date from 1973 to 2100 in nanoseconds now gets a 400, unless a second search finds a value of that size in the field (`NanosCursorCheck`).
  Refusing all such integers was built and undone. A `date` field accepts them, as in OpenSearch, and holds them whenever a shipper sends nanoseconds as `epoch_millis`.
- **What remains.** In a field that holds such a value, a stale cursor equals a valid one, so no rule can tell them apart. A point in time avoids both directions.
- **Cost.** Paging through such values of 1970 in a target with both types needs date strings. A page after such a large value takes three searches, and needs a date string once all of them are deleted.
- **Tests.** `system-tests/cases/search/query_4_*.py`.
