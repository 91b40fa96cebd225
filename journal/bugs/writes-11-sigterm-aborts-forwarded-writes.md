# writes-11: SIGTERM of a follower's node closes forwarded writes without a response, if the leader takes more than 5 s

Status: open

Found by a model tester at commit 034bf420. Kind: broken promise (minor: a client must retry after no response as after 503). Trigger:
several faults.

## Promises

- A follower forwards a write at most once and returns the leader's answer, or 403 under `follower_writes: reject`.
- Killing a node loses no acknowledged write; SIGTERM gives requests 5 s and hands primaries over.

## How it shows

Home is paused and east-0 gets SIGTERM. After 5 s, 8 of 8 connections closed without the 503 of documents.md; home then stored the 8 writes.
With a leader that answered within 5 s (a 1 s round trip, a 3 s pause, 2,000 items, `refresh=true`), every write got its 201.

## Cause

`HttpServer.drain` only waits, and `HttpServer.close` drops the connections. Nothing ends `LeaderForwarder.runningForwards`.

## Proposed fix, untested

Shortly before the drain timeout, answer each request whose handler still runs with a 503 that says that it may have been stored.

## Same mistake

By reading, `WriteCoordinator.close` for local writes that wait for a primary.

## Test

`system-tests/cases/writes/writes_11_sigterm_aborts_forwarded_writes.py`
