/** Answers with as many letters as it is asked for. Spaces may follow the number. */
public class Export {
  public static String handle(String request) {
    return "x".repeat(Integer.parseInt(request.trim()));
  }
}
