/** Has a method that inlines another 256 times, and then a branch that only an instance takes. */
public class Wide {
  static class Rule {
    int of(int x) {
      return x;
    }
  }

  static class LateRule extends Rule {
    @Override
    int of(int x) {
      return -x;
    }
  }

  static Rule rule = new Rule();

  /** It loses its first code to a new class. */
  static int leaf(int x) {
    return rule.of(x);
  }

  /** It loses its first code at a trap. */
  static int least(int x) {
    return x < 0 ? 1 : x;
  }

  static int four(int x) {
    return leaf(x) + leaf(x) + leaf(x) + leaf(x);
  }

  static int sixteen(int x) {
    return four(x) + four(x) + four(x) + four(x);
  }

  static int sixtyFour(int x) {
    return sixteen(x) + sixteen(x) + sixteen(x) + sixteen(x);
  }

  static int root(int x, boolean isRare) {
    int sum = sixtyFour(least(x)) + sixtyFour(x) + sixtyFour(x) + sixtyFour(x);
    return isRare ? -sum : sum;
  }

  public static void main(String[] args) throws Exception {
    int rounds = Integer.parseInt(args[0]);
    for (int round = 0; round < rounds; round++) {
      for (int i = 0; i < 1000; i++) leaf(least(i));
      Thread.sleep(20); // The case is only strict if C2 compiles both before the next line.
    }
    least(new LateRule().of(1));
    for (int i = 0; i < 3 + 500 * rounds; i++) root(i, false);
    System.in.read();
    System.out.println(root(5, rounds == 0));
  }
}
