package dev.convoy.server.write;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.WriteItem;
import dev.convoy.protocol.write.BulkItem;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Splits a bulk body into items whose sources are ranges of the body. Sources are not parsed here:
 * the primary parses each once.
 *
 * <p>A malformed line becomes one failed item, and parsing resumes at the next action.
 */
final class BulkParser {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final byte[] body;
  private final ByteBuf searchableBody;
  private final PlainActionScanner scanner;
  private final String defaultTarget;

  // The current line, which is never blank. It is past the body when lineStart == body.length.
  private int lineStart;
  private int lineEnd;
  private int lineNumber;
  private int nextLineStart;

  private BulkParser(byte[] body, String defaultTarget) {
    this.body = body;
    this.searchableBody = Unpooled.wrappedBuffer(body);
    this.scanner = new PlainActionScanner(body);
    this.defaultTarget = defaultTarget;
  }

  /** {@code defaultTarget} is empty if the path names none. */
  static List<BulkItem> parse(byte[] body, String defaultTarget, int maxItemCount) {
    var parser = new BulkParser(body, defaultTarget);
    List<BulkItem> items = new ArrayList<>();
    parser.advanceLine();
    while (parser.hasLine()) {
      if (items.size() == maxItemCount) {
        throw new ConvoyException(
            ErrorCode.CONTENT_TOO_LONG,
            "bulk exceeds the limit of %d items; split it into smaller requests"
                .formatted(maxItemCount));
      }
      items.add(parser.readItem());
    }
    if (items.isEmpty()) {
      throw new ConvoyException(ErrorCode.PARSE, "request body is required");
    }
    return items;
  }

  /** Returns the offset after a byte order mark at {@code start}, or else {@code start}. */
  static int skipByteOrderMark(byte[] bytes, int start, int end) {
    int markEnd = Math.min(end, start + BYTE_ORDER_MARK.length);
    return Arrays.equals(bytes, start, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)
        ? markEnd
        : start;
  }

  static boolean isWhitespace(byte value) {
    return value == ' ' || value == '\r' || value == '\t';
  }

  private BulkItem readItem() {
    BulkAction action = parseAction();
    int actionLineNumber = lineNumber;
    advanceLine();
    int sourceOffset = 0;
    int sourceLength = 0;
    if (action.type == null) {
      while (hasLine() && parseAction().type == null) {
        advanceLine();
      }
    } else if (action.type != WriteItem.Type.DELETE) {
      if (hasSourceLine(actionLineNumber)) {
        sourceOffset = lineStart;
        sourceLength = lineEnd - lineStart;
        advanceLine();
      } else if (action.problem == null) {
        action.problem = "no source line follows it";
      }
    }
    var write =
        new WriteItem(
            Objects.requireNonNullElse(action.type, WriteItem.Type.INDEX),
            action.id,
            action.ifSeqNo,
            action.ifPrimaryTerm,
            body,
            sourceOffset,
            sourceLength);
    var item = new BulkItem(Objects.requireNonNullElse(action.target, defaultTarget), write);
    if (action.problem != null) {
      item.fail(
          ConvoyException.illegalArgument(
              "Malformed action/metadata line [" + actionLineNumber + "]: " + action.problem));
    }
    return item;
  }

  /**
   * The line directly after an action is its source whatever it holds, so that no document can run
   * as an action. After a blank line, a valid action means that the source was empty.
   */
  private boolean hasSourceLine(int actionLineNumber) {
    return hasLine() && (lineNumber == actionLineNumber + 1 || parseAction().problem != null);
  }

  private BulkAction parseAction() {
    BulkAction action = scanner.scanLine(lineStart, lineEnd);
    return action != null ? action : BulkAction.parse(body, lineStart, lineEnd);
  }

  private boolean hasLine() {
    return lineStart < body.length;
  }

  private void advanceLine() {
    while (nextLineStart < body.length) {
      lineStart = nextLineStart;
      // Netty's search compares eight bytes at a time.
      int newline = searchableBody.indexOf(lineStart, body.length, (byte) '\n');
      lineEnd = newline < 0 ? body.length : newline;
      nextLineStart = lineEnd + 1;
      lineNumber++;
      // Concatenated files have a byte order mark at the start of any line.
      lineStart = skipByteOrderMark(body, lineStart, lineEnd);
      while (lineEnd > lineStart && isWhitespace(body[lineEnd - 1])) {
        lineEnd--;
      }
      if (lineEnd > lineStart) {
        return;
      }
    }
    lineStart = body.length;
  }
}
