# promise-3: a forwarded bulk resolves its alias once per part

Status: fixed

- **Found by** a model that checked a record of requests against the promises, on real processes. Kind: wrong answer.
- **How it showed.** During a swap, a bulk of 30,002 items through a follower went to two indices, and its last item, a delete, missed the document of its first.
- **Cause.** Each part of 10,000 items named the alias.
- **Fix.** The leader's answer names the member, and the later parts go to that one.
- **Cost.** If that member is deleted meanwhile, they get 503.
- **Tests.** `ForwardedWriteTest`, and `system-tests/cases/writes/promise_3_forwarded_bulk_resolves_alias_twice.py`
