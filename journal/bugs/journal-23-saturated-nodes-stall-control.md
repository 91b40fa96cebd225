# journal-23: saturated nodes stall the control plane

Status: suspected

Found by a model tester at commit 034bf420, by reading, and not reproduced. Kind: hang. Trigger: plain use.

## Promises

- Any one condition rolls a stream over; policies are checked every second and never roll an empty index.

## How it shows

With controllers on saturated nodes of one core, 400 rollovers took 25-31 s and many got 503. No data was lost.

## Cause

The controller's threads share the CPU with writes, whose admission ignores their delay.

## Proposed fix, untested

Possible, by refusing writes with 429 while the controller lags. The manual advises dedicated controllers.

## Same mistake

None found.
