package fleetwarm.lab.report;

/** Keeps text as text inside an element of HTML or SVG. */
final class Markup {
  private Markup() {}

  static String escape(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }
}
