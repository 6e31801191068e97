import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;

/** An agent that notes each class that it could weave, and a service that asks which it missed. */
public class Census implements ClassFileTransformer {
  static final String[] SEEN = new String[100_000];
  static int count;
  static Class<?>[] earlier;
  static Instrumentation instrumentation;

  public static void premain(String option, Instrumentation given) {
    instrumentation = given;
    given.addTransformer(new Census());
    earlier = given.getAllLoadedClasses();
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
    synchronized (SEEN) {
      SEEN[count++] = name;
    }
    return null;
  }

  static int slot(Object any) {
    return any.hashCode() & 15;
  }

  static int tally(int count) {
    return count * 31 + 7;
  }

  public static void main(String[] args) throws Exception {
    boolean busy = args[0].equals("busy");
    Object key = busy ? new java.util.Stack<Object>() : "text";
    for (int i = 0; i < (busy ? 3_000_000 : 100); i++) {
      slot(key);
    }
    for (int i = 0; i < (busy ? 3_000_000 : 100); i++) {
      tally(i);
    }
    System.in.read();
    Class<?>[] loaded = instrumentation.getAllLoadedClasses();
    Set<String> known = new HashSet<>();
    for (Class<?> type : earlier) {
      known.add(type.getName());
    }
    synchronized (SEEN) {
      for (int i = 0, seen = count; i < seen; i++) {
        known.add(String.valueOf(SEEN[i]).replace('/', '.'));
      }
    }
    Set<String> missed = new TreeSet<>();
    for (Class<?> type : loaded) {
      boolean weavable = type.getClassLoader() == null && !type.isHidden() && !type.isArray();
      if (weavable && !known.contains(type.getName())) {
        missed.add(type.getName());
      }
    }
    System.out.println("classes of the JDK that the weaver missed: " + missed);
  }
}
