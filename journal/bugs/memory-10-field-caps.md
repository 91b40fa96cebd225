# memory-10: `_field_caps` over many differently mapped indices runs out of memory

Status: fixed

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

## Fix

The endpoint reserves each mapping's capabilities in `parsed_bodies`, visits only the mappings that have a field, and streams the response into a
reserved buffer. It checks for cancellation per field.

## Same mistake

memory-11. The other callers of `ofJson` were not all measured; their responses grow with the number of indices or resources, and not with a product of two counts.

## Cost

A request for about 500,000 fields of distinct mappings per GiB of heap gets 429.

## Test

`system-tests/cases/memory/memory_10_field_caps.py`
