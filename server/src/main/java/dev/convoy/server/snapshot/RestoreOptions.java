package dev.convoy.server.snapshot;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.merge.PendingDeletions;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.snapshot.StoredSnapshot;
import dev.convoy.server.rest.RequestBodies;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The body of {@code _restore}. */
public record RestoreOptions(
    String indices,
    boolean ignoresUnavailable,
    @Nullable Pattern renamePattern,
    String renameReplacement,
    boolean allowsPartial,
    boolean includesAliases,
    boolean includesGlobalState) {
  private static final int MAX_PATTERN_LENGTH = 1_000;
  private static final int MAX_MATCH_STEPS = 1_000_000;

  /** Fails with 400 for an unknown key or an invalid value. */
  public static RestoreOptions parse(JsonNode body) {
    RequestBodies.checkKeys(
        "_restore",
        body,
        "indices",
        "ignore_unavailable",
        "rename_pattern",
        "rename_replacement",
        "partial",
        "include_aliases",
        "include_global_state");
    if (body.hasNonNull("rename_pattern") != body.hasNonNull("rename_replacement")) {
      throw ConvoyException.illegalArgument(
          "[rename_pattern] and [rename_replacement] must be set together");
    }
    return new RestoreOptions(
        BodyFields.readIndices(body),
        BodyFields.readBoolean(body, "ignore_unavailable", false),
        body.hasNonNull("rename_pattern")
            ? compilePattern(BodyFields.readString(body, "rename_pattern", ""))
            : null,
        BodyFields.readString(body, "rename_replacement", ""),
        BodyFields.readBoolean(body, "partial", false),
        BodyFields.readBoolean(body, "include_aliases", true),
        BodyFields.readBoolean(body, "include_global_state", false));
  }

  /** Returns the selected ones of a snapshot's indices, by the new name of their target. */
  public Map<String, List<DetachedIndex>> selectTargets(List<DetachedIndex> snapshotIndices) {
    Map<String, List<DetachedIndex>> sourcesByTarget = new TreeMap<>();
    Map<String, List<DetachedIndex>> selected =
        StoredSnapshot.groupByTarget(
            IndexSelection.selectForRestore(snapshotIndices, indices, ignoresUnavailable));
    if (!allowsPartial) {
      checkSplitNames(StoredSnapshot.groupByTarget(snapshotIndices), selected.keySet());
    }
    selected.forEach(
        (name, sources) -> {
          String target = renameTarget(name);
          if (sourcesByTarget.put(target, sources) != null) {
            throw ConvoyException.illegalArgument(
                "[rename_pattern] and [rename_replacement] give the name [%s] to several streams or indices"
                    .formatted(target));
          }
        });
    return sourcesByTarget;
  }

  /**
   * Reads of a split name stay incomplete only beside its recovered part under the same names. A
   * name whose holder was created after the rename was deleted in between, and is not split.
   */
  private void checkSplitNames(Map<String, List<DetachedIndex>> stored, Set<String> selected) {
    stored.forEach(
        (part, partIndices) -> {
          DetachedIndex first = partIndices.getFirst();
          List<String> splitNames = new ArrayList<>(first.getAliasesList());
          String originalName = Names.getOriginalName(part);
          if (!originalName.equals(part)
              && selected.contains(originalName)
              && !first.getIndex().getIsUnwrittenCopy()
              && predatesRename(
                  requireNonNull(stored.get(originalName)).getFirst().getIndex(),
                  first.getIndex())) {
            splitNames.add(originalName);
          }
          for (String name : splitNames) {
            if (selected.contains(name)
                && !(selected.contains(part)
                    && renameTarget(name).equals(name)
                    && renameTarget(part).equals(part))) {
              throw ConvoyException.illegalArgument(
                  "documents that were written to [%s] are in [%s]; restore both under those names, or set [partial]"
                      .formatted(name, part));
            }
          }
        });
  }

  private static boolean predatesRename(IndexInfo holder, IndexInfo renamed) {
    return holder.getSourceUuid() != 0
        || CatalogMarks.ORIGIN_ORDER.compare(
                PendingDeletions.getFirstOrigin(holder), renamed.getOrigin())
            <= 0;
  }

  /** Returns the name under which the stream or index {@code name} is restored. */
  String renameTarget(String name) {
    if (renamePattern == null) {
      return name;
    }
    try {
      Matcher matcher = renamePattern.matcher(new MeteredText(name));
      var renamed = new StringBuilder();
      // A pattern such as (.*) would match again at the end of the name.
      for (int end = -1; end < name.length() && matcher.find(); end = matcher.end()) {
        matcher.appendReplacement(renamed, renameReplacement);
      }
      return matcher.appendTail(renamed).toString();
    } catch (IllegalArgumentException | IndexOutOfBoundsException invalid) {
      throw ConvoyException.illegalArgument(
          "invalid [rename_replacement]: " + invalid.getMessage());
    }
  }

  private static Pattern compilePattern(String pattern) {
    if (pattern.length() > MAX_PATTERN_LENGTH) {
      throw ConvoyException.illegalArgument(
          "[rename_pattern] exceeds %d characters".formatted(MAX_PATTERN_LENGTH));
    }
    try {
      return Pattern.compile(pattern);
    } catch (PatternSyntaxException invalid) {
      throw ConvoyException.illegalArgument(
          "invalid [rename_pattern]: " + invalid.getDescription());
    }
  }

  /** Bounds the backtracking of a user's pattern. */
  private static final class MeteredText implements CharSequence {
    private final String text;
    private int readCount;

    MeteredText(String text) {
      this.text = text;
    }

    @Override
    public char charAt(int index) {
      if (++readCount > MAX_MATCH_STEPS) {
        throw ConvoyException.illegalArgument(
            "[rename_pattern] needs more than %d steps for [%s]".formatted(MAX_MATCH_STEPS, text));
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
