# frozen-2: a successor takes writes with half of an alias swap that a majority had acknowledged

Status: fixed

- **Found by** a model tester of following and failover, on real processes. Kind: wrong answer.
- **How it showed.** East lagged, and was elected after home's death. West held two acknowledged swaps to new indices. East's first writes got 400, or created an index that hid the alias.
- **Cause.** The write lease follows the first step of a report, which adopts no index. The rest is [connector-8](connector-8-merge-splits-alias-swap.md).
- **Fix.** As there. Deferring the changes alone would send writes to the former member after an acknowledged swap, which is why they wait.
- **Tests.** `TargetResolutionTest.writeToAPendingAliasWaitsForTheTail`, and `system-tests/cases/catalog/frozen_2_successor_writes_before_acknowledged_alias.py`
