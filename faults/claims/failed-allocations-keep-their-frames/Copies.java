import java.lang.reflect.Array;
import java.util.Arrays;

/** Asks for more than the heap has, in ways of which C2 makes a bare allocation. */
public class Copies {
  static Object cloned(byte[] bytes) {
    return bytes.clone();
  }

  static Object range(byte[] bytes) {
    return Arrays.copyOfRange(new String[] {"a"}, 0, bytes.length);
  }

  static Object reflected(byte[] bytes) {
    return Array.newInstance(long.class, bytes.length);
  }

  static Object joined(String text) {
    return text.concat(text);
  }

  static Object built(String text) {
    return new StringBuilder().append(text).append(text).toString();
  }

  static Object make(char way, byte[] bytes, String text) {
    return switch (way) {
      case 'c' -> cloned(bytes);
      case 'r' -> range(bytes);
      case 'f' -> reflected(bytes);
      case 'j' -> joined(text);
      default -> built(text);
    };
  }

  public static void main(String[] args) throws Exception {
    for (int i = 5 * Integer.parseInt(args[0]); i > 0; i--) {
      make("crfjb".charAt(i % 5), new byte[1 + i % 7], "text");
    }
    System.in.read();
    byte[] bytes = new byte[args[1].contains("c") ? 300 << 20 : 0];
    String text = "x".repeat((300 << 20) - bytes.length);
    for (char way : args[1].toCharArray()) {
      try {
        make(way, bytes, text);
      } catch (OutOfMemoryError e) {
        System.out.println(e + " at " + Arrays.toString(e.getStackTrace()));
      }
    }
  }
}
