package fleetwarm.hotspot.aot;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.sharing.cli.Arguments;
import java.io.File;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the launcher tells {@link Prepare}: texts of the form NAME=VALUE, each ended by a NUL. An
 * option may have any bytes, so a value has one character for each byte.
 */
final class Order {
  private static final Charset OF_PATHS = Charset.forName(System.getProperty("sun.jnu.encoding"));

  private final Map<String, List<String>> values = new HashMap<>();

  Order(byte[] bytes) {
    for (String text : new String(bytes, ISO_8859_1).split("\0", -1)) {
      int equals = text.indexOf('=');
      if (equals > 0) {
        values
            .computeIfAbsent(text.substring(0, equals), name -> new ArrayList<>())
            .add(text.substring(equals + 1));
      }
    }
  }

  List<String> all(String name) {
    return values.getOrDefault(name, List.of());
  }

  /** It is empty if there is none. */
  String get(String name) {
    return String.join("", all(name));
  }

  File file(String name) throws IOException {
    return new File(decode(get(name)));
  }

  /** The path that this JVM gives to the system as those very bytes. */
  static String decode(String bytes) throws IOException {
    String path = new String(bytes.getBytes(ISO_8859_1), OF_PATHS);
    if (!encode(path).equals(bytes)) {
      throw new IOException("cannot use " + path + ": " + Arguments.NEEDS_LOCALE);
    }
    return path;
  }

  static String encode(String path) {
    return new String(path.getBytes(OF_PATHS), ISO_8859_1);
  }
}
