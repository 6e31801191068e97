import java.util.Arrays;

public class Ledger {
  static long median(int request) {
    long[] amounts = new long[400];
    long x = request;
    for (int i = 0; i < amounts.length; i++)
      amounts[i] = (x = x * 6364136223846793005L + 1442695040888963407L) >> 24;
    Arrays.sort(amounts);
    return amounts[amounts.length / 2];
  }

  public static void main(String[] a) throws Exception {
    long sum = 0;
    for (int i = 0; i < 3; i++) sum += median(i);
    System.in.read();
    for (int i = 0; i < 20_000; i++) sum += median(i);
    System.out.println(sum);
  }
}
