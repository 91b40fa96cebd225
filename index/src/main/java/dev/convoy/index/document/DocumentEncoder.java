package dev.convoy.index.document;

import dev.convoy.index.document.Dictionary.Column;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.model.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Encodes a document as a walk through the {@link Dictionary}.
 *
 * <p>For each value, the bit stream holds the edge selector, the template selector and the
 * template's variables; a last edge returns to the root. An inline edge puts its target and text in
 * the literals. An inline value puts its length in the bit stream and its text in the literals,
 * unless it is long enough to have a further bit that selects a {@link WordSequence}.
 */
final class DocumentEncoder {
  /**
   * After this many consecutive inline values, only one long value in as many is tried as a
   * template.
   */
  private static final int TEMPLATE_RETRY_INTERVAL = 64;

  private static final int HINT_COUNT = 2048;
  private static final int MAX_HINTED_BYTES = 128;

  private final Dictionary dictionary;
  private final DictionaryBuilder builder;
  private final TemplateBuilder templateBuilder = new TemplateBuilder();
  private final Map<Integer, WordEncoder> wordEncoders = new HashMap<>();

  /** By column: the template of the previous value, which usually matches the next one. */
  private int[] recentTemplates = new int[0];

  /** By column: the number of consecutive inline values. */
  private int[] inlineCounts = new int[0];

  /**
   * By the hash of a column and a value without its digits: the template that such a value had,
   * plus one. Trying it is cheaper than deriving and finding the template again.
   */
  private final char[] templateHints = new char[HINT_COUNT];

  DocumentEncoder(Dictionary dictionary) {
    this.dictionary = dictionary;
    this.builder = new DictionaryBuilder(dictionary);
  }

  /**
   * Replaces the content of {@code bits} and {@code literals}, and registers the document's layout.
   *
   * @return the new definitions, valid until the next call
   */
  ByteWriter encodeDocument(
      ParsedDocument document,
      long seqNo,
      LayoutMatcher matcher,
      BitWriter bits,
      ByteWriter literals) {
    builder.startOperation(seqNo);
    // A definition can add a selector to a column that the pass has already visited, and readers
    // apply all of an operation's definitions first. So repeat until no selector was added.
    int selectorCount;
    do {
      selectorCount = builder.getAddedSelectorCount();
      bits.truncate(0);
      literals.truncate(0);
      encodeWalk(document, matcher, bits, literals);
    } while (selectorCount != builder.getAddedSelectorCount());
    return builder.getDefinitions();
  }

  private void encodeWalk(
      ParsedDocument document, LayoutMatcher matcher, BitWriter bits, ByteWriter literals) {
    Column column = dictionary.getRoot();
    int offset = document.sourceStart;
    long layoutHash = matcher.getInitialHash();
    boolean isNewLayout =
        document.getValueCount() == 0 || document.getEdgeIndex(0) == ParsedDocument.UNKNOWN_EDGE;
    for (int index = 0; index <= document.getValueCount(); index++) {
      boolean isLast = index == document.getValueCount();
      int start = isLast ? document.sourceEnd : document.getStart(index);
      int edgeIndex = isLast ? ParsedDocument.UNKNOWN_EDGE : document.getEdgeIndex(index);
      Column target;
      if (edgeIndex != ParsedDocument.UNKNOWN_EDGE) {
        target = column.edges().get(edgeIndex).target();
      } else {
        target = isLast ? dictionary.getRoot() : builder.resolveColumn(document.getBinding(index));
        matcher.acceptColumn(target);
        edgeIndex = builder.resolveEdge(column, target, document.buffer, offset, start);
        if (column.edges().get(edgeIndex).text().length == 0) {
          isNewLayout = false;
          literals.writeVarLong(target.id());
          literals.writeVarLong(start - offset);
          literals.writeBytes(document.buffer, offset, start - offset);
        }
      }
      column.edges().writeChoice(bits, edgeIndex);
      layoutHash = LayoutMatcher.extendHash(layoutHash, edgeIndex);
      column = target;
      if (!isLast) {
        offset = document.getEnd(index);
        encodeValue(document, column, start, offset, bits, literals);
      }
    }
    // Only the structure parser finds these, so a merged layout with one must not match.
    if (isNewLayout && !document.hasDocCount && document.violation == null) {
      matcher.acceptLayout(layoutHash);
    }
  }

