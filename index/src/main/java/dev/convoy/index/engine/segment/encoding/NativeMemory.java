package dev.convoy.index.engine.segment.encoding;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The memory calls of a 64-bit POSIX system that the JDK does not expose. */
@SuppressWarnings("restricted")
final class NativeMemory {
  static final int ADVICE_RANDOM = 1;
  static final int ADVICE_WILL_NEED = 3;

  // Only Linux has these two.
  static final int ADVICE_HUGE_PAGES = 14;
  static final int ADVICE_COLD = 20;

  private static final MethodHandle ALIGNED_ALLOC =
      findFunction("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      findFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private NativeMemory() {}

  /** Returns the address, or 0. */
  static long allocateAligned(long alignment, long byteCount) {
    return invokeFunction(() -> (long) ALIGNED_ALLOC.invokeExact(alignment, byteCount));
  }

  /** None of these kinds of advice changes any byte, so a failure is ignored. */
  static void adviseRange(long pageAddress, long byteCount, int advice) {
    var _ = invokeFunction(() -> (int) MADVISE.invokeExact(pageAddress, byteCount, advice));
  }

  private static long invokeFunction(Call call) {
    try {
      return call.invoke();
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable checked) {
      throw new LinkageError("a native function threw a checked exception", checked);
    }
  }

  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  @FunctionalInterface
  private interface Call {
    long invoke() throws Throwable;
  }
}
