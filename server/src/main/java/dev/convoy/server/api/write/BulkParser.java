package dev.convoy.server.api.write;

import dev.convoy.model.ByteOrderMark;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.WriteItem;
import dev.convoy.protocol.write.BulkItem;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Splits a bulk body into items whose sources are ranges of the body. Sources are not parsed here:
 * the primary parses each once.
 *
 * <p>A malformed line becomes one failed item, and parsing resumes at the next action. A line that
 * may just as well be the failed item's source never runs as an action.
 */
public final class BulkParser {
  private final byte[] body;
  private final ByteBuf searchableBody;
  private final PlainActionScanner scanner;
  private final String defaultTarget;
  private final int maxItemCount;

  // The current line, which is never blank. It is past the body when lineStart == body.length.
  private int lineStart;
  private int lineEnd;
  private int lineNumber;
  private int nextLineStart;

  /** The number of the failed line whose source the current line may be, or 0. */
  private int sourcelessLineNumber;

  /** The number of the last line that was taken as a source although it may be an action, or 0. */
  private int ambiguousSourceLineNumber;

  /** The action that ends the previous line after other content, or null. */
  private @Nullable BulkAction appendedAction;

  private int previousLineNumber;

  /** How many more items the limit allows. Skipped lines count too, because each may be parsed. */
  private int remainingItemCount;

  /** The last unknown action name. A client that misspells one line usually repeats it. */
  private @Nullable String unknownName;

  private BulkParser(byte[] body, String defaultTarget, int maxItemCount) {
    this.maxItemCount = maxItemCount;
    this.remainingItemCount = maxItemCount;
    this.body = body;
    this.searchableBody = Unpooled.wrappedBuffer(body);
    this.scanner = new PlainActionScanner(body);
    this.defaultTarget = defaultTarget;
  }

  /** {@code defaultTarget} is empty if the path names none. */
  public static List<BulkItem> parse(byte[] body, String defaultTarget, int maxItemCount) {
    var parser = new BulkParser(body, defaultTarget, maxItemCount);
    List<BulkItem> items = new ArrayList<>();
    parser.advanceLine();
    while (parser.hasLine() || parser.appendedAction != null) {
      parser.countItem();
      items.add(parser.readItem());
    }
    if (items.isEmpty()) {
      throw new ConvoyException(ErrorCode.PARSE, "request body is required");
    }
    return items;
  }

  static boolean isWhitespace(byte value) {
    return value == ' ' || value == '\r' || value == '\t';
  }

  private void countItem() {
    if (remainingItemCount-- == 0) {
      throw new ConvoyException(
          ErrorCode.CONTENT_TOO_LONG,
          "bulk exceeds the limit of %d items; split it into smaller requests"
              .formatted(maxItemCount));
    }
  }

  private BulkItem readItem() {
    if (appendedAction != null) {
      return readAppendedItem(appendedAction);
    }
    BulkAction action = parseAction();
    int actionLineNumber = lineNumber;
    int possibleActionLineNumber =
        ambiguousSourceLineNumber == previousLineNumber ? previousLineNumber : sourcelessLineNumber;
    boolean takesSource = action.type != WriteItem.Type.DELETE;
    sourcelessLineNumber = takesSource ? actionLineNumber : 0;
    advanceLine();
    int sourceOffset = 0;
    int sourceLength = 0;
    if (!action.isWellFormed()) {
      unknownName = action.name != null ? action.name : unknownName;
      // The next line already counts as a possible source.
      appendedAction = takesSource ? null : appendedAction;
      skipRestOfMalformedItem();
    } else if (possibleActionLineNumber != 0
        && (!takesSource || isAtAction() || mayBeMalformedAction())) {
      action.problem =
          "it is ambiguous, since it may be the source of the malformed line [%d]"
              .formatted(possibleActionLineNumber);
    } else if (takesSource && hasSourceLine(actionLineNumber)) {
      if (lineNumber > actionLineNumber + 1
          && parseAction().type != null
          && mayBeMalformedAction()) {
        ambiguousSourceLineNumber = lineNumber;
      }
      sourceOffset = lineStart;
      sourceLength = lineEnd - lineStart;
      sourcelessLineNumber = 0;
      advanceLine();
    } else if (takesSource && action.problem == null) {
      action.problem = "no source line follows it";
    }
    return createItem(action, actionLineNumber, sourceOffset, sourceLength);
  }

