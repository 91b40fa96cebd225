package dev.convoy.index.engine.block;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The file calls of a 64-bit POSIX system that the JDK does not expose. A failed call returns the
 * negated {@code errno}.
 */
@SuppressWarnings("restricted")
final class SystemCalls {
  static final int ADVICE_RANDOM = 1;
  static final int ADVICE_WILL_NEED = 3;
  static final int ADVICE_DONT_NEED = 4;

  static final int EINTR = 4;
  static final int EAGAIN = 11;
  private static final int ENOSYS = 38;

  /** Bounds the native buffer of each reading thread. */
  static final int MAX_READ_BYTES = 256 << 10;

  private static final int O_RDONLY = 0;
  private static final int RWF_NOWAIT = 8;

  private static final MethodHandle OPEN =
      Objects.requireNonNull(findFunction("open", JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle CLOSE =
      Objects.requireNonNull(findFunction("close", JAVA_INT, JAVA_INT));
  private static final MethodHandle PREAD =
      Objects.requireNonNull(
          findFunction("pread", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG));

  // macOS lacks these two.
  private static final @Nullable MethodHandle PREADV2 =
      findFunction("preadv2", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT);
  private static final @Nullable MethodHandle FADVISE =
      findFunction("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

  private SystemCalls() {}

  /** Returns a read-only descriptor. */
  static int openFile(Path path) {
    Charset charset = Charset.forName(System.getProperty("sun.jnu.encoding"));
    try (Arena arena = Arena.ofConfined()) {
      byte[] name = (path.toAbsolutePath() + "\0").getBytes(charset);
      MemorySegment text = arena.allocate(name.length).copyFrom(MemorySegment.ofArray(name));
      return invokeFunction(buffers -> (int) OPEN.invokeExact(buffers.state, text, O_RDONLY));
    }
  }

  static void closeFile(int descriptor) {
    var _ = invokeFunction(buffers -> (int) CLOSE.invokeExact(buffers.state, descriptor));
  }

  /** Reads at most {@link #MAX_READ_BYTES}, and returns their count. */
  static int readBytes(int descriptor, long position, byte[] target, int offset, int length) {
    int count =
        invokeFunction(
            buffers ->
                (int)
                    (long)
                        PREAD.invokeExact(
                            buffers.state,
                            descriptor,
                            buffers.getData(length),
                            (long) length,
                            position));
    return copyData(count, target, offset);
  }

  /**
   * Like {@link #readBytes}, but stops at the first uncached page, or fails with {@link #EAGAIN}.
   */
  static int readCachedBytes(int descriptor, long position, byte[] target, int offset, int length) {
    int count =
        invokeFunction(
            buffers -> {
              if (PREADV2 == null) {
                return -ENOSYS;
              }
              buffers.vector.set(ADDRESS, 0, buffers.getData(length));
              buffers.vector.set(JAVA_LONG, Long.BYTES, length);
              return (int)
                  (long)
                      PREADV2.invokeExact(
                          buffers.state, descriptor, buffers.vector, 1, position, RWF_NOWAIT);
            });
    return copyData(count, target, offset);
  }

  /** Advice changes no result, so its failure is ignored. A {@code length} of 0 means all. */
  static void adviseRange(int descriptor, long position, long length, int advice) {
    var _ =
        invokeFunction(
            buffers ->
                FADVISE == null
                    ? 0
                    : (int)
                        FADVISE.invokeExact(buffers.state, descriptor, position, length, advice));
  }

  private static int copyData(int count, byte[] target, int offset) {
    if (count > 0) {
      MemorySegment.copy(BUFFERS.get().data, 0, MemorySegment.ofArray(target), offset, count);
    }
    return count;
  }

  private static int invokeFunction(Call call) {
    Buffers buffers = BUFFERS.get();
    try {
      int result = call.invoke(buffers);
      return result == -1 ? -buffers.state.get(JAVA_INT, ERRNO_OFFSET) : result;
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable checked) {
      throw new LinkageError("a native function threw a checked exception", checked);
    }
  }

  private static @Nullable MethodHandle findFunction(
      String name, MemoryLayout result, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(
            address ->
                linker.downcallHandle(
                    address,
                    FunctionDescriptor.of(result, arguments),
                    Linker.Option.captureCallState("errno")))
        .orElse(null);
  }

  @FunctionalInterface
  private interface Call {
    int invoke(Buffers buffers) throws Throwable;
  }

  private static final class Buffers {
    final MemorySegment state = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());

    /** A {@code struct iovec}. */
    final MemorySegment vector = Arena.ofAuto().allocate(JAVA_LONG, 2);

    MemorySegment data = Arena.ofAuto().allocate(MAX_READ_BYTES / 16);

    /** The slice checks that the kernel cannot write beyond {@link #data}. */
    MemorySegment getData(int length) {
      if (length > data.byteSize()) {
        data = Arena.ofAuto().allocate(MAX_READ_BYTES);
      }
      return data.asSlice(0, length);
    }
  }
}
