/** Answers a bad request with the exception's message, as many error handlers do. */
public class Lookup {
  static final int[] TABLE = {1, 2, 3};

  static int size(Object name, int index, int divisor) {
    return ((String) name).length() + TABLE[index] / divisor;
  }

  static String handle(int kind) {
    try {
      return "ok "
          + size(
              kind == 1 ? null : kind == 2 ? (Object) 7 : "abc",
              kind == 3 ? 9 : 1,
              kind == 4 ? 0 : 1);
    } catch (RuntimeException e) {
      String message = e.getMessage() == null ? "no message" : "a message";
      return e.getClass().getSimpleName()
          + ", "
          + message
          + ", "
          + e.getStackTrace().length
          + " frames";
    }
  }

  public static void main(String[] args) throws Exception {
    int calls = Integer.parseInt(args[0]), badEvery = Integer.parseInt(args[1]);
    for (int i = 0; i < calls; i++) {
      handle(badEvery > 0 ? i % badEvery : 0);
    }
    System.in.read();
    for (int kind = 0; kind < 5; kind++) {
      System.out.println(handle(kind));
    }
  }
}
