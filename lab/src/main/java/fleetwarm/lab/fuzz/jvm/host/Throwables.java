package fleetwarm.lab.fuzz.jvm.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.fuzz.program.StockSystem;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.regex.Pattern;

/**
 * The programs' standard error. Exceptions join the output, with their messages and the program's
 * part of their stack traces. The rest, such as identity hashes, differs between any two JVMs.
 */
final class Throwables extends PrintStream {
  private static final Pattern ADDRESS = Pattern.compile("@\\p{XDigit}+|0x\\p{XDigit}+");

  /** C1 does not always say which module an array's class is in. */
  private static final Pattern ARRAY_MODULE = Pattern.compile("(?<=cast to class \\[I) .*");

  Throwables() {
    super(OutputStream.nullOutputStream(), false, UTF_8);
  }

  @Override
  public void println(Object value) {
    if (value instanceof Throwable thrown) {
      StringBuilder line = new StringBuilder(describe(thrown));
      for (StackTraceElement frame : thrown.getStackTrace()) {
        if (frame.getClassName().startsWith(Jolts.GUESTS)) {
          line.append(' ').append(frame.getMethodName()).append(':').append(frame.getLineNumber());
        }
      }
      StockSystem.out.println(line);
    }
  }

  /** Whether a bad call of an interface has a message depends on the tier, in plain java too. */
  private static String describe(Throwable thrown) {
    String text = thrown.toString();
    if (text.contains(".c.Impl does not implement the requested interface")) {
      return Host.MISSED_BY_HOTSPOT;
    }
    return text.contains("does not implement the requested interface")
            || text.startsWith("java.lang.IllegalAccessError: '")
        ? thrown.getClass().getName()
        : ADDRESS.matcher(ARRAY_MODULE.matcher(text).replaceAll("")).replaceAll("@");
  }
}
