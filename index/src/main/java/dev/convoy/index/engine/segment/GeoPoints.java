package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.RadixSort;
import dev.convoy.index.engine.column.ValueIndex;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.engine.segment.encoding.PackedArray;
import dev.convoy.index.engine.segment.encoding.SegmentInput;
import dev.convoy.index.engine.segment.encoding.SegmentOutput;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * A spatial index over a geo point column: the indexes of its values in Z-order, cut into leaves,
 * under a tree of bounding boxes. The coordinates themselves stay in the column.
 *
 * <p>The tree halves each range of leaves. Nodes are stored in pre-order, as four integers each.
 */
final class GeoPoints extends PointValues implements ValueIndex {
  private static final int BOX_BYTES = 4 * Integer.BYTES;
  private static final int KEY_BITS_PER_DIMENSION = 16;
  private static final long EVEN_BITS = 0x5555555555555555L;

  private final DocumentIndex documents;
  private final LongArray values;
  private final LongArray order;
  private final SegmentInput input;
  private final int boxesOffset;

  /** {@code documents} must not use a bitmap, which cannot map a value to its document. */
  GeoPoints(DocumentIndex documents, LongArray values, SegmentInput input, ByteReader metadata) {
    this.documents = documents;
    this.values = values;
    this.order = PackedArray.read(input, metadata);
    this.input = input;
    this.boxesOffset = metadata.readVarInt();
  }

  static void write(ValueBuffer points, SegmentOutput output, ByteWriter metadata)
      throws IOException {
    int[] order = sortInZOrder(points);
    new LongArray.OfInts(order).copyTo(points.scratchValues, 0, order.length);
    PackedArray.write(points.scratchValues, order.length, output, metadata);
    int leafCount = Math.ceilDiv(order.length, LEAF_SIZE);
    var boxes = new Box[2 * leafCount - 1];
    computeBoxes(new Node(null, 0, 0, leafCount), points.values, order, boxes);
    metadata.writeVarLong(output.getPosition());
    for (Box box : boxes) {
      output.writeInt(box.minLongitude);
      output.writeInt(box.minLatitude);
      output.writeInt(box.maxLongitude);
      output.writeInt(box.maxLatitude);
    }
  }

  @Override
  public LongArray getOrder() {
    return order;
  }

  @Override
  public Leaves findLeaves(ValuePredicate predicate, int maxLeafCount) {
    var leaves = new Leaves();
    findLeaves(createRoot(), predicate, maxLeafCount, leaves);
    return leaves;
  }

  @Override
  public Cursor getPointTree() {
    return new Cursor(createRoot());
  }

  @Override
  public byte[] getMinPackedValue() {
    return getPointTree().getMinPackedValue();
  }

  @Override
  public byte[] getMaxPackedValue() {
    return getPointTree().getMaxPackedValue();
  }

  @Override
  public int getNumDimensions() {
    return 2;
  }

  @Override
  public int getNumIndexDimensions() {
    return 2;
  }

  @Override
  public int getBytesPerDimension() {
    return Integer.BYTES;
  }

  @Override
  public long size() {
    return documents.valueCount();
  }

  @Override
  public int getDocCount() {
    return documents.documentCount();
  }

  private Node createRoot() {
    return new Node(null, 0, 0, Math.ceilDiv(documents.valueCount(), LEAF_SIZE));
  }

  private void findLeaves(Node node, ValuePredicate predicate, int maxLeafCount, Leaves leaves) {
    long minimum = readMinimum(node);
    long maximum = readMaximum(node);
    if (leaves.getCount() > maxLeafCount || !predicate.mayMatchBetween(minimum, maximum)) {
      return;
    }
    boolean isWhole = predicate.matchesAllBetween(minimum, maximum);
    if (isWhole || node.isLeaf()) {
      leaves.addLeaves(node.fromLeaf, node.toLeaf, isWhole);
    } else {
      findLeaves(node.getLeftChild(), predicate, maxLeafCount, leaves);
      findLeaves(node.getRightChild(), predicate, maxLeafCount, leaves);
    }
  }

  private long readMinimum(Node node) {
    return input.getLong(boxesOffset + node.index * BOX_BYTES);
  }

  private long readMaximum(Node node) {
    return input.getLong(boxesOffset + node.index * BOX_BYTES + Long.BYTES);
  }

  static int[] sortInZOrder(ValueBuffer points) {
    long[] keys = new long[points.count];
    int[] order = new int[points.count];
    for (int index = 0; index < keys.length; index++) {
      long point = points.values[index];
      keys[index] =
          Long.expand(point >>> (Long.SIZE - KEY_BITS_PER_DIMENSION), EVEN_BITS)
              | Long.expand((int) point >>> (Integer.SIZE - KEY_BITS_PER_DIMENSION), ~EVEN_BITS);
      order[index] = index;
    }
    RadixSort.sortByKey(keys, order, 0);
    return order;
  }

