/** Prices each request, and exits when it is told to. */
public class Till {
  static int step(int sum, int i) {
    return sum * 31 + i;
  }

  public static String handle(String request) {
    if (request.startsWith("exit ")) System.exit(Integer.parseInt(request.substring(5)));
    int sum = 0;
    for (int i = 0; i < 200; i++) sum = step(sum, i + request.length());
    return "" + sum;
  }
}
