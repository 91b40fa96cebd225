package dev.convoy.protocol.store;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.leadership.Boots;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The key of a chunk or a manifest: {@code CLUSTER_UUID/SHARD/GENERATION-SHA256}.
 *
 * @param directory everything up to and including the last slash
 * @param generation the cluster state version on which the upload was based, or the highest
 *     generation in the directory if that is higher. It keeps a deleted key from being used again,
 *     which would let a delayed deletion remove a live object.
 * @param contentHash the SHA-256 of the content, in hexadecimal
 */
public record ObjectKey(String directory, long generation, String contentHash) {
  private static final Pattern FORMAT =
      Pattern.compile("([\\w-]+/[\\w-]+/)(\\d{1,18})-([0-9a-f]{64})");

  public static String formatClusterDirectory(ClusterInfo cluster) {
    return Boots.getOriginalUuid(cluster) + "/";
  }

  public static String formatShardDirectory(ClusterInfo cluster, ShardId shardId) {
    return formatClusterDirectory(cluster) + shardId + "/";
  }

  /** Returns null for a key that Convoy did not create. */
  public static @Nullable ObjectKey tryParse(String key) {
    Matcher matcher = FORMAT.matcher(key);
    return matcher.matches()
        ? new ObjectKey(matcher.group(1), Long.parseLong(matcher.group(2)), matcher.group(3))
        : null;
  }

  public static ObjectKey parse(String key) {
    ObjectKey parsed = tryParse(key);
    if (parsed == null) {
      throw new CorruptDataException("malformed object key [" + key + "]");
    }
    return parsed;
  }

  public ObjectKey resolveSibling(String name) {
    return parse(directory + name);
  }

  public String getName() {
    return generation + "-" + contentHash;
  }

  @Override
  public String toString() {
    return directory + getName();
  }
}
