# memory-11: rendering an aggregation runs out of memory

Status: fixed

Found by a model tester at commit 034bf420. Kind: crash. Trigger: plain use.

## Promises

- A request that fits no heap budget gets 429 with `Retry-After`, and does not end the process.
- At the limits, a 1 GiB node answers no 500 and keeps no reservation.

## How it shows

Over two documents, a `date_histogram` has 60,001 buckets and a `format` with a literal of 20,000 characters. Expected: 400 or 429 for this
request of 20 KB. Actual: OutOfMemoryError.

## Cause

`JsonOutput` grows its `ByteWriter` without a reservation. `RenderContext.startResult` reserves for the aggregation's name only, and
`startBucket` for nothing, so formatted keys are free.

## Fix

While aggregations are rendered, `JsonOutput` reserves in the search's budget before its buffer grows.

## Same mistake

Range keys and formatted metrics go through the same buffer.

## Cost

A response counts up to four times its length, since outgrown arrays are not released.

## Test

`system-tests/cases/memory/memory_11_aggregation_rendering.py`
