package support;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.*;

/** A growable list. */
@SuppressWarnings("unchecked")
public class Vec<T> implements Iterable<T> {
  private Object[] items = new Object[2];
  private int size;

  @SafeVarargs
  public static <T> Vec<T> of(T... items) {
    Vec<T> vec = new Vec<>();
    for (T item : items) vec.add(item);
    return vec;
  }

  public int size() {
    return size;
  }

  public T get(int index) {
    if (index < 0 || index >= size) throw new IndexOutOfBoundsException(index);
    return (T) items[index];
  }

  public void add(T item) {
    if (size == items.length) items = Arrays.copyOf(items, size * 2);
    items[size++] = item;
  }

  public T remove(int index) {
    T item = get(index);
    System.arraycopy(items, index + 1, items, index, --size - index);
    items[size] = null;
    return item;
  }

  public <R> Vec<R> map(Function<? super T, ? extends R> f) {
    Vec<R> result = new Vec<>();
    forEach(item -> result.add(f.apply(item)));
    return result;
  }

  public Vec<T> filter(Predicate<? super T> keep) {
    Vec<T> result = new Vec<>();
    for (T item : this) if (keep.test(item)) result.add(item);
    return result;
  }

  public <R> R fold(R first, BiFunction<R, ? super T, R> f) {
    R value = first;
    for (T item : this) value = f.apply(value, item);
    return value;
  }

  public Vec<T> sorted(Comparator<? super T> order) {
    Vec<T> copy = map(item -> item);
    Arrays.sort((T[]) copy.items, 0, size, order);
    return copy;
  }

  public T[] toArray(IntFunction<T[]> make) {
    T[] array = make.apply(size);
    Arrays.setAll(array, this::get);
    return array;
  }

  @Override
  public Iterator<T> iterator() {
    return new Iterator<>() {
      int next;

      @Override
      public boolean hasNext() {
        return next < size;
      }

      @Override
      public T next() {
        return get(next++);
      }
    };
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Vec<?> vec && Arrays.equals(items, 0, size, vec.items, 0, vec.size);
  }

  @Override
  public int hashCode() {
    return fold(1, (hash, item) -> 31 * hash + Objects.hashCode(item));
  }

  @Override
  public String toString() {
    return Arrays.toString(Arrays.copyOf(items, size));
  }
}
