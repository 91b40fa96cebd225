# retention-3: the retention checker takes a merge's override for the template that replaced another

Status: dismissed

The simulator reported `NO_EARLY_DELETION` for seed 158300655 at 8cfc7491, and again at 10fdf433. A model fixer traced it at the latter, and found no fault of the product.

| Time | Cluster | Step |
|---|---|---|
| 24.7 s | east | Replaces the template `policy-stream-0`. Both versions name the policy `policy-stream-1` |
| 46.8 s | home | Still leads, and creates the generation from the earlier version |
| 48.2 s | home | A user takes the stream out of that template's pattern. A template without a policy now applies, so later generations never expire |
| 122.9 s | east | Adopts the generation, which then has 52,618 ms instead of home's 28,553 ms. East's templates win, and an override keeps the stream's later generations without a policy |

**The promise.** docs/lifecycle.md holds an index that "was created from a template while the other cluster had one that names another policy". East's named the same one.
Home's own change came after the generation, and "applies from the next rollover". Neither cluster would have kept the generation longer.

**Cause.** The override copies the body of east's template, with its serial, but has the policy of home's. `RetentionChecker.checkGenerations` concluded from the serial that the generation
had missed this template, and demanded the override's unlimited retention.

**Fix.** If a user who had the generation chose the override's policy for its successors, the checker compares with the retention that the templates give without overrides. Every other case is checked as before.
The seed passes at 10fdf433 with only this correction.

**Test.** `RetentionCheckerTest` fails without the correction. `RetentionMutationTest` has the mutants that the rule must still detect.
A second model, which did not write the correction, read it against docs/lifecycle.md and confirmed it.