  private void encodeValue(
      ParsedDocument document,
      Column column,
      int start,
      int end,
      BitWriter bits,
      ByteWriter literals) {
    byte[] text = document.buffer;
    if (column.id() >= recentTemplates.length) {
      recentTemplates = ArrayUtil.grow(recentTemplates, column.id() + 1);
      inlineCounts = Arrays.copyOf(inlineCounts, recentTemplates.length);
    }
    int inlineCount = inlineCounts[column.id()];
    inlineCounts[column.id()] = 0;
    BytesRef template;
    if (end - start > Templates.MAX_VALUE_BYTES) {
      template = new BytesRef(Dictionary.INLINE);
    } else if (column.templates().size() > 0
        && tryTemplate(column, recentTemplates[column.id()], text, start, end, bits)) {
      return;
    } else if (tryHintedTemplate(column, text, start, end, bits)) {
      return;
    } else if (end - start > DictionaryBuilder.EAGER_TEMPLATE_BYTES
        && inlineCount > TEMPLATE_RETRY_INTERVAL
        && inlineCount % TEMPLATE_RETRY_INTERVAL != 0) {
      template = new BytesRef(Dictionary.INLINE);
    } else {
      template = templateBuilder.buildTemplate(text, start, end, isDateColumn(document, column));
      builder.offerTimeBase(templateBuilder.getTimestampSeconds());
    }
    int index = builder.resolveTemplate(column, template);
    if (column.templates().get(index).length == 0) {
      column.templates().writeChoice(bits, index);
      inlineCounts[column.id()] = inlineCount + 1;
      bits.writeGamma(end - start);
      if (end - start < WordSequence.MIN_TEXT_BYTES
          || !getWordEncoder(column).tryEncode(text, start, end, bits, literals)) {
        literals.writeBytes(text, start, end - start);
      }
    } else if (tryTemplate(column, index, text, start, end, bits)) {
      recentTemplates[column.id()] = index;
      if (end - start <= MAX_HINTED_BYTES) {
        templateHints[findHintSlot(column, text, start, end)] = (char) (index + 1);
      }
    } else {
      throw new IllegalStateException("template " + template + " does not match its own value");
    }
  }

  private boolean tryHintedTemplate(
      Column column, byte[] text, int start, int end, BitWriter bits) {
    int index =
        end - start > MAX_HINTED_BYTES
            ? -1
            : templateHints[findHintSlot(column, text, start, end)] - 1;
    // The slot may belong to another column.
    if (index < 0
        || index >= column.templates().size()
        || !tryTemplate(column, index, text, start, end, bits)) {
      return false;
    }
    recentTemplates[column.id()] = index;
    return true;
  }

  private static int findHintSlot(Column column, byte[] text, int start, int end) {
    return ((int) Digits.hashWithoutDigits(text, start, end) + column.id()) & (HINT_COUNT - 1);
  }

  private WordEncoder getWordEncoder(Column column) {
    return wordEncoders.computeIfAbsent(column.id(), _ -> new WordEncoder(column, builder));
  }

  private boolean tryTemplate(
      Column column, int index, byte[] text, int start, int end, BitWriter bits) {
    byte[] template = column.templates().get(index);
    long bitCount = bits.getBitCount();
    column.templates().writeChoice(bits, index);
    if (template.length > 0
        && Templates.encodeValue(
            template, text, start, end, dictionary.getTimeBaseSeconds(), bits)) {
      return true;
    }
    bits.truncate(bitCount);
    return false;
  }

  private static boolean isDateColumn(ParsedDocument document, Column column) {
    var targets = column.binding().targets();
    return !targets.isEmpty()
        && document.getMapping().getField(targets.getFirst().ordinal()).type() == FieldType.DATE;
  }
}
