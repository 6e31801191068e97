import java.io.File;
import java.lang.instrument.Instrumentation;
import java.lang.invoke.MethodType;
import java.util.concurrent.ConcurrentHashMap;
import jdk.internal.misc.Unsafe;

/**
 * Leaves the JDK's shared maps as a lost race does, so that whoever adds to one next takes the
 * loser's path. Then it makes the file args[0], and waits for its input. It is an idle agent too.
 */
public class Raced {
  static final Unsafe UNSAFE = Unsafe.getUnsafe();

  public static void premain(String option, Instrumentation instrumentation) {}

  static int tally(int count) {
    return count * 3 + 7;
  }

  static Object read(Object holder, Class<?> type, String field) {
    return UNSAFE.getReference(holder, UNSAFE.objectFieldOffset(type, field));
  }

  static void markAsRaced(Object map) throws ClassNotFoundException {
    Class<?> cell = Class.forName("java.util.concurrent.ConcurrentHashMap$CounterCell");
    long cells = UNSAFE.objectFieldOffset(ConcurrentHashMap.class, "counterCells");
    UNSAFE.compareAndSetReference(map, cells, null, java.lang.reflect.Array.newInstance(cell, 2));
  }

  public static void main(String[] args) throws Exception {
    for (int i = Integer.parseInt(args[1]); i > 0; i--) {
      tally(i);
    }
    Object locks = read(ClassLoader.getPlatformClassLoader(), ClassLoader.class, "parallelLockMap");
    Object set = read(MethodType.class, MethodType.class, "internTable");
    Object keys = read(set, set.getClass(), "map");
    Object types = read(keys, keys.getClass(), "map");
    // This thread must have loaded all that it needs by the time that it marks a map.
    File marked = new File(args[0]);
    marked.delete();
    System.in.available();
    markAsRaced(new ConcurrentHashMap<>());
    markAsRaced(locks);
    if (args.length > 2) {
      markAsRaced(types);
    }
    marked.createNewFile();
    System.in.read();
  }
}
