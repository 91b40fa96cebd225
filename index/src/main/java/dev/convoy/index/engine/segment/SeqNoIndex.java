package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.block.BlockArray;
import dev.convoy.index.engine.block.BlockArrayWriter;
import dev.convoy.index.engine.block.BlockFile;
import dev.convoy.index.engine.block.Decoded;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.RadixSort;
import dev.convoy.model.ByteReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Maps the sequence numbers of a sealed segment to row blocks. Every reader goes on to read the
 * row, and the block has its rows' sequence numbers, so a document number would waste 7 bits.
 *
 * @param distances of each sequence number from {@code minSeqNo}, ascending
 * @param rowBlocks the row block of each element of {@code distances}
 */
record SeqNoIndex(
    int count, long minSeqNo, long maxSeqNo, LongArray distances, LongArray rowBlocks) {
  /** {@code seqNos} is sorted by document. {@code firstRows} has each block's first document. */
  static void write(ValueBuffer seqNos, long[] firstRows, BlockArrayWriter arrays)
      throws IOException {
    int count = seqNos.count;
    int[] documents = IntStream.range(0, count).toArray();
    RadixSort.sortByKey(Arrays.copyOf(seqNos.values, count), documents, 0);
    long minSeqNo = count == 0 ? 0 : seqNos.values[documents[0]];
    arrays.header().writeVarLong(count);
    arrays.header().writeVarLong(minSeqNo);
    arrays.header().writeVarLong(count == 0 ? 0 : seqNos.values[documents[count - 1]]);
    long[] values = seqNos.scratchValues;
    for (int rank = 0; rank < count; rank++) {
      values[rank] = seqNos.values[documents[rank]] - minSeqNo;
    }
    arrays.writeValues(values, count);
    int[] ranks = RadixSort.invertPermutation(documents);
    int block = 0;
    for (int document = 0; document < count; document++) {
      block += document == firstRows[block + 1] ? 1 : 0;
      values[ranks[document]] = block;
    }
    arrays.writeValues(values, count);
  }

  static Decoded<SeqNoIndex> read(BlockFile file, ByteReader header) {
    var index =
        new SeqNoIndex(
            header.readVarInt(),
            header.readVarLong(),
            header.readVarLong(),
            BlockArray.read(file, header),
            BlockArray.read(file, header));
    return new Decoded<>(index, 512L + header.array().length);
  }

  /** Returns the number of sequence numbers below {@code seqNo}. */
  int findRank(long seqNo) {
    // Sequence numbers are distinct, so these bounds coincide in a segment without gaps.
    int low = Math.clamp(count - 1 - (maxSeqNo - Math.min(seqNo, maxSeqNo + 1)), 0, count);
    int high = Math.clamp(seqNo - minSeqNo, 0, count);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getSeqNo(middle) < seqNo) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  long getSeqNo(int rank) {
    return minSeqNo + distances.get(rank);
  }
}
