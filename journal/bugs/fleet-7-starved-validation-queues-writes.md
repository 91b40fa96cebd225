# fleet-7: a primary with full cores queues writes for seconds

Status: fixed

**Found by** a model's run of 300,000 events/s on 39 home nodes of two cores.

**How it showed.** After a handover, and while a write primary sealed, its stage `queue` took 1 to 3 s for up to 15 s, and some writes got 429. Validation and commits were fast.

**Cause.** The two threads that validate were runnable all the time, and got 0.22 cores. They had the weight of the packer, of HTTP, and of a starved flush or compiler, and a ninth of the weight of the machine's network tunnel.
They also applied records and read history.

**Fix.** Validation has its own pool, with the priority of the transport, and a node that may do so lowers all its nice values by 5. The [journal](../inline-turns.md#validation-outranks-other-work) has each change's gain, the costs and what failed.
A primary still queues writes if validation itself needs more than its cores.

**Test.** `ThreadPrioritiesTest.validationOutranksApplyingAndPacking`. The stall needs cores of its own and competitors for them, so it has no script.
