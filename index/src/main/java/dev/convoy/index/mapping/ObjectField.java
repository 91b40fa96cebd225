package dev.convoy.index.mapping;

/**
 * An object in a mapping. The root has the empty name.
 *
 * @param dynamic the object's own {@code dynamic} parameter, or else the inherited one
 * @param enabled false if the content is kept in the source only
 * @param isNested whether the type is {@code nested}, which is never enabled
 */
public record ObjectField(String name, Dynamic dynamic, boolean enabled, boolean isNested) {
  /** Returns the full path of a property of this object. */
  public String resolvePath(String property) {
    return name.isEmpty() ? property : name + "." + property;
  }

  /** The handling of a property that the mapping lacks. */
  public enum Dynamic {
    TRUE,
    FALSE,
    STRICT
  }
}
