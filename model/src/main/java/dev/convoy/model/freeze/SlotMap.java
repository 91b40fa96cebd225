package dev.convoy.model.freeze;

import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;

/**
 * An unmodifiable view of the entries of {@link IndexSlot}s in one role, in the order of the keys.
 */
@SuppressWarnings("JdkObsolete") // Readers need only ranges, which NavigableMap would triple.
final class SlotMap<K> extends AbstractMap<K, IndexInfo> implements SortedMap<K, IndexInfo> {
  final PSortedMap<K, IndexSlot> slots;
  private final FollowInfo role;

  SlotMap(PSortedMap<K, IndexSlot> slots, FollowInfo role) {
    this.slots = slots;
    this.role = role;
  }

  @Override
  public @Nullable IndexInfo get(Object key) {
    IndexSlot slot = slots.get(key);
    return slot == null ? null : slot.getIndex(role);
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
  public Set<Map.Entry<K, IndexInfo>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return slots.size();
      }

      @Override
      public Iterator<Map.Entry<K, IndexInfo>> iterator() {
        Iterator<Map.Entry<K, IndexSlot>> entries = slots.entrySet().iterator();
        return new Iterator<>() {
          @Override
          public boolean hasNext() {
            return entries.hasNext();
          }

          @Override
          public Map.Entry<K, IndexInfo> next() {
            Map.Entry<K, IndexSlot> entry = entries.next();
            return Map.entry(entry.getKey(), entry.getValue().getIndex(role));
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
  public SortedMap<K, IndexInfo> subMap(K fromKey, K toKey) {
    return new SlotMap<>(slots.subMap(fromKey, toKey), role);
  }

  @Override
  public SortedMap<K, IndexInfo> headMap(K toKey) {
    return new SlotMap<>(slots.headMap(toKey), role);
  }

  @Override
  public SortedMap<K, IndexInfo> tailMap(K fromKey) {
    return new SlotMap<>(slots.tailMap(fromKey), role);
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
