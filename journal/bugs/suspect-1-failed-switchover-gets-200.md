# suspect-1: a promotion gets 200 although the cluster takes no writes and another one leads

Status: open

- **Found by** a model tester of the suspected bugs.
- **Kind:** broken promise. A script that checks the status moves its writers to the wrong region. The body does have `"writable": false`. **It takes** one ordinary fault and an operator's step, or overload.
- **Promise:** docs/failover.md, "the call returns with `"writable": true`", and without a majority "a promotion fails after 40 s".
- **Steps**: cut home off until east takes writes. Send home `POST /_failover/promote`.
- **Expected:** 503. **Got:** 200 with `"leader": "home", "writable": false`, while east leads. All five switchovers of overload-4 got 200 with `"writable": false` too, one of them with `"leader": "home"` and "this cluster is a follower".
- **Repeated** 3 of 3. The control, which heals the partition first, passed 1 of 1.
- **Cause** (read): `FailoverEndpoints.waitUntilWritable` returns the status with 200 when its 10 s have passed. `ManualPromotion.advance` finishes at once on a cluster that takes itself for the leader.
- **Suggested fix** (not tested): at that deadline, answer 503 `promotion_failed_exception` with the `WriteObstacle`. I saw no other place with this mistake.
- **Test.** `system-tests/cases/operator/suspect_1_failed_switchover_gets_200.py`.
