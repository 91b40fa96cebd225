# lead-17: some reads with `allow_incomplete` get 503 without a majority of controllers

Status: fixed

- **Found by** a model tester who followed up the leads of others.
- **Kind.** A broken promise of controller.md, with two controllers down. The refusals are safe.
- **How it shows.** `allow_incomplete` without a value, the same on an `_msearch` header, and a scroll's second page get 503. It repeated in 2 of 2 runs.
- **Cause.** `CatalogGate` decides before the body arrives, and looked only for the literal `allow_incomplete=true` in the URL.
- **Fix.** `CatalogBarrier.acceptsLastState` is the one rule. `_msearch` applies it to every search, and a scroll stores its result for the later pages. That also ends the reverse case, in which a header withdrew what the URL had allowed and still passed the gate.
- **Test.** `system-tests/cases/controllers/lead_17_incomplete_reads_refused_without_controllers.py`.
