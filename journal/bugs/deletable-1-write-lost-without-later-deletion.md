# deletable-1: an acknowledged write is missing, and no later deletion explains it

Status: suspected

- **Found by** `bin/simulate --seed 167008756` on 765efbba. Kind: a lost write, if the checker is right. It fails `ACKNOWLEDGED_WRITES_SURVIVE` for `deletable-5` at 20.9 s, before any promotion.
- **Not traced.** The write, at 11.9 s, belongs to a plain index that the simulation deletes and creates again. Another seed had the same message, and was an error of the checker.
- **Other seeds.** 5,000 further seeds passed on that commit. The batch of this one, 10,000 seeds, and one of 8,000 with `--local` were stopped before their end, without another failure.
  On 10fdf433, 35,000 default seeds had two failures, both errors of a checker, and 12,000 with `--local` had none.
- **Test.** None.
