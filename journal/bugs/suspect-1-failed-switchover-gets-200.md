# suspect-1: a promotion gets 200 although the cluster takes no writes and another one leads

Status: fixed

- **Found by** a model tester of the suspected bugs. Kind: wrong status. A script that checks it moves its writers to the wrong region.
- **How it showed.** Home is cut off until east takes writes, and then gets `POST /_failover/promote`. It answered 200 with `"leader": "home", "writable": false`. So did the switchovers of [overload-4](overload-4-starved-regions-depose-each-other.md).
- **Cause.** `FailoverEndpoints.waitUntilWritable` returned the status with 200 at its deadline. A cluster that takes itself for the leader finishes a promotion at once.
- **Fix.** The call answers 200 only with `"writable": true`. At the deadline it answers 503 `promotion_failed_exception`, with the leader and the obstacle. The deadline is 20 s instead of 10, which covers the wait after a boot.
- **Cost.** A promotion whose first lease is merely slow gets 503 too. Repeating it on a cluster that leads changes nothing.
- **Script.** `system-tests/cases/operator/suspect_1_failed_switchover_gets_200.py`
