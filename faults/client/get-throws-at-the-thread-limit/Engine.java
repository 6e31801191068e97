import fleetwarm.sharing.KeyedCache;
import java.util.concurrent.Callable;

/** Meets cached bytes that it cannot load, for which the client asks for other variants. */
public class Engine {
  public static void main(String[] args) throws Exception {
    if (args[0].equals("seed")) {
      KeyedCache<byte[]> words = Keyed.open(bytes -> bytes);
      words.get("free", "words"::getBytes);
      words.get("full", "words"::getBytes);
      System.out.println("saved" + words.save(60_000));
      return;
    }
    KeyedCache<Integer> cache = Keyed.open(Engine::parse);
    if (!Keyed.await(cache, "entries_received", 2, 60)) {
      throw new IllegalStateException("no pack came");
    }
    Thread.sleep(2_000); // Until the client's passing threads have ended.
    if (args[0].equals("full")) {
      ThreadLimit.impose();
    }
    String got = outcome(() -> cache.get(args[0], "7"::getBytes));
    String fresh = outcome(() -> Keyed.open(Engine::parse).get("new", "7"::getBytes));
    System.out.println("get " + got + ", new " + fresh);
  }

  static int parse(byte[] bytes) {
    return Integer.parseInt(new String(bytes));
  }

  static String outcome(Callable<Integer> call) throws Exception {
    try {
      return call.call().toString();
    } catch (OutOfMemoryError e) {
      return e.toString();
    }
  }
}
