/** Builds a text in a loop that also multiplies doubles. C2 makes no vectors of that loop. */
public class Bill {
  static String lines(String[] names, double rate) {
    StringBuilder text = new StringBuilder();
    for (String name : names) text.append(name).append((long) (name.length() * rate));
    return text.toString();
  }

  public static void main(String[] a) throws Exception {
    String[] names = {"tea", "coffee", "water"};
    for (int i = 0; i < 5; i++) lines(names, i);
    System.in.read();
    long sum = 0;
    for (int i = 0; i < 300_000; i++) sum += lines(names, i * 0.5).length();
    System.out.println(sum);
  }
}
