package dev.convoy.index.packing;

import dev.convoy.index.document.DocumentVariables;
import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.apache.lucene.internal.hppc.LongObjectHashMap;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Writes the variables of documents, and defines the model's transitions as they first occur. Keys
 * that collide cost only bytes, because the width and the context are exact parts of each key.
 */
final class VariablePacker {
  private static final int WIDTH_BITS = 6;
  private static final int CONTEXT_BITS = Integer.bitCount(PackingModel.MAX_CONTEXT_COUNT - 1);

  private final PackingModel model;
  private final RowLayout layout;
  private final SymbolWriter output;
  private final LongObjectHashMap<Route> routes = new LongObjectHashMap<>();
  private final LongIntHashMap shapeIds = new LongIntHashMap();
  private final LongIntHashMap pairIds = new LongIntHashMap();

  /** The context after the last variable that {@link #writeVariables} wrote. */
  Context lastContext;

  private record Route(Transition transition, RowLayout.Cell cell) {}

  VariablePacker(PackingModel model, RowLayout layout, SymbolWriter output) {
    this.model = model;
    this.layout = layout;
    this.output = output;
    lastContext = model.startDocument(PackingModel.NO_ROW);
  }

  /** Returns the number of variables that the model had room for. */
  int writeVariables(DocumentVariables document, Context first) {
    Context context = first;
    int sampleCount = first.id % 2;
    int index = 0;
    for (; index < document.getCount(); index++) {
      long shapeKey = document.getShapeKey(index) << WIDTH_BITS | document.getWidth(index);
      Route route = routes.get(shapeKey << CONTEXT_BITS | context.id);
      if (route == null && (route = defineRoute(context, shapeKey, document, index)) == null) {
        break;
      }
      Transition transition = route.transition;
      if (model.prefixes[transition.shapeId] != document.getPrefix(index)) {
        definePrefix(context, transition.shapeId, document.getPrefix(index));
      }
      int code = writeValue(context, transition, document.getValue(index));
      route.cell.sampleCount += sampleCount;
      route.cell.matchCount += transition.isRowCode(code) ? 1 : 0;
      context = transition.target;
    }
    lastContext = context;
    return index;
  }

  /** Returns the value's code. */
  private int writeValue(Context context, Transition transition, long value) {
    int offset = model.rowStart + transition.rowOffset;
    long word = (long) BitUtil.VH_LE_LONG.get(model.rows, offset);
    BitUtil.VH_LE_LONG.set(model.rows, offset, word ^ ((word ^ value) & transition.rowMask));
    int code =
        transition.selectCode(
            value, model.previousValues[transition.shapeId], word & transition.rowMask);
    model.previousValues[transition.shapeId] = value;
    writeCode(context, transition.firstSymbol + code, value);
    return code;
  }

  private void writeCode(Context context, int symbol, long value) {
    output.writeSymbol(context, symbol);
    int rawBitCount = Transition.getRawBitCount(context.recipes[symbol]);
    output.bits.writeBits(value & ((1L << rawBitCount) - 1), rawBitCount);
  }

  private void definePrefix(Context context, int shapeId, long prefix) {
    output.writeSymbol(context, Context.DEFINITION_SYMBOL);
    output.bytes.writeVarLong(2L * shapeId);
    output.bytes.writeVarLong(prefix);
    model.prefixes[shapeId] = prefix;
  }

  /** Returns null, and writes nothing, if the model has no room for the transition. */
  private @Nullable Route defineRoute(
      Context context, long shapeKey, DocumentVariables document, int index) {
    if (!model.hasRoom(context)) {
      return null;
    }
    int width = document.getWidth(index);
    int shapeId = assignId(shapeIds, shapeKey);
    int pairId = 1 + assignId(pairIds, document.getContextKey(index));
    RowLayout.Cell cell = layout.getCell(document.getFieldKey(index), width);
    output.writeSymbol(context, Context.DEFINITION_SYMBOL);
    output.bytes.writeVarLong(2L * shapeId + 1);
    output.bytes.writeVarLong(width);
    output.bytes.writeVarLong(cell.offset + 1);
    output.bytes.writeVarLong(pairId);
    var route = new Route(model.addTransition(context, shapeId, width, cell.offset, pairId), cell);
    routes.put(shapeKey << CONTEXT_BITS | context.id, route);
    return route;
  }

  private static int assignId(LongIntHashMap ids, long key) {
    int id = ids.getOrDefault(key, ids.size());
    ids.put(key, id);
    return id;
  }
}
