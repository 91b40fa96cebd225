# dependency-2: a credentials file that is moved back into place is never read

Status: fixed

- **Found by** a model tester of the libraries' behaviour. Kind: the store stays unusable after an operator's step.
- **How it showed.** After a wrong key, `mv credentials.bak credentials` did not resume the uploads. `touch` did.
- **Cause.** The SDK reloads a file only if its modification time is after the last load.
- **Fix.** The file is read for each request, which costs far less than the request.
- **Tests.** `system-tests/cases/objects/dependency_2_restored_credentials_file_is_not_read.py` and `S3CredentialsTest`.
