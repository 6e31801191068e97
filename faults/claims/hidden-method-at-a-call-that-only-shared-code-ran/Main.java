/** The argument is the number of calls before the input ends. */
public class Main {
  interface Fee {
    int of(int amount);
  }

  static int charge(Fee fee, int amount) {
    return amount < 100 ? 0 : fee.of(amount);
  }

  public static void main(String[] args) throws Exception {
    Fee[] fees = {a -> 1, a -> 2, a -> 3, a -> 4, a -> 5, a -> 6, a -> 7, a -> 8, a -> 9};
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      charge(fees[i % fees.length], i % 200);
    }
    System.in.read();
    charge(fees[0], 100);
    try {
      charge(new Legacy(), 100);
    } catch (IllegalAccessError e) {
      System.out.println(e.getMessage() + ", in " + e.getStackTrace()[0].getMethodName());
    }
  }
}
