package fleetwarm.runtime.library;

import fleetwarm.runtime.model.GuestObject;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A guest's identity hash codes. They come from one sequence in the order of first request, so they
 * are the same in every run and every tier.
 */
final class IdentityHashes {
  private final Map<Key, Integer> others = new HashMap<>();
  private final ReferenceQueue<Object> collected = new ReferenceQueue<>();
  private int state = 0x2545F491;

  int of(Object value) {
    if (value instanceof GuestObject object) {
      if (object.identityHash == 0) {
        object.identityHash = next();
      }
      return object.identityHash;
    }
    for (Reference<?> gone = collected.poll(); gone != null; gone = collected.poll()) {
      others.remove(gone);
    }
    Key key = new Key(value, collected);
    Integer hash = others.get(key);
    if (hash == null) {
      hash = next();
      others.put(key, hash);
    }
    return hash;
  }

  /** Returns the next positive number of a xorshift sequence. */
  private int next() {
    do {
      state ^= state << 13;
      state ^= state >>> 17;
      state ^= state << 5;
    } while (state <= 0);
    return state;
  }

  /** Stands for a value by its identity, without keeping it alive. */
  private static final class Key extends WeakReference<Object> {
    private final int hostHash;

    Key(Object value, ReferenceQueue<Object> queue) {
      super(value, queue);
      hostHash = System.identityHashCode(value);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      Object value = get();
      return value != null && other instanceof Key key && key.refersTo(value);
    }

    @Override
    public int hashCode() {
      return hostHash;
    }
  }
}