  private static Box computeBoxes(Node node, long[] points, int[] order, Box[] boxes) {
    var box = new Box();
    if (node.isLeaf()) {
      for (int index = node.fromLeaf * LEAF_SIZE; index < node.getEnd(order.length); index++) {
        long point = points[order[index]];
        box.addPoint((int) (point >> Integer.SIZE), (int) point);
      }
    } else {
      box.addBox(computeBoxes(node.getLeftChild(), points, order, boxes));
      box.addBox(computeBoxes(node.getRightChild(), points, order, boxes));
    }
    boxes[node.index] = box;
    return box;
  }

  private static byte[] packPoint(long point, byte[] target) {
    NumericUtils.intToSortableBytes((int) (point >> Integer.SIZE), target, 0);
    NumericUtils.intToSortableBytes((int) point, target, Integer.BYTES);
    return target;
  }

  static final class Box {
    int minLatitude = Integer.MAX_VALUE;
    int minLongitude = Integer.MAX_VALUE;
    int maxLatitude = Integer.MIN_VALUE;
    int maxLongitude = Integer.MIN_VALUE;

    void addPoint(int latitude, int longitude) {
      minLatitude = Math.min(minLatitude, latitude);
      minLongitude = Math.min(minLongitude, longitude);
      maxLatitude = Math.max(maxLatitude, latitude);
      maxLongitude = Math.max(maxLongitude, longitude);
    }

    void addBox(Box other) {
      addPoint(other.minLatitude, other.minLongitude);
      addPoint(other.maxLatitude, other.maxLongitude);
    }
  }

  private record Node(@Nullable Node parent, int index, int fromLeaf, int toLeaf) {
    boolean isLeaf() {
      return toLeaf - fromLeaf == 1;
    }

    int getEnd(int pointCount) {
      return Math.min(pointCount, toLeaf * LEAF_SIZE);
    }

    Node getLeftChild() {
      return new Node(this, index + 1, fromLeaf, (fromLeaf + toLeaf) >>> 1);
    }

    Node getRightChild() {
      int middle = (fromLeaf + toLeaf) >>> 1;
      return new Node(this, index + 2 * (middle - fromLeaf), middle, toLeaf);
    }
  }

  final class Cursor implements PointTree {
    private final byte[] minimum = new byte[Long.BYTES];
    private final byte[] maximum = new byte[Long.BYTES];
    private Node node;

    private Cursor(Node root) {
      node = root;
    }

    @Override
    public PointTree clone() {
      return new Cursor(new Node(null, node.index, node.fromLeaf, node.toLeaf));
    }

    @Override
    public boolean moveToChild() {
      return moveTo(node.isLeaf() ? null : node.getLeftChild());
    }

    @Override
    public boolean moveToSibling() {
      Node parent = node.parent;
      return moveTo(parent == null || parent.toLeaf == node.toLeaf ? null : parent.getRightChild());
    }

    @Override
    public boolean moveToParent() {
      return moveTo(node.parent);
    }

    @Override
    public byte[] getMinPackedValue() {
      return packPoint(readMinimum(node), minimum);
    }

    @Override
    public byte[] getMaxPackedValue() {
      return packPoint(readMaximum(node), maximum);
    }

    @Override
    public long size() {
      return node.getEnd(documents.valueCount()) - (long) node.fromLeaf * LEAF_SIZE;
    }

    @Override
    public void visitDocIDs(IntersectVisitor visitor) throws IOException {
      visitPoints(visitor, null);
    }

    @Override
    public void visitDocValues(IntersectVisitor visitor) throws IOException {
      visitPoints(visitor, new byte[Long.BYTES]);
    }

    private void visitPoints(IntersectVisitor visitor, byte @Nullable [] point) throws IOException {
      visitor.grow((int) size());
      LongArray list = documents.list();
      int end = node.getEnd(documents.valueCount());
      for (int index = node.fromLeaf * LEAF_SIZE; index < end; index++) {
        int valueIndex = (int) order.get(index);
        int document = list == null ? valueIndex : (int) list.get(valueIndex);
        if (point == null) {
          visitor.visit(document);
        } else {
          visitor.visit(document, packPoint(values.get(valueIndex), point));
        }
      }
    }

    private boolean moveTo(@Nullable Node target) {
      if (target != null) {
        node = target;
      }
      return target != null;
    }
  }
}
