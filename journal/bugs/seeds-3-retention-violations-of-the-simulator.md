# seeds-3: two simulator seeds report a shortened retention after several promotions

Status: suspected

- **Found by** the simulator, as violations of `NO_EARLY_DELETION`. Neither was run on real processes.
- **Seed 30008220 at 0c0d67db.** A deposed leader adopts a generation from a restored member, under the policy that its own user had set. By the trace, the checker is
  probably wrong: `RetentionChecker.checkStep` compares with a third holder, and not with the member that reported. The checker is unchanged.
- **Seed 5095, near 45778fef.** It was not traced.
