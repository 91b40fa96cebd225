# lead-17: some reads with `allow_incomplete` get 503 without a majority of controllers

Status: open

- **Found by** a model tester who followed up the leads of others.
- **Kind.** A broken promise of controller.md, with two controllers down. The refusals are safe.
- **How it shows.** `allow_incomplete` without a value, the same on an `_msearch` header, and a scroll's second page get 503. It repeated in 2 of 2 runs. The cause was not traced.
- **Test.** `system-tests/cases/controllers/lead_17_incomplete_reads_refused_without_controllers.py`.
