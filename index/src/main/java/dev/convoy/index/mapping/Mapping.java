package dev.convoy.index.mapping;

import com.github.benmanes.caffeine.cache.Interner;
import dev.convoy.index.mapping.ObjectField.Dynamic;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.ClusterInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** An index's field definitions. Immutable. Invalid input throws a 400 {@link ConvoyException}. */
public final class Mapping {
  public static final String TIMESTAMP_FIELD = "@timestamp";
  public static final String FIELD_LIMIT_SETTING = "index.mapping.total_fields.limit";
  public static final String DEPTH_LIMIT_SETTING = "index.mapping.depth.limit";
  private static final String IGNORE_MALFORMED_SETTING = "index.mapping.ignore_malformed";
  public static final Mapping EMPTY = new Mapping(Json.MAPPER.createObjectNode(), List.of());

  private static final Set<String> METADATA_FIELDS =
      Set.of(
          "_id",
          "_index",
          "_source",
          "_seq_no",
          "_primary_term",
          "_version",
          "_routing",
          "_field_names",
          "_ignored");

  /** Earlier releases stored mappings whose dotted names had expanded past the usual limit. */
  private static final JsonMapper STORED_MAPPER = Json.createMapper(2 * Json.MAX_NESTING_DEPTH);

  /** The mappings of a stream's generations differ in few of their fields. */
  private static final Interner<MappedField> SHARED_FIELDS = Interner.newWeakInterner();

  private final JsonNode root;
  private final String json;
  private final Map<String, MappedField> fieldsByName = new HashMap<>();
  private final Map<String, ObjectField> objectsByName = new HashMap<>();
  private final Map<String, String> pathsByAlias = new TreeMap<>();
  private final Map<String, MappedField> aliasesByName = new HashMap<>();
  private final List<MappedField> flattenedFields = new ArrayList<>();
  private final List<MappedField> fields;

  /** Each value is looked up here, which a shared list class makes several times as slow. */
  private final MappedField[] fieldsByOrdinal;

  private final int maxMultiFieldCount;

  private final boolean sharesFields;

  /** The heap of the fields that no other mapping had. Only the constructor changes it. */
  private long ownFieldBytes;

  /** Zero until it is first estimated. */
  private volatile long heapBytes;

  private Mapping(JsonNode root, List<String> leadingNames) {
    this(root, leadingNames, null);
  }

  /**
   * @param leadingNames get the first ordinals; other fields follow in tree order
   * @param cacheKey the JSON under which {@link MappingCache} will hold this instance, if any
   */
  private Mapping(JsonNode root, List<String> leadingNames, @Nullable String cacheKey) {
    this.root = root;
    String canonicalJson = root.toString();
    this.json = cacheKey != null && cacheKey.equals(canonicalJson) ? cacheKey : canonicalJson;
    this.sharesFields = cacheKey != null;
    var ordinals = new HashMap<String, Integer>();
    leadingNames.forEach(name -> ordinals.put(name, ordinals.size()));
    addObject("", root, Dynamic.TRUE, ordinals);
    pathsByAlias.forEach(this::addAlias);
    this.fields =
        fieldsByName.values().stream()
            .sorted(Comparator.comparingInt(MappedField::ordinal))
            .toList();
    this.fieldsByOrdinal = fields.toArray(MappedField[]::new);
    this.maxMultiFieldCount =
        fields.stream().mapToInt(field -> field.multiFields().size()).max().orElse(0);
  }

  /** Parses the content of {@code mappings}; blank text is the empty mapping. Cached. */
  public static Mapping parse(String json) {
    try {
      return json.isBlank() ? EMPTY : MappingCache.getOrParse(json, Mapping::parseForCache);
    } catch (JacksonException e) {
      throw createParsingError("Failed to parse mapping: " + Json.describeError(e));
    }
  }

  /** Like {@link #parse}, without the cache. */
  public static Mapping fromTree(JsonNode tree) {
    return new Mapping(MappingNormalizer.normalizeRoot(tree), List.of());
  }

  /** Returns whether documents and mappings must not use this name at the top level. */
  public static boolean isMetadataField(String path) {
    return METADATA_FIELDS.contains(path);
  }

