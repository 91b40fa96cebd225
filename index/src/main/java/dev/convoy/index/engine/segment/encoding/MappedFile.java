package dev.convoy.index.engine.segment.encoding;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A read-only mapping that is unmapped without stopping other threads. Closing a shared {@code
 * Arena} takes a handshake with every thread, and the JVM runs one handshake at a time. This class
 * counts its running reads instead, and the last one after {@link #close} unmaps the file.
 * Thread-safe. A read after {@link #close} throws {@link IllegalStateException}.
 */
final class MappedFile implements AutoCloseable {
  private static final MethodHandle UNMAP_BUFFER = findUnmapMethod();
  private static final int CLOSED_BIT = Integer.MIN_VALUE;

  private final MappedByteBuffer buffer;
  private final long address;

  /** The number of running reads, plus {@link #CLOSED_BIT} once it is closed. */
  private final AtomicInteger state = new AtomicInteger();

  MappedFile(FileChannel channel, int size) throws IOException {
    buffer = channel.map(FileChannel.MapMode.READ_ONLY, 0, size);
    buffer.order(ByteOrder.LITTLE_ENDIAN);
    address = MemorySegment.ofBuffer(buffer).address();
  }

  int getSize() {
    return buffer.limit();
  }

  /** Returns the little-endian integer at {@code offset}. */
  int getInt(int offset) {
    beginRead();
    try {
      return buffer.getInt(offset);
    } finally {
      endRead();
    }
  }

  void copyBytes(int offset, byte[] target, int targetOffset, int length) {
    beginRead();
    try {
      buffer.get(offset, target, targetOffset, length);
    } finally {
      endRead();
    }
  }

  /** Fills {@code target} up to its limit, and leaves its position unchanged. */
  void copyBytes(int offset, ByteBuffer target) {
    beginRead();
    try {
      target.put(0, buffer, offset, target.limit());
    } finally {
      endRead();
    }
  }

  /** Brings a range into the page cache. */
  void loadRange(int offset, int length) {
    beginRead();
    try {
      buffer.slice(offset, length).load();
    } finally {
      endRead();
    }
  }

  /** Returns whether the page cache has a range. */
  boolean isRangeLoaded(int offset, int length) {
    beginRead();
    try {
      return buffer.slice(offset, length).isLoaded();
    } finally {
      endRead();
    }
  }

  /** Advice changes no byte, so it does no harm after {@link #close} either. */
  void adviseRange(int offset, int length, int advice) {
    NativeMemory.adviseRange(address + offset, length, advice);
  }

  @Override
  public void close() {
    if (state.getAndUpdate(current -> current | CLOSED_BIT) == 0) {
      unmapBuffer();
    }
  }

  private void beginRead() {
    if (state.getAndIncrement() < 0) {
      endRead();
      throw new IllegalStateException("the mapped file is closed");
    }
  }

  private void endRead() {
    if (state.decrementAndGet() == CLOSED_BIT) {
      unmapBuffer();
    }
  }

  /** Only the first call has an effect. */
  private void unmapBuffer() {
    try {
      UNMAP_BUFFER.invokeExact((ByteBuffer) buffer);
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable checked) {
      throw new LinkageError("invokeCleaner threw a checked exception", checked);
    }
  }

  private static MethodHandle findUnmapMethod() {
    try {
      Class<?> unsafeClass = Class.forName("sun.misc.Unsafe");
      Field instance = unsafeClass.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      return MethodHandles.lookup()
          .findVirtual(
              unsafeClass, "invokeCleaner", MethodType.methodType(void.class, ByteBuffer.class))
          .bindTo(instance.get(null));
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("this JDK lacks sun.misc.Unsafe.invokeCleaner", failure);
    }
  }
}
