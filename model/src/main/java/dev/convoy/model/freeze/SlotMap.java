package dev.convoy.model.freeze;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;

/** An unmodifiable view of the entries that slots hold, in the order of the keys. */
@SuppressWarnings("JdkObsolete") // Readers need only ranges, which NavigableMap would triple.
public final class SlotMap<K, S, V> extends AbstractMap<K, V> implements SortedMap<K, V> {
  final PSortedMap<K, S> slots;
  private final SlotReader<K, S, V> reader;

  /** Returns a slot's entry. */
  @FunctionalInterface
  public interface SlotReader<K, S, V> {
    /** {@code isCached} is true for a lookup, and false for an iteration. */
    V readSlot(K key, S slot, boolean isCached);
  }

  public SlotMap(PSortedMap<K, S> slots, SlotReader<K, S, V> reader) {
    this.slots = slots;
    this.reader = reader;
  }

  @Override
  @SuppressWarnings("unchecked") // Only a K has a slot.
  public @Nullable V get(Object key) {
    S slot = slots.get(key);
    return slot == null ? null : reader.readSlot((K) key, slot, true);
  }

  @Override
  public V getOrDefault(Object key, V defaultValue) {
    V value = get(key);
    return value == null ? defaultValue : value;
  }

  @Override
  public boolean containsKey(Object key) {
    return slots.containsKey(key);
  }

  @Override
  public int size() {
    return slots.size();
  }

  @Override
  public Set<K> keySet() {
    return slots.keySet();
  }

  @Override
  public Set<Map.Entry<K, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return slots.size();
      }

      @Override
      public Iterator<Map.Entry<K, V>> iterator() {
        Iterator<Map.Entry<K, S>> entries = slots.entrySet().iterator();
        return new Iterator<>() {
          @Override
          public boolean hasNext() {
            return entries.hasNext();
          }

          @Override
          public Map.Entry<K, V> next() {
            Map.Entry<K, S> entry = entries.next();
            return Map.entry(
                entry.getKey(), reader.readSlot(entry.getKey(), entry.getValue(), false));
          }
        };
      }
    };
  }

  @Override
  public @Nullable Comparator<? super K> comparator() {
    return slots.comparator();
  }

  @Override
  public SortedMap<K, V> subMap(K fromKey, K toKey) {
    return new SlotMap<>(slots.subMap(fromKey, toKey), reader);
  }

  @Override
  public SortedMap<K, V> headMap(K toKey) {
    return new SlotMap<>(slots.headMap(toKey), reader);
  }

  @Override
  public SortedMap<K, V> tailMap(K fromKey) {
    return new SlotMap<>(slots.tailMap(fromKey), reader);
  }

  @Override
  public K firstKey() {
    return slots.firstKey();
  }

  @Override
  public K lastKey() {
    return slots.lastKey();
  }
}
