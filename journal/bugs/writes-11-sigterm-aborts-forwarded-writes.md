# writes-11: SIGTERM of a follower's node closes forwarded writes without a response, if the leader takes more than 5 s

Status: fixed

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

## Fix

At the drain timeout, `HttpServer` answers each request that has no response yet with a 503 that says that it may have taken effect.

## Same mistake

The rule covers every endpoint, including local writes that wait for a primary, and requests whose body is still arriving.

## Cost

A stop takes up to 2 s longer if a client does not read its response.

## Test

`HttpServerTest.answers503ToARequestThatOutlastsTheDrainTimeout` is deterministic. `system-tests/cases/writes/writes_11_sigterm_aborts_forwarded_writes.py` shows it with real processes.
