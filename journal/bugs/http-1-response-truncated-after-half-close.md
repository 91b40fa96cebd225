# http-1: a large response to a client that has shut down its output is truncated

Status: fixed

`HttpServerTest.closesAStalledReaderOnceItsMemoryIsNeeded` found it by failing on a loaded machine, in 6 of 150 runs. The first guess was that
the stalled connection was not evicted. A log of the test's polls showed that it was, and that their own responses of 30 MB ended after about 4 MB.

## Cause

After the end of a connection's input, Netty's epoll transport is interested in no event and removes the socket from epoll. Version 4.2.21 still counts
it as added. The first write that finds the socket's buffer full then tries to modify the registration, gets `ENOENT`, and fails. A client that
reads faster than the node writes never sees this. An earlier fix had met the same error on a read, and avoided only that read.

## Fix

The HTTP server uses Netty's NIO transport. No other channel allows half-closure, so the others keep epoll.

Registering the channel again was rejected, because the end of the input is then reported and removed again. No later Netty release existed.

## Cost

Not measured. A client that pipelines requests and leaves is now noticed only after the current response.

## Test

`HttpServerTest.sendsAWholeResponseToAHalfClosedClientThatFillsTheSocketBuffers` got 4,166,656 of 30,000,148 bytes without the fix.
