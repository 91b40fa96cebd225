# connector-14: a scroll right after a load had 25,955 of 26,000 documents

Status: dismissed

- **Found by** a model tester of clients and connectors.
- **What was seen.** Once, after 15 node faults, and without `max_staleness`, `min_checkpoint` or `refresh`.
- **Why it breaks no promise.** Such a read may go to a copy that lags, and reports that in `_freshness`. The run kept no record of that value, so lag is the likely cause and not a proven one.
- **Evidence.** A second model tester ran 147 scrolls through 22 faults, and each was complete and without duplicates.
