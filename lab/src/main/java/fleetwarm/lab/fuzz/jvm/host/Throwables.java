package fleetwarm.lab.fuzz.jvm.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.fuzz.program.StockSystem;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The programs' standard error. Exceptions join the output, with their messages and the program's
 * part of their stack traces. The rest, such as identity hashes, differs between any two JVMs.
 */
final class Throwables extends PrintStream {
  private static final Pattern ADDRESS = Pattern.compile("@\\p{XDigit}+|0x\\p{XDigit}+");

  /** C1 does not always say which module an array's class is in. */
  private static final Pattern ARRAY_MODULE = Pattern.compile("(?<=cast to class \\[I) .*");

  /**
   * If a receiver has no one method for a call of an interface, JDK 21's interpreter throws the
   * first of these. Plain java's compiled code mostly calls a method that the VM has put in its
   * place, which throws one of the others.
   */
  private static final Pattern NO_METHOD =
      Pattern.compile(
          "java.lang.(?:AbstractMethodError: Receiver class \\S+ does not define .* (\\w+)\\(.*"
              + "|AbstractMethodError: Method \\S+\\.(\\w+)\\(\\S+ is abstract"
              + "|IncompatibleClassChangeError: Conflicting default methods: .*\\.(\\w+))");

  private static final boolean IS_JDK_21 = Runtime.version().feature() == 21;

  Throwables() {
    super(OutputStream.nullOutputStream(), false, UTF_8);
  }

  @Override
  public void println(Object value) {
    if (value instanceof Throwable thrown) {
      Matcher lack = NO_METHOD.matcher(thrown.toString());
      boolean lacksMethod = IS_JDK_21 && lack.matches();
      StringBuilder line =
          new StringBuilder(
              lacksMethod ? lack.replaceAll("no method for $1$2$3") : describe(thrown));
      for (StackTraceElement frame : thrown.getStackTrace()) {
        if (frame.getClassName().startsWith(Jolts.GUESTS)
            && !(lacksMethod && frame.getLineNumber() == -1)) {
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
