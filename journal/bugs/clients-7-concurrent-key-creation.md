# clients-7: concurrent creations of one API key name are all acknowledged, and only the last key works

Status: fixed

- **Found by** a model tester of clients and security.
- **How it showed.** Four clients created one name in each of 10 rounds. All 40 requests were acknowledged, and 30 of the keys got 401.
- **Cause.** Only the receiving node checked that the name was free.
- **Fix.** The creation is a batch whose first command makes the controller check the name. A resubmission after a controller failover is
  answered from the command's receipt, and mirroring and merges do not use commands.
- **Same mistake.** Templates with `create=true` already used that check. Indices and streams are checked by the controller.
- **Cost.** None.
- **Tests.** `CatalogLeaseTest.oneOfConcurrentCreationsOfAKeySucceeds`.
