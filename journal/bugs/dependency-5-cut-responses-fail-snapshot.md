# dependency-5: three connection resets fail a snapshot of any size

Status: fixed

- **Found by** a model tester of libraries and services. Kind: no backup. It takes three ordinary faults, any time apart.
- **Cause.** The SDK's retries end with a response's headers, so each cut body ended an attempt. Three attempts ended the snapshot, whatever they had copied.
- **Fix.** `S3ObjectStore` reads a broken body up to three times. An attempt that gets further than those before it resets the count, which also covers bursts of `SlowDown`.
- **Tests.** `S3ObjectStoreTest.bodyThatEndsEarlyIsReadAgain`, `RepositoryAttemptTest.failuresCountOnlySinceTheLastProgress`
- **Script.** `system-tests/cases/objects/dependency_5_three_cut_responses_fail_snapshot.py`