  /** Splits a dotted field name, rejecting blank components. */
  public static List<String> splitPath(String path) {
    // An unpaired surrogate would not survive the mapping's conversion to UTF-8.
    if (!UnicodeUtil.validUTF16String(path)) {
      throw createParsingError("field name [" + path + "] is not valid Unicode");
    }
    List<String> names = List.of(path.split("\\.", -1));
    for (String name : names) {
      if (name.isBlank()) {
        throw createParsingError(
            "field name [" + path + "] is blank or has a blank path component");
      }
    }
    return names;
  }

  /** Checks a count of fields, multi-fields and objects against flat index settings. */
  public static void checkFieldCount(int fieldCount, Map<String, String> settings) {
    int limit = Integer.parseInt(settings.getOrDefault(FIELD_LIMIT_SETTING, "1000"));
    if (fieldCount > limit) {
      throw ConvoyException.illegalArgument(
          "Limit of total fields [" + limit + "] has been exceeded");
    }
  }

  /** Returns the error for an invalid mapping, or for a document that violates its mapping. */
  public static ConvoyException createParsingError(String reason) {
    return new ConvoyException(ErrorCode.MAPPER_PARSING, reason);
  }

  /** Adds the fields of {@code update} and changes mutable parameters. Fails on a conflict. */
  public Mapping merge(Mapping update) {
    return mergeWith(MappingMerger.EXPLICIT, update);
  }

  /** Adds the fields of {@code update} that this mapping lacks. Never fails. */
  public Mapping mergeDynamic(Mapping update) {
    return mergeWith(MappingMerger.DYNAMIC, update);
  }

  /** Like {@link #merge}, but a conflicting field keeps its definition. Never fails. */
  public Mapping mergeLenient(Mapping update) {
    return mergeWith(MappingMerger.LENIENT, update);
  }

  /** Returns this mapping with the ordinals of an earlier {@link #listFieldNames}. */
  public Mapping withOrdinals(List<String> fieldNames) {
    boolean unchanged = listFieldNames().subList(0, fieldNames.size()).equals(fieldNames);
    return unchanged ? this : new Mapping(root, fieldNames);
  }

  /** Checks the field count and the object depth against flat index settings. */
  public void checkLimits(Map<String, String> settings) {

    checkFieldCount(listVisibleFields().size() + objectsByName.size() - 1, settings);
    int depthLimit = Integer.parseInt(settings.getOrDefault(DEPTH_LIMIT_SETTING, "20"));
    for (String name : objectsByName.keySet()) {
      if (!name.isEmpty() && splitPath(name).size() >= depthLimit) {
        throw ConvoyException.illegalArgument(
            "Limit of mapping depth [%d] has been exceeded due to object field [%s]"
                .formatted(depthLimit, name));
      }
    }
  }

  /**
   * Throws a 400 if an alias or a normalizer names nothing. One layer of a template need not pass,
   * because another can supply the name.
   */
  public void checkReferences() {
    pathsByAlias.forEach(
        (name, path) -> {
          if (!aliasesByName.containsKey(name)) {
            throw createParsingError(
                "the [path] [%s] of alias [%s] must name a field that is no object and no alias"
                    .formatted(path, name));
          }
        });
    Normalizers.checkDefined(root);
  }

  /** Throws a 400 if the mapping has a type that some node of {@code cluster} cannot read. */
  public void checkFeatureLevel(ClusterInfo cluster) {
    if (!Capability.EXPORTED_TEMPLATES.isActive(cluster)) {
      checkEarlierTypes(root);
      root.path("dynamic_templates")
          .forEach(named -> named.forEach(template -> checkEarlierTypes(template.path("mapping"))));
    }
  }

  /** Returns a parameter of a leaf field's definition, or a missing node. */
  public JsonNode getParameter(MappedField field, String name) {
    JsonNode definition = root;
    for (String component : splitPath(getDeclaredName(field))) {
      definition =
          definition.path(definition.has("fields") ? "fields" : "properties").path(component);
    }
    return definition.path(name);
  }

