package fleetwarm.app;

/** Escapes control characters, so that a guest's text cannot act on a terminal or forge a log. */
public final class PlainText {
  private PlainText() {}

  public static String line(String text) {
    return lines(text).replace("\n", "\\x0a");
  }

  static String lines(String text) {
    StringBuilder plain = new StringBuilder();
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      boolean control = Character.isISOControl(next) && next != '\n';
      plain.append(control ? "\\x%02x".formatted((int) next) : next);
    }
    return plain.toString();
  }
}
