/** A service whose boot builds a table, and then may find that a setting is missing. */
public class Fees {
  private static final long[] TABLE = Table.build(Integer.getInteger("rows"));

  static {
    if (System.getProperty("region") == null) {
      throw new IllegalStateException("no region");
    }
  }

  public static String handle(String request) {
    return "fee " + TABLE[request.hashCode() & 1023];
  }

  private static final class Table {
    static long[] build(int rows) {
      long[] table = new long[1024];
      for (int i = 0; i < rows; i++) {
        table[i & 1023] += row(i % 20);
      }
      return table;
    }

    static long row(int n) {
      return n < 2 ? n : row(n - 1) + row(n - 2);
    }
  }
}