  /**
   * Returns whether a primary accepts a malformed value of {@code field}. Copies skip every such
   * value, so the log needs no record of the index setting.
   */
  public boolean ignoresMalformed(MappedField field, Map<String, String> settings) {
    return field.ignoreMalformed()
        || ("true".equals(settings.get(IGNORE_MALFORMED_SETTING))
            && MappingNormalizer.takesIgnoreMalformed(field.type())
            && getParameter(field, "ignore_malformed").isMissingNode());
  }

  /** Returns the leaf field, multi-field, alias or flattened key with this full dotted name. */
  public @Nullable MappedField findField(String name) {
    MappedField field = fieldsByName.get(name);
    return field != null ? field : findDerivedField(name);
  }

  /** Returns the name of the column that a request's {@code name} reads. */
  public String resolveColumn(String name) {
    MappedField field = findField(name);
    return field == null ? name : field.columnName();
  }

  /** Returns the fields, multi-fields and aliases that a pattern can select. */
  public List<MappedField> listVisibleFields() {
    return Stream.concat(
            fields.stream(),
            pathsByAlias.keySet().stream()
                .flatMap(name -> Stream.ofNullable(aliasesByName.get(name))))
        .filter(field -> !field.isHidden())
        .toList();
  }

  /**
   * Returns a mapping under which each unmapped path of {@code namesByPath} gets the dynamic
   * template of that name, whatever its conditions are. Returns this one if all are mapped.
   */
  public Mapping preferTemplates(Map<String, String> namesByPath) {
    ArrayNode templates = Json.MAPPER.createArrayNode();
    namesByPath.forEach(
        (path, name) -> {
          if (findField(path) == null && findObject(path) == null) {
            templates
                .addObject()
                .putObject(name)
                .put("path_match", path)
                .set("mapping", findTemplate(path, name));
          }
        });
    if (templates.isEmpty()) {
      return this;
    }
    root.path("dynamic_templates").forEach(templates::add);
    ObjectNode copy = Json.MAPPER.createObjectNode().setAll((ObjectNode) root);
    return new Mapping(copy.set("dynamic_templates", templates), listFieldNames());
  }

  public @Nullable ObjectField findObject(String name) {
    return objectsByName.get(name);
  }

  public ObjectField getRootObject() {
    return Objects.requireNonNull(objectsByName.get(""));
  }

  public MappedField getField(int ordinal) {
    return fieldsByOrdinal[ordinal];
  }

  /** Returns the leaf fields and multi-fields, by ordinal. */
  public List<MappedField> listFields() {
    return fields;
  }

  /** Returns the greatest number of multi-fields that one field has. */
  public int getMaxMultiFieldCount() {
    return maxMultiFieldCount;
  }

  public List<String> listFieldNames() {
    return fields.stream().map(MappedField::name).toList();
  }

  /** Returns the sorted names of the objects with {@code enabled: false}. */
  public List<String> listDisabledObjectNames() {
    return objectsByName.values().stream()
        .filter(object -> !object.enabled())
        .map(ObjectField::name)
        .sorted()
        .toList();
  }

  public DynamicRules getDynamicRules() {
    return new DynamicRules(root);
  }

  /** Returns the canonical JSON, as {@code GET _mapping} shows it under {@code mappings}. */
  public String toJson() {
    return json;
  }

  /** Returns the heap without the JSON, and without the fields that older instances provided. */
  public long estimateHeapBytes() {
    long byteCount = heapBytes;
    if (byteCount == 0) {
      byteCount =
          ownFieldBytes
              + MappingSize.estimateTreeBytes(root)
              + (long) MappingSize.NAME_ENTRY_BYTES * (fields.size() + objectsByName.size())
              + objectsByName.keySet().stream().mapToLong(String::length).sum()
              + aliasesByName.values().stream().mapToLong(MappingSize::estimateFieldBytes).sum();
      heapBytes = byteCount;
    }
    return byteCount;
  }

  private static Mapping parseForCache(String json) {
    return new Mapping(
        MappingNormalizer.normalizeRoot(STORED_MAPPER.readTree(json)), List.of(), json);
  }

