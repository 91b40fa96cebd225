package dev.convoy.server.packing;

import dev.convoy.protocol.replication.message.SourceFrame;
import dev.convoy.server.packing.InboundChannel.UnpackedBlock;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * On a follower primary, replaces the records in a frame for a node of its own cluster by the
 * blocks in which they came from the leader. Records are recognized by their bytes.
 *
 * <p>That node needs every block since a first one, also those with other nodes' shards. So blocks
 * are relayed only while they save bytes in total.
 */
final class BlockRelay {
  /** A record's header, with its request id, and the start of its first operation. */
  private static final int KEY_BYTES = 24;

  /** Allows for the first blocks of a packer, which are not yet smaller than their records. */
  private static final long INITIAL_CREDIT_BYTES = 16 << 10;

  /** Allows for a block whose records are spread over several frames. */
  private static final long MAX_CREDIT_BYTES = 1 << 20;

  private final Map<ByteBuffer, Batch> batchesByKey = new HashMap<>();
  private final Map<InboundChannel, Map<String, Receiver>> receiversByChannel = new HashMap<>();

  private record Batch(Block.Id blockId, int index, byte[] bytes) {}

  /** What one session's receiver has of one channel. */
  private static final class Receiver {
    final long sessionId;
    long creditBytes = INITIAL_CREDIT_BYTES;

    // It got the blocks from firstNumber to below nextNumber.
    long firstNumber;
    long nextNumber;

    Receiver(long sessionId) {
      this.sessionId = sessionId;
    }
  }

  /** Call it after each block from another cluster. */
  void indexNewestBlock(InboundChannel channel) {
    UnpackedBlock newest = channel.retainedBlocks.getLast();
    Block.Id id = newest.block().id();
    removeBatches(id.channelId(), channel.retainedBlocks.getFirst().number());
    receiversByChannel.computeIfAbsent(channel, _ -> new HashMap<>());
    for (int index = 0; index < newest.batches().size(); index++) {
      byte[] bytes = newest.batches().get(index);
      if (bytes.length >= KEY_BYTES) {
        batchesByKey.put(
            ByteBuffer.wrap(Arrays.copyOf(bytes, KEY_BYTES)), new Batch(id, index, bytes));
      }
    }
  }

  void removeChannel(int channelId, InboundChannel channel) {
    if (receiversByChannel.remove(channel) != null) {
      removeBatches(channelId, Long.MAX_VALUE);
    }
  }

  /** Returns null if {@code frame} is to be sent as it is. */
  byte @Nullable [] packFrame(String address, SourceFrame frame) {
    if (batchesByKey.isEmpty() || frame.spans().isEmpty()) {
      return null;
    }
    List<PackedFrame.Reference> references = findReferences(frame);
    Map<Block.Id, Integer> referencedBytes = new HashMap<>();
    for (PackedFrame.Reference reference : references) {
      referencedBytes.merge(
          reference.blockId(), reference.end() - reference.offset(), Integer::sum);
    }
    List<Block> blocks = new ArrayList<>();
    Set<Block.Id> usableIds = new HashSet<>();
    receiversByChannel.forEach(
        (channel, receivers) -> {
          for (UnpackedBlock retained : channel.retainedBlocks) {
            Integer byteCount = referencedBytes.get(retained.block().id());
            if (byteCount != null
                && tryRelay(
                    channel,
                    retained.number(),
                    byteCount,
                    getReceiver(receivers, address, frame),
                    blocks)) {
              usableIds.add(retained.block().id());
            }
          }
        });
    references.removeIf(reference -> !usableIds.contains(reference.blockId()));
    return references.isEmpty() ? null : PackedFrame.encode(frame.bytes(), blocks, references);
  }

  private static Receiver getReceiver(
      Map<String, Receiver> receivers, String address, SourceFrame frame) {
    return receivers.compute(
        address,
        (_, known) ->
            known != null && known.sessionId == frame.sessionId()
                ? known
                : new Receiver(frame.sessionId()));
  }

  /**
   * Adds to {@code blocks} what {@code receiver} needs to read block {@code number}, if that pays.
   */
  private static boolean tryRelay(
      InboundChannel channel, long number, int savedBytes, Receiver receiver, List<Block> blocks) {
    List<Block> missing = new ArrayList<>();
    for (UnpackedBlock retained : channel.retainedBlocks) {
      if (retained.number() >= receiver.nextNumber && retained.number() <= number) {
        if (retained.block().isFirst()) {
          missing.clear();
        }
        missing.add(retained.block());
      }
    }
    boolean hasGap = !missing.isEmpty() && missing.getFirst().id().number() > receiver.nextNumber;
    long creditBytes =
        receiver.creditBytes
            + savedBytes
            - missing.stream().mapToLong(block -> block.bytes().length).sum();
    if (number < receiver.firstNumber
        || (hasGap && !missing.getFirst().isFirst())
        || creditBytes < 0) {
      return false;
    }
    if (hasGap) {
      receiver.firstNumber = missing.getFirst().id().number();
    }
    receiver.nextNumber = Math.max(receiver.nextNumber, number + 1);
    receiver.creditBytes = Math.min(MAX_CREDIT_BYTES, creditBytes);
    blocks.addAll(missing);
    return true;
  }

  private List<PackedFrame.Reference> findReferences(SourceFrame frame) {
    List<PackedFrame.Reference> references = new ArrayList<>();
    for (SourceFrame.Span span : frame.spans()) {
      for (int offset = span.offset(); offset + KEY_BYTES <= span.end(); ) {
        Batch batch = batchesByKey.get(ByteBuffer.wrap(frame.bytes(), offset, KEY_BYTES));
        int end = batch == null ? offset : Math.min(span.end(), offset + batch.bytes.length);
        if (batch == null
            || !Arrays.equals(frame.bytes(), offset, end, batch.bytes, 0, batch.bytes.length)) {
          break;
        }
        references.add(new PackedFrame.Reference(offset, end, batch.blockId, batch.index));
        offset = end;
      }
    }
    return references;
  }

  private void removeBatches(int channelId, long belowNumber) {
    batchesByKey
        .values()
        .removeIf(
            batch ->
                batch.blockId.channelId() == channelId && batch.blockId.number() < belowNumber);
  }
}
