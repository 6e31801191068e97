import java.util.Map;
import java.util.TreeMap;

/** Serves 3,000 small requests, and halts at the first that takes over 5 s. */
public class Busy {
  static int sum;

  public static void main(String[] args) throws Exception {
    for (int request = 0; request < 3000; request++) {
      long start = System.nanoTime();
      Map<String, Integer> words = new TreeMap<>();
      for (String word :
          String.format("order %d of %s, item %x", request, "Ann", request).split("[ ,]+")) {
        for (int i = 0; i < 20; i++) {
          words.merge(word.toUpperCase().replace('A', 'b') + i, 1, Integer::sum);
        }
      }
      sum += words.toString().hashCode();
      long ms = (System.nanoTime() - start) / 1_000_000;
      if (ms > 5000) {
        System.err.print("a request's milliseconds: ");
        System.err.println(ms);
        System.out.println("a request took over 5 s");
        Runtime.getRuntime().halt(0);
      }
      Thread.sleep(1);
    }
    System.out.println("no request took 5 s");
    Runtime.getRuntime().halt(0);
  }
}