  /** Fails an action that lacks the line feed before it, together with its source. */
  private BulkItem readAppendedItem(BulkAction action) {
    int actionLineNumber = previousLineNumber;
    action.problem = "an action follows other content; end each line with a line feed";
    appendedAction = null;
    boolean takesSource = action.type != WriteItem.Type.DELETE;
    sourcelessLineNumber = takesSource ? actionLineNumber : 0;
    if (takesSource && hasSourceLine(actionLineNumber)) {
      sourcelessLineNumber = 0;
      advanceLine();
    }
    return createItem(action, actionLineNumber, 0, 0);
  }

  private BulkItem createItem(
      BulkAction action, int actionLineNumber, int sourceOffset, int sourceLength) {
    var write =
        new WriteItem(
                Objects.requireNonNullElse(action.type, WriteItem.Type.INDEX),
                action.id,
                action.ifSeqNo,
                action.ifPrimaryTerm,
                body,
                sourceOffset,
                sourceLength)
            .withExternalVersion(action.externalVersion)
            .withDynamicTemplates(action.dynamicTemplates);
    var item = new BulkItem(Objects.requireNonNullElse(action.target, defaultTarget), write);
    item.setRequirements(action.requirements);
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
    return hasLine() && (lineNumber == actionLineNumber + 1 || !isAtAction());
  }

  /**
   * Skips a source, and lines that start no object, such as the rest of an indented document. An
   * object after the source is the next item, so that results keep the positions of their actions.
   */
  private void skipRestOfMalformedItem() {
    while (hasLine() && appendedAction == null && !isAtAction()) {
      if (sourcelessLineNumber != 0) {
        sourcelessLineNumber = 0;
        ambiguousSourceLineNumber = mayBeMalformedAction() ? lineNumber : 0;
      } else if (body[lineStart] == '{' || (startsObject() && parseAction().isWellFormed())) {
        return;
      } else {
        countItem();
        sourcelessLineNumber = lineNumber;
      }
      advanceLine();
    }
  }

  /**
   * Returns whether the current line is a valid action, an invalid one that names its document or
   * index, or a repetition of {@link #unknownName}.
   */
  private boolean isAtAction() {
    if (!hasLine() || !startsObject()) {
      return false;
    }
    BulkAction action = parseAction();
    return action.problem == null
        || (action.isWellFormed() && (action.id != null || action.target != null))
        || (unknownName != null && unknownName.equals(action.name));
  }

  /** Rules an action out without a parser, whose exception costs 10 us. */
  private boolean startsObject() {
    int index = lineStart;
    while (isWhitespace(body[index])) {
      index++;
    }
    return body[index] == '{';
  }

  private boolean mayBeMalformedAction() {
    return hasLine() && BulkAction.mayBeMalformedAction(body, lineStart, lineEnd);
  }

  private BulkAction parseAction() {
    BulkAction action = scanner.scanLine(lineStart, lineEnd);
    return action != null ? action : BulkAction.parse(body, lineStart, lineEnd);
  }

  private boolean hasLine() {
    return lineStart < body.length;
  }

  /** Returns the action that follows other content at the end of the current line, or null. */
  private @Nullable BulkAction findAppendedAction() {
    int last = skipWhitespaceBefore(lineEnd);
    if (last <= lineStart || body[last] != '}' || body[skipWhitespaceBefore(last)] != '}') {
      return null;
    }
    int start = scanner.findLastActionStart(lineStart + 1, lineEnd);
    if (start < 0 || isWhitespace(body[skipWhitespaceBefore(start)])) {
      return null;
    }
    BulkAction action = BulkAction.parse(body, start, lineEnd);
    return action.isWellFormed() ? action : null;
  }

  /** Returns the index of the line's last byte before {@code end} that is no whitespace. */
  private int skipWhitespaceBefore(int end) {
    int index = end - 1;
    while (index > lineStart && isWhitespace(body[index])) {
      index--;
    }
    return index;
  }

  private void advanceLine() {
    appendedAction = findAppendedAction();
    previousLineNumber = lineNumber;
    while (nextLineStart < body.length) {
      lineStart = nextLineStart;
      // Netty's search compares eight bytes at a time.
      int newline = searchableBody.indexOf(lineStart, body.length, (byte) '\n');
      lineEnd = newline < 0 ? body.length : newline;
      nextLineStart = lineEnd + 1;
      lineNumber++;
      // Concatenated files have a byte order mark at the start of any line.
      lineStart = ByteOrderMark.skipMark(body, lineStart, lineEnd);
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
