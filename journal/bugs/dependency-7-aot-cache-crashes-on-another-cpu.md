# dependency-7: the ahead-of-time cache kills the node with SIGILL on a processor with fewer instruction sets

Status: fixed

- **Found by** a model tester of the libraries' behaviour.
- **Kind:** crash at every start. **Takes:** an operator's step: a machine image or container that is built on another host, or a changed virtual CPU model. Training on each host, as the manual shows, avoids the first.
- **Promise:** the cache is optional, and needs renewal only "after an upgrade of Convoy or the JDK" (docs/deployment.md).
- **Steps:** run `bin/train-jvm` on a host with AVX-512. Start `bin/convoy node` under `qemu-x86_64 -cpu Westmere`, which has no AVX.
- **Expected:** the node starts. **Got:** `SIGILL` in `~AdapterBlob` before the first log line (JDK 25.0.3).
  **Emulated Haswell and EPYC-Rome did not crash** in 2,000 writes and 20 searches each, although others report it for AVX-512 to AVX2.
- **Repeated:** 3 of 3; the control (`-XX:-AOTAdapterCaching`) passed. `dependency_7_aot_cache_crashes_on_another_cpu.py` needs `CONVOY_QEMU` and a trained cache.
- **Cause (confirmed by the control):** the cache holds machine code (949 entries), and JDK 25 does not check the processor: https://github.com/adoptium/adoptium-support/issues/1507. `find_aot_cache` names the cache by jars, JDK and options only.
- **Fix.** `bin/jvm.options` has `-XX:-AOTAdapterCaching`. The script then passed on an emulated Westmere. With it, a cache from an Intel machine with AVX-512 started 245 nodes of the [sixth run](../where-the-time-goes.md#sixth-run) on EPYC machines, some without AVX-512.
- **Test.** `system-tests/cases/operator/dependency_7_aot_cache_crashes_on_another_cpu.py`, and `dependency_7_aot_cache_has_machine_code.py`, which needs no emulator.
