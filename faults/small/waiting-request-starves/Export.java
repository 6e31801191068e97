/** Answers with as many letters as it is asked for. */
public class Export {
  public static String handle(String request) {
    return "x".repeat(Integer.parseInt(request));
  }
}
