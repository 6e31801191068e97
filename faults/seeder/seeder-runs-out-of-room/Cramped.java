import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;

/**
 * Gets hot, and once its input ends fills its heap or its code cache, and works on. It ends once
 * its standard error has args[2].
 */
public class Cramped {
  static Object[] held;

  static int tally(int count) {
    return count * 31 + 7;
  }

  static int work(int calls) {
    int sum = 0;
    for (int i = 0; i < calls; i++) sum += tally(i);
    return sum;
  }

  static void hold(long ms) {
    long end = System.nanoTime() + ms * 1_000_000;
    do LockSupport.parkNanos(10_000_000);
    while (System.nanoTime() < end);
  }

  static void fillHeap(boolean really) {
    try {
      if (!really) throw new OutOfMemoryError();
      // Each part takes one of G1's regions, so that none is left for small objects either.
      held = new Object[100];
      for (int i = 0; ; i++) held[i] = new byte[1_000_000];
    } catch (OutOfMemoryError full) {
      hold(really ? 3000 : 0);
      held = null;
    }
  }

  static class Bulk implements IntUnaryOperator {
    @Override
    public int applyAsInt(int i) {
      StringBuilder text = new StringBuilder().append(i).append(1L).append(1.0).append(true);
      return List.of(i, i + 1).hashCode() + List.of(i + 2L, i + 3L, text.append(i)).size();
    }
  }

  /** Has the JVM compile copies of a class, until its log says that it can no more. */
  static void fillCodeCache() throws Exception {
    byte[] file = Cramped.class.getResourceAsStream("Cramped$Bulk.class").readAllBytes();
    while (!Files.readString(Path.of("code.log")).contains("is full")) {
      Lookup copy = MethodHandles.lookup().defineHiddenClass(file, true, ClassOption.STRONG);
      IntUnaryOperator bulk =
          (IntUnaryOperator) copy.lookupClass().getDeclaredConstructor().newInstance();
      for (int call = 0; call < 400; call++) bulk.applyAsInt(call);
    }
  }

  public static void main(String[] args) throws Exception {
    fillHeap(false);
    do {
      work(Integer.parseInt(args[1]));
      hold(50);
    } while (Files.exists(Path.of("unsaved")));
    System.in.read();
    if (args[0].equals("heap")) fillHeap(true);
    if (args[0].equals("code")) fillCodeCache();
    System.out.println(work(3_000_000));
    while (args.length > 2 && !Files.readString(Path.of("got.err")).contains(args[2])) hold(100);
  }
}
