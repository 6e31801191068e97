/** Which of two methods gets hot depends on a private value. */
public class Gate {
  static final boolean ODD_PIN = Integer.parseInt(System.getenv("PIN")) % 2 == 1;

  static int sum;

  static void odd(int x) {
    sum += x % 3;
  }

  static void even(int x) {
    sum += x % 5;
  }

  static void branching(int x) {
    if (ODD_PIN) {
      odd(x);
    } else {
      even(x);
    }
  }

  static void callingBoth(int x) {
    odd(x);
    even(x);
  }

  public static void main(String[] args) {
    boolean branches = args[0].equals("branching");
    for (int i = 0; i < 200_000; i++) {
      if (branches) {
        branching(i);
      } else {
        callingBoth(i);
      }
    }
  }
}
