# verify-2: a clean restart beside a dead controller needs an operator if the third is slow

Status: fixed

- **Found by** a model reviewer, in runs of `ControllerRepairTest` with delayed messages. It was not run on separate processes.
- **Promise.** One controller can be restarted cleanly while another is down. Kind: availability.
- **How it showed.** The restarted controller abstained, so Raft had no leader.
- **Cause.** A stopping controller waited 500 ms for its witnesses, and wrote no stop record without them.
- **Fix.** If too few have answered by then, it waits for up to 3 s in all. A witness that is silent for longer still leaves no record.
- **Same mistake.** None found: the poll of a boot is repeated without a limit.
- **Cost.** A controller whose peers are silent stops up to 2.5 s later.
- **Test.** `ControllerRepairTest.cleanStopWaitsForItsOnlyWitness`.
