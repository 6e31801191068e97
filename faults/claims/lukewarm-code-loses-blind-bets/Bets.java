/** Has a method that is never hot, and whose array is not of exactly its declared type. */
public class Bets {
  static void lukewarm(Number[] numbers, Number number) {
    numbers[0] = number;
  }

  static int call(int times) {
    Integer[] numbers = new Integer[1];
    for (int i = 0; i < times; i++) lukewarm(numbers, i);
    return numbers[0];
  }

  public static void main(String[] args) throws Exception {
    call(Integer.parseInt(args[0]));
    System.in.read();
    System.out.println(call(100));
    try {
      if (args[1].equals("store")) lukewarm(new Long[1], 1);
    } catch (ArrayStoreException e) {
      System.out.println(e + " at " + e.getStackTrace()[0]);
    }
  }
}
