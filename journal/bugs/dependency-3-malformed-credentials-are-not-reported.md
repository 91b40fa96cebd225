# dependency-3: with an incomplete credentials file, nothing is uploaded and health is green

Status: fixed

- **Found by** a model tester of the libraries' behaviour. Kind: wrong answer of health and the metrics.
- **How it showed.** With a profile that lacked its secret key, no upload succeeded for 40 s, `_flush` answered 200, and no request counted as failed.
- **Cause.** The SDK threw a plain runtime exception. `S3ObjectStore` translated only two kinds, and its callers monitor and retry only an `IOException`.
- **Fix.** Every unchecked exception of the client becomes an `IOException`, and a missing key has its own message.
- **Tests.** `system-tests/cases/objects/dependency_3_malformed_credentials_are_not_reported.py` and `S3CredentialsTest`.
