# lead-15: a gzip body of many empty members gets 500

Status: fixed

- **Found by** a model tester of input formats. Kind: wrong status. Takes: unusual input.
- **How it showed.** A search whose body had 50,000 empty gzip members before its query got 500 with `StackOverflowError`, 2 of 2 times. The control with 5 members passed.
- **Cause.** The JDK's `GZIPInputStream.read` calls itself after each member that yields no bytes.
- **Fix.** `CompressedInput.Gzip.read` returns 0 from the nested call, and loops.
- **Cost.** None.
- **Tests.** `BodyBufferTest` and `system-tests/cases/memory/lead_15_empty_gzip_members_overflow_stack.py`.
