package fleetwarm.hotspot.instance;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The classes that a loader has without having been asked for them, as from {@code
 * Lookup.defineClass}. {@code findLoadedClass} would load a class from the AOT cache, and {@code
 * getName} would intern. Any thread may use it.
 */
final class MadeClasses {
  private final long klassAt = Raw.i4(VmTables.offset("java_lang_Class::_klass_offset"));
  private final long nameAt = VmTables.offset("Klass::_name");
  private final long lengthAt = VmTables.offset("Symbol::_length");
  private final long textAt = VmTables.offset("Symbol::_body");

  private final List<?> defined;
  private final Map<String, ?> asked;
  private final Map<String, Object> made = new ConcurrentHashMap<>();

  /** So many of the defined classes are sorted. A race only has some sorted twice. */
  private volatile int sorted;

  MadeClasses(ClassLoader loader, Map<String, ?> asked) {
    defined = (List<?>) ClassPath.read(loader, ClassLoader.class, "classes");
    this.asked = asked;
  }

  boolean has(String name) {
    for (int next = sorted; ; sorted = ++next) {
      Object type;
      synchronized (defined) {
        type = next < defined.size() ? defined.get(next) : null;
      }
      if (type == null) {
        return made.containsKey(name);
      }
      String found = nameOf(type);
      if (!asked.containsKey(found)) {
        made.put(found, type);
      }
    }
  }

  private String nameOf(Object type) {
    long symbol = Raw.word(Raw.UNSAFE.getLong(type, klassAt) + nameAt);
    byte[] text = Raw.bytes(symbol + textAt, Raw.u2(symbol + lengthAt));
    return new String(text, UTF_8).replace('/', '.');
  }
}