  private static void checkEarlierTypes(JsonNode definition) {
    String typeName = MappingNormalizer.getTypeName(definition);
    boolean isNewType =
        DeclaredType.findByJsonName(typeName) != null
            || typeName.equals(FieldType.UNSIGNED_LONG.getJsonName())
            || typeName.equals(MappingNormalizer.NESTED_TYPE)
            || typeName.equals(MappingNormalizer.ALIAS_TYPE);
    String newName =
        isNewType
            ? typeName
            : Stream.of(
                    MappingNormalizer.SOURCE_HINT,
                    Normalizers.PARAMETER,
                    Normalizers.FILTERS_PARAMETER)
                .filter(definition::has)
                .findFirst()
                .orElse(null);
    if (newName != null) {
      throw ConvoyException.illegalArgument(
          "[%s] is not available until every node has been upgraded".formatted(newName));
    }
    definition.path("properties").forEach(Mapping::checkEarlierTypes);
    definition.path("fields").forEach(Mapping::checkEarlierTypes);
  }

  private static Rounding createRounding(JsonNode definition) {
    if (definition.has("scaling_factor")) {
      return new Rounding.Scaled(definition.get("scaling_factor").asDouble());
    }
    return DeclaredType.findByJsonName(definition.path("type").asString())
            == DeclaredType.HALF_FLOAT
        ? new Rounding.Half()
        : Rounding.NONE;
  }

  /** Returns this instance if nothing changes. Existing fields keep their ordinals. */
  private Mapping mergeWith(MappingMerger merger, Mapping update) {
    JsonNode merged = merger.mergeField("", root, update.root);
    return merged.equals(root) ? this : new Mapping(merged, listFieldNames());
  }

  private void addObject(
      String path, JsonNode definition, Dynamic inherited, Map<String, Integer> ordinals) {
    String dynamicName = definition.path("dynamic").asString(inherited.name());
    var dynamic = Dynamic.valueOf(dynamicName.toUpperCase(Locale.ROOT));
    boolean isNested = !MappingNormalizer.getTypeName(definition).equals("object");
    var object =
        new ObjectField(
            path, dynamic, definition.path("enabled").asBoolean(true) && !isNested, isNested);
    objectsByName.put(path, object);
    for (var entry : definition.path("properties").properties()) {
      String childPath = object.resolvePath(entry.getKey());
      if (MappingNormalizer.isObjectField(entry.getValue())) {
        addObject(childPath, entry.getValue(), dynamic, ordinals);
      } else if (MappingNormalizer.getTypeName(entry.getValue())
          .equals(MappingNormalizer.ALIAS_TYPE)) {
        pathsByAlias.put(childPath, entry.getValue().path("path").asString());
      } else {
        addField(childPath, entry.getValue(), ordinals);
      }
    }
  }

  private MappedField addField(String path, JsonNode definition, Map<String, Integer> ordinals) {
    int ordinal = ordinals.computeIfAbsent(path, _ -> ordinals.size());
    var multiFields = new ArrayList<MappedField>();
    for (var entry : definition.path("fields").properties()) {
      multiFields.add(addField((path + "." + entry.getKey()).intern(), entry.getValue(), ordinals));
    }
    String typeName = definition.path("type").asString();
    boolean isBinary = DeclaredType.findByJsonName(typeName) == DeclaredType.BINARY;
    Conversion conversion = createConversion(definition);
    boolean isFlattened = conversion instanceof Conversion.Flattened;
    boolean hasNanos = conversion instanceof Conversion.NanosDate;
    String analyzerName = definition.path("analyzer").asString(Analyzers.STANDARD);
    JsonNode format = definition.get("format");
    JsonNode nullValue = definition.get("null_value");
    var field =
        new MappedField(
            path,
            path,
            ordinal,
            Objects.requireNonNull(DeclaredType.findIndexedType(typeName)),
            definition.path("index").asBoolean(!isBinary),
            definition.path("doc_values").asBoolean(!isBinary && !isFlattened),
            definition.path("ignore_above").asInt(isBinary ? 0 : Integer.MAX_VALUE),
            format != null
                ? DateFormat.of(format.asString())
                : hasNanos ? DateFormat.DEFAULT_NANOS : DateFormat.DEFAULT,
            analyzerName,
            definition.path("search_analyzer").asString(analyzerName),
            createRounding(definition),
            conversion,
            definition.path("coerce").asBoolean(true),
            definition.path("ignore_malformed").asBoolean(false),
            nullValue == null ? null : MappingNormalizer.formatValue(nullValue),
            List.copyOf(multiFields));
    field = registerField(hasNanos ? addNanosColumn(field, ordinals) : field);
    if (isFlattened) {
      flattenedFields.add(field);
    }
    return field;
  }

