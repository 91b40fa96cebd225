package dev.convoy.index.engine.column;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.jspecify.annotations.Nullable;

/**
 * Describes a field by opening its column, which reads it from disk. Queries ask for one field by
 * name, and only the other methods open all columns.
 */
final class LazyFieldInfos extends FieldInfos {
  private final List<String> fields;
  private final BiFunction<String, Integer, FieldInfo> factory;

  LazyFieldInfos(List<String> fields, BiFunction<String, Integer, FieldInfo> factory) {
    super(new FieldInfo[0]);
    this.fields = fields;
    this.factory = factory;
  }

  @Override
  public @Nullable FieldInfo fieldInfo(String field) {
    return fieldInfo(fields.indexOf(field));
  }

  @Override
  public @Nullable FieldInfo fieldInfo(int number) {
    return number < 0 || number >= size() ? null : factory.apply(fields.get(number), number);
  }

  @Override
  public int size() {
    return fields.size();
  }

  @Override
  public Iterator<FieldInfo> iterator() {
    return loadAllFields().iterator();
  }

  @Override
  public boolean hasFreq() {
    return loadAllFields().hasFreq();
  }

  @Override
  public boolean hasPostings() {
    return loadAllFields().hasPostings();
  }

  @Override
  public boolean hasProx() {
    return loadAllFields().hasProx();
  }

  @Override
  public boolean hasNorms() {
    return loadAllFields().hasNorms();
  }

  @Override
  public boolean hasDocValues() {
    return loadAllFields().hasDocValues();
  }

  @Override
  public boolean hasPointValues() {
    return loadAllFields().hasPointValues();
  }

  private FieldInfos loadAllFields() {
    var infos = new FieldInfo[size()];
    Arrays.setAll(infos, number -> factory.apply(fields.get(number), number));
    return new FieldInfos(infos);
  }
}
