package fleetwarm.hotspot.secrets;

import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The class files that were used of late. It has two generations, and drops the older when the
 * younger is full. It keeps no class from being unloaded.
 */
final class Shelf {
  private static final int GENERATION_BYTES = 350_000;

  private Map<Class<?>, ParsedClass> young = new WeakHashMap<>();
  private Map<Class<?>, ParsedClass> old = new WeakHashMap<>();
  private int youngBytes;

  @Nullable ParsedClass get(Class<?> type) {
    ParsedClass file = young.get(type);
    if (file == null) {
      file = old.remove(type);
      if (file != null) {
        put(type, file);
      }
    }
    return file;
  }

  void put(Class<?> type, ParsedClass file) {
    if (youngBytes > GENERATION_BYTES) {
      old = young;
      young = new WeakHashMap<>();
      youngBytes = 0;
    }
    young.put(type, file);
    youngBytes += file.size();
  }

  void remove(Class<?> type) {
    young.remove(type);
    old.remove(type);
  }

  void clear() {
    young.clear();
    old.clear();
    youngBytes = 0;
  }
}
