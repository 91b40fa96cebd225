# memory-10: `_field_caps` over many differently mapped indices runs out of memory

Status: open

Found by a model tester at commit 034bf420. Kind: crash. Trigger: plain use.

## Promises

- A request that fits no heap budget gets 429 with `Retry-After`, and does not end the process.
- At the limits, a 1 GiB node answers no 500 and keeps no reservation.

## How it shows

300 indices have 990 fields each, with different names. Expected: `GET /_field_caps?fields=*&include_unmapped=true` gets 200 or 429. Actual:
OutOfMemoryError. Without `include_unmapped`, over 1,600 indices, there was no answer in 400 s and the live heap reached 1,018 MB (one run).

## Cause

`FieldCapabilitiesEndpoint.handle` keeps a map per mapping, builds the response as a tree and serializes it with `RestResponse.ofJson`. It
reserves nothing. `describeField` visits every mapping for every field, without a check for cancellation or a deadline.

## Proposed fix, untested

Reserve the maps in a request budget, write with `RestResponse.generateJson`, and check for cancellation per field. Trap: streaming alone
leaves the maps unaccounted.

## Same mistake

memory-11; see the leads for other callers of `ofJson`.

## Test

`system-tests/cases/memory/memory_10_field_caps.py`
