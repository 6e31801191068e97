package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.util.HexFormat;

/** Where {@code java src/shop/Main.java} looks for other sources: above the file's package. */
final class SourceRoot {
  private static final int ESCAPE_DIGITS = 4;

  private SourceRoot() {}

  static File of(File main) throws IOException {
    File root = new File(main.toURI().normalize()).getParentFile();
    String text = main.isFile() ? new String(new Region(main).read(0, main.length()), UTF_8) : "";
    for (int up = packageDepth(unescaped(text).replace('\r', '\n'));
        up > 0 && root.getParentFile() != null;
        up--) {
      root = root.getParentFile();
    }
    return root;
  }

  /** The compiler reads Unicode escapes first of all. */
  private static String unescaped(String text) {
    StringBuilder plain = new StringBuilder();
    for (int at = 0; at < text.length(); ) {
      int digits = at + 1;
      while (text.charAt(at) == '\\' && text.startsWith("u", digits)) {
        digits++;
      }
      if (digits > at + 1 && isHex(text, digits)) {
        plain.append((char) HexFormat.fromHexDigits(text, digits, digits + ESCAPE_DIGITS));
        at = digits + ESCAPE_DIGITS;
      } else {
        int end = at + (text.startsWith("\\\\", at) ? 2 : 1);
        plain.append(text, at, end);
        at = end;
      }
    }
    return plain.toString();
  }

  private static boolean isHex(String text, int start) {
    int end = start;
    while (end < text.length() && HexFormat.isHexDigit(text.charAt(end))) {
      end++;
    }
    return end - start >= ESCAPE_DIGITS;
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
