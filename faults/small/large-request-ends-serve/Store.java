/** Keeps its records in memory. */
public class Store {
  private static Object[] records;

  public static String handle(String request) {
    if (request.equals("clear")) {
      records = null;
    } else if (request.startsWith("add ")) {
      for (int i = 0, count = Integer.parseInt(request.substring(4)); i < count; i++) {
        records = new Object[] {records, new long[128]};
      }
    }
    return "ok";
  }
}
