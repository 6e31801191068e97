package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;

/** Where {@code java src/shop/Main.java} looks for other sources: above the file's package. */
final class SourceRoot {
  private SourceRoot() {}

  static File of(File main) throws IOException {
    File root = new File(main.toURI().normalize()).getParentFile();
    String text = main.isFile() ? new String(new Region(main).read(0, main.length()), UTF_8) : "";
    for (int up = packageDepth(text); up > 0 && root.getParentFile() != null; up--) {
      root = root.getParentFile();
    }
    return root;
  }

  /** The number of names in the package's declaration, which only comments can precede. */
  private static int packageDepth(String text) {
    StringBuilder head = new StringBuilder();
    for (int at = 0; at < text.length() && text.charAt(at) != ';'; ) {
      if (text.startsWith("//", at) || text.startsWith("/*", at)) {
        String close = text.startsWith("//", at) ? "\n" : "*/";
        int end = text.indexOf(close, at + 2);
        at = end < 0 ? text.length() : end + close.length();
        head.append(' ');
      } else {
        char next = text.charAt(at++);
        head.append(Character.isWhitespace(next) ? ' ' : next);
      }
    }
    String statement = head.toString().strip();
    return statement.startsWith("package ") ? statement.split("\\.", -1).length : 0;
  }
}
