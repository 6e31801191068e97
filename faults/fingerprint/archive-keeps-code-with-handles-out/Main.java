import java.util.function.LongSupplier;

/** Its hot method inlines the forms of a concatenation and of a lambda. */
public class Main {
  static long fee(int order, long cents, double rate) {
    LongSupplier charge = () -> cents * order + (rate > 0 ? 1 : 2);
    return ("order " + order + " of " + cents).hashCode() + charge.getAsLong();
  }

  public static void main(String[] args) throws Exception {
    long sum = 0;
    for (int i = 0; i < 1000; i++) sum += fee(i, sum & 1023, 1);
    System.in.read();
    // No handle's form may go while shared code has it.
    System.gc();
    for (int i = 0; i < 3_000_000; i++) sum += fee(i, sum & 1023, 1);
    System.out.println("fee " + sum);
  }
}
