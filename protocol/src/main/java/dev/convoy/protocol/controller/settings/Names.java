package dev.convoy.protocol.controller.settings;

import dev.convoy.model.AccessPatterns;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Wildcards;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.StreamInfo;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Elasticsearch's rules for the names of indices, streams and catalog documents. */
public final class Names {
  public static final String BACKING_INDEX_PREFIX = ".ds-";

  private static final String FORBIDDEN_CHARACTERS = " \"*\\<|,>/?#:";
  private static final int MAX_BYTES = 255;

  private Names() {}

  public static void checkIndexName(String name) {
    String problem = findProblem(name);
    if (problem == null && !name.toLowerCase(Locale.ROOT).equals(name)) {
      problem = "must be lowercase";
    } else if (problem == null && name.startsWith(BACKING_INDEX_PREFIX)) {
      problem = "must not start with '" + BACKING_INDEX_PREFIX + "'";
    }
    if (problem != null) {
      throw new ConvoyException(
          ErrorCode.INVALID_INDEX_NAME, "Invalid index name [%s], %s".formatted(name, problem));
    }
  }

  public static void checkResourceName(String name) {
    String problem = findProblem(name);
    if (problem != null) {
      throw ConvoyException.illegalArgument("invalid name [%s]: %s".formatted(name, problem));
    }
  }

  public static boolean isUsed(ClusterState state, String name) {
    return state.indicesByName().containsKey(name) || state.streams().containsKey(name);
  }

  /** Returns the plain index {@code name}, or the write index of that stream. */
  public static @Nullable IndexInfo findNewestIndex(ClusterState state, String name) {
    StreamInfo stream = state.streams().get(name);
    return stream == null
        ? state.indicesByName().get(name)
        : state.indices().get(stream.getIndexUuidsList().getLast());
  }

  /** Returns the name that an index gets when another one took its name during a failover. */
  public static String formatRecoveredName(String name, IndexOrigin origin) {
    return "%s-recovered-%s-e%d".formatted(name, origin.getClusterUuid(), origin.getEpoch());
  }

  public static boolean isRecoveredName(String name) {
    return !getOriginalName(name).equals(name);
  }

  /** Undoes every {@link #formatRecoveredName}. */
  public static String getOriginalName(String name) {
    return AccessPatterns.getOriginalName(name);
  }

  public static boolean matchesAny(List<String> patterns, String name) {
    return patterns.stream().anyMatch(pattern -> Wildcards.matches(pattern, name));
  }

  private static @Nullable String findProblem(String name) {
    if (name.isEmpty() || name.equals(".") || name.equals("..")) {
      return "must not be empty, '.' or '..'";
    }
    if (name.chars()
        .anyMatch(c -> FORBIDDEN_CHARACTERS.indexOf(c) >= 0 || Character.isISOControl(c))) {
      return "must not contain control characters or any of [" + FORBIDDEN_CHARACTERS + "]";
    }
    if ("_-+".indexOf(name.charAt(0)) >= 0) {
      return "must not start with '_', '-', or '+'";
    }
    int byteCount = name.getBytes(StandardCharsets.UTF_8).length;
    return byteCount > MAX_BYTES
        ? "name is too long, (%d > %d)".formatted(byteCount, MAX_BYTES)
        : null;
  }
}
