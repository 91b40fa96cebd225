package dev.convoy.protocol.controller.merge;

import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.settings.Names;

/**
 * The keys of {@link dev.convoy.model.proto.CatalogChange}s. Each names one value that clusters
 * merge independently of all others. A key is {@code TYPE/owner/item}; only the item may contain a
 * slash.
 */
public final class ChangeKeys {
  public enum Type {
    /** The owner is a resource kind and the item a resource name. */
    RESOURCE,
    /** The owner is a stream or an index, and the item an alias that includes it or does not. */
    ALIAS,
    /** The owner is an index UUID and the item a setting. */
    SETTING,
    /**
     * The owner is the name of a stream or an index that a user deleted. An item limits the
     * deletion to one index UUID, under whatever name.
     */
    DELETION,
    /** The owner is the UUID of a joiner's index, and the item a shard. See {@link JoinRecords}. */
    JOIN,
    /** The owner is an index UUID, and the item the key of a change. See {@link SkippedChanges}. */
    SKIPPED
  }

  public record Parts(Type type, String owner, String item) {
    public Resource.Kind getResourceKind() {
      return Resource.Kind.valueOf(owner);
    }

    public long getIndexUuid() {
      return Long.parseLong(isDeletionByUuid() ? item : owner);
    }

    boolean isDeletionByUuid() {
      return type == Type.DELETION && !item.isEmpty() && !isReplacedDeletion();
    }

    boolean isReplacedDeletion() {
      return type == Type.DELETION && owner.startsWith(REPLACED_OWNER_PREFIX);
    }

    String getDeletedName() {
      return isReplacedDeletion() ? owner.substring(REPLACED_OWNER_PREFIX.length()) : owner;
    }
  }

  /** No name starts with an underscore. */
  private static final String REPLACED_OWNER_PREFIX = "_replaced:";

  /** The prefix of each key of {@link #forConflictErasure}. */
  public static final String CONFLICT_ERASURE_PREFIX = forDeletion("_conflicts");

  static final String SKIPPED_PREFIX = Type.SKIPPED + "/";

  private ChangeKeys() {}

  public static String forSkipped(long indexUuid, String key) {
    return formatKey(Type.SKIPPED, indexUuid, key);
  }

  /** The record that the restored conflict entries of index {@code indexUuid} are to be erased. */
  public static String forConflictErasure(long indexUuid) {
    return CONFLICT_ERASURE_PREFIX + indexUuid;
  }

  public static String forResource(Resource resource) {
    return formatKey(Type.RESOURCE, resource.getKind(), resource.getName());
  }

  /** With an empty {@code alias}, returns the prefix of all alias keys of {@code target}. */
  public static String forAlias(String alias, String target) {
    return formatKey(Type.ALIAS, target, alias);
  }

  /** With an empty {@code setting}, returns the prefix of all setting keys of the index. */
  public static String forSetting(long indexUuid, String setting) {
    return formatKey(Type.SETTING, indexUuid, setting);
  }

  public static String forDeletion(String name) {
    return formatKey(Type.DELETION, name, "");
  }

  /** Returns the prefix of the keys of the deleted backing indices of {@code stream}. */
  static String forGenerationDeletions(String stream) {
    return Type.DELETION + "/" + Names.BACKING_INDEX_PREFIX + Names.getOriginalName(stream) + "-";
  }

  public static String forDeletion(IndexInfo index) {
    return formatKey(
        Type.DELETION, Names.getOriginalName(index.getName()), Long.toString(index.getUuid()));
  }

  /** No name starts with an underscore, so no index or stream has this key as its tombstone. */
  static String forInitialDeletion(long indexUuid) {
    return formatKey(Type.DELETION, "_initial", Long.toString(indexUuid));
  }

  /** Returns the key prefix of the {@link ReplacedTombstones} of {@code name}. An epoch follows. */
  static String formatReplacedPrefix(String name) {
    return formatKey(Type.DELETION, REPLACED_OWNER_PREFIX + name, "");
  }

  static String forJoin(long indexUuid, int shard) {
    return formatKey(Type.JOIN, indexUuid, Integer.toString(shard));
  }

  public static Parts parse(String key) {
    String[] parts = key.split("/", 3);
    return new Parts(Type.valueOf(parts[0]), parts[1], parts[2]);
  }

  private static String formatKey(Type type, Object owner, String item) {
    return type + "/" + owner + "/" + item;
  }
}
