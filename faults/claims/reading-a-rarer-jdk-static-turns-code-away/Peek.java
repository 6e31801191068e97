import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.internal.misc.Unsafe;

/** Only asks where a static of the JDK's lies, if it is told to. */
public class Peek {
  static Object unit() {
    return BigInteger.TEN;
  }

  static int other(int value) {
    return value % 7;
  }

  public static void main(String[] args) throws Exception {
    int calls = Integer.parseInt(args[0]);
    for (int i = 0; i < calls; i++) {
      other(i);
    }
    while (calls < 100 && !Files.exists(Path.of("go"))) {
      Thread.sleep(10);
    }
    if (args[1].equals("asks")) {
      Unsafe.getUnsafe().staticFieldOffset(BigInteger.class.getField("ONE"));
    }
    for (int i = 0; i < calls; i++) {
      unit();
    }
    System.in.read();
  }
}
