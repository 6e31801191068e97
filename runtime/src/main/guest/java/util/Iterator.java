package java.util;

import java.util.function.Consumer;

public interface Iterator<T> {
  boolean hasNext();

  T next();

  default void remove() {
    throw new UnsupportedOperationException("remove");
  }

  default void forEachRemaining(Consumer action) {
    Objects.requireNonNull(action);
    while (hasNext()) {
      action.accept(next());
    }
  }
}
