# freeze-2: a replayed event exists after its delete, in one seed

Status: suspected

- **Found by** `bin/simulate --freeze --seed 151000118`, on a commit near 4e198dc9. It failed `DOCUMENTS_ARE_SEQUENTIAL`: the id `replayed-8` exists, and none was expected. Kind: wrong answer.
- **Not examined.** The seed passes on later commits, which proves nothing, since their runs differ. [late-1](late-1-removal-precedes-proof.md) had the same symptom and is fixed. Seed 154000183 had it too, at feature level 1, which no longer runs.
- **Test.** None.
