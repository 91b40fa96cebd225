# manual-1: `allow_incomplete=false` is ignored under `default_max_staleness`

Status: fixed

- **Found by** a model that compared the manual's exceptions with the code. 034bf420 has the same line.
- **Kind.** Wrong answer. Trigger: a region failover, and that cluster setting.
- **How it shows.** A read with `allow_incomplete=false` and no `max_staleness` gets 200 without a former leader's writes. The answer is marked `incomplete`.
- **Cause.** `ReadOptions.resolvePromise` always allowed incomplete answers under the default bound.
- **Fix.** The setting changes only the parameter's default.
- **Rejected.** Refusing by default would fail every search of such a cluster for as long as a former leader is dark.
- **Cost.** Such a read gets 503 until the merge or `accept_loss`.
- **Script.** `system-tests/cases/search/manual_1_default_staleness_ignores_allow_incomplete.py`