  /** Returns the instance that this mapping holds for {@code field}. */
  @SuppressWarnings("ReferenceEquality") // The interner returns its argument only if that is new.
  private MappedField registerField(MappedField field) {
    MappedField shared = sharesFields ? SHARED_FIELDS.intern(field) : field;
    if (shared == field) {
      ownFieldBytes += MappingSize.estimateFieldBytes(field);
    }
    fieldsByName.put(shared.name(), shared);
    return shared;
  }

  /** Returns {@code field} with its hidden column as a further multi-field. */
  private MappedField addNanosColumn(MappedField field, Map<String, Integer> ordinals) {
    String name = field.name() + Conversion.NanosDate.SUFFIX;
    int ordinal = ordinals.computeIfAbsent(name, _ -> ordinals.size());
    MappedField hidden =
        registerField(
            field.derive(
                name,
                name,
                ordinal,
                FieldType.LONG,
                field.dateFormat(),
                new Conversion.NanosDate(true),
                List.of()));
    return field.derive(
        field.name(),
        field.name(),
        field.ordinal(),
        field.type(),
        field.dateFormat(),
        field.conversion(),
        Stream.concat(field.multiFields().stream(), Stream.of(hidden)).toList());
  }

  private void addAlias(String name, String path) {
    for (String suffix : List.of("", Conversion.NanosDate.SUFFIX)) {
      MappedField target = fieldsByName.get(path + suffix);
      if (target != null) {
        MappedField alias =
            target.derive(
                name + suffix,
                target.name(),
                target.type(),
                target.dateFormat(),
                target.conversion());
        aliasesByName.put(alias.name(), alias);
        if (alias.conversion() instanceof Conversion.Flattened) {
          flattenedFields.add(alias);
        }
      }
    }
  }

  private @Nullable MappedField findDerivedField(String name) {
    for (MappedField parent : flattenedFields) {
      int length = parent.name().length();
      if (name.length() > length + 1
          && name.charAt(length) == '.'
          && name.startsWith(parent.name())) {
        return parent.derive(
            name,
            parent.columnName(),
            parent.type(),
            parent.dateFormat(),
            new Conversion.Flattened(name.substring(length + 1)));
      }
    }
    return aliasesByName.get(name);
  }

  private JsonNode findTemplate(String path, String name) {
    for (JsonNode namedTemplate : root.path("dynamic_templates")) {
      if (namedTemplate.has(name)) {
        return namedTemplate.path(name).path("mapping");
      }
    }
    throw createParsingError(
        "Can't find dynamic template [%s] for field [%s]".formatted(name, path));
  }

  /** Returns the path of the definition that gives {@code field} its parameters. */
  private static String getDeclaredName(MappedField field) {
    String name = field.columnName();
    return field.isHidden()
        ? name.substring(0, name.length() - Conversion.NanosDate.SUFFIX.length())
        : name;
  }

  private static Conversion createConversion(JsonNode definition) {
    DeclaredType type = DeclaredType.findByJsonName(definition.path("type").asString());
    if (type == DeclaredType.DATE_NANOS) {
      return new Conversion.NanosDate(false);
    }
    if (type != null && type.isFlattened()) {
      return new Conversion.Flattened("");
    }
    if (definition.has("value")) {
      return new Conversion.Constant(definition.path("value").asString());
    }
    return definition.has(Normalizers.PARAMETER)
        ? Normalizers.createConversion(definition)
        : Conversion.NONE;
  }
}
