/**
 * Once its input begins, it calls one method as often as it is told, and then makes another hot.
 */
public class Main {
  static class Late {
    static int trained(int x) {
      return x % 7 == 0 ? x * 31 : x ^ x >>> 3;
    }
  }

  static int hot(int x) {
    return x % 5 == 0 ? x * 17 : x ^ x >>> 2;
  }

  public static void main(String[] args) throws Exception {
    System.in.read();
    int sum = 0;
    for (int i = Integer.parseInt(args[0]); i > 0; i--) sum += Late.trained(i);
    for (int i = 0; i < 1_000_000; i++) sum += hot(i);
    System.in.readAllBytes();
    System.out.println(sum);
  }
}
