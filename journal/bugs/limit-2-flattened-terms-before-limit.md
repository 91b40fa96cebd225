# limit-2: one document of 2 MB with a `flattened` field ends two of three nodes

Status: fixed

- **Found by** a model tester of the limits. Kind: crash, from one write within the size limit.
- **How it showed.** A key of 1,000 characters with 1,000,000 values ended the primary with `OutOfMemoryError`, and the coordinator's retry ended the next one.
- **Cause.** `ValueConverter.convertMember` built all leaves and terms, each with a copy of the key, before the limit on indexed bytes counted the first. It did so because a malformed member must index nothing.
- **Fix.** One pass validates the member and retains nothing. A second passes each term to the visitor, which throws its 413 at the limit. Indexing on the other copies and `fields` use the same code.
- **Cost.** A `flattened` member is parsed twice. No other type is affected.
- **Test.** `system-tests/cases/memory/limit_2_flattened_terms_before_limit.py`, which also demands the 413.
