# retention-3: a generation from a concurrent leader may keep a shorter policy than the merged template gives

Status: suspected

- **Found by** `bin/simulate --seed 158300655` on 8cfc7491. Kind: early deletion, if the checker is right. No document had been deleted when it failed.
- **Trace.** East and home led side by side. At 24.7 s east replaced the template `policy-stream-0`. At 46.8 s home, which still had the earlier version, created a generation. Home was later restored and then rebuilt.
  At 122.9 s east adopted that generation from west. The checker found that its policy was shorter than the one that a rollover would give. In the same merge, `RetentionGuard` stored east's templates under local names.
- **Not traced:** whether the adoption must hold that generation, or the checker wrongly counts a template that the guard has just stored as a replacement.
- **Test.** None.
