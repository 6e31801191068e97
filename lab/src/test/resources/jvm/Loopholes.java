import java.io.File;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.MutableCallSite;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.function.IntUnaryOperator;
import java.util.logging.LogRecord;

/** Each class has one way for code to outrun its claims. An instance has the variable OTHER. */
public class Loopholes {
  static final class Retargeted {
    static final IntUnaryOperator TWICE = i -> 2 * i;
    static final IntUnaryOperator THRICE = i -> 3 * i;
    static final MethodHandle APPLY = apply();
    static final MutableCallSite SITE = new MutableCallSite(APPLY.bindTo(TWICE));
    static final MutableCallSite TWIN = new MutableCallSite(SITE.getTarget());

    static int early(int i) throws Throwable {
      return (int) SITE.getTarget().invokeExact(i);
    }

    /** It has all the claims of the other, and some more on the target. */
    static int late(int i) throws Throwable {
      return (int) SITE.getTarget().invokeExact(i) + (int) TWIN.getTarget().invokeExact(i);
    }

    static int retarget(int i) {
      SITE.setTarget(APPLY.bindTo(THRICE));
      TWIN.setTarget(SITE.getTarget());
      System.gc();
      return 0;
    }

    private static int call(IntUnaryOperator operator, int i) {
      return operator.applyAsInt(i);
    }

    private static MethodHandle apply() {
      try {
        return MethodHandles.lookup()
            .findStatic(
                Retargeted.class,
                "call",
                MethodType.methodType(int.class, IntUnaryOperator.class, int.class));
      } catch (ReflectiveOperationException e) {
        throw new AssertionError(e);
      }
    }
  }

  static final class Host {
    static final IntUnaryOperator PLUGIN = load(System.getenv("OTHER") == null ? "one" : "other");

    static int call(int i) {
      return PLUGIN.applyAsInt(i);
    }

    private static IntUnaryOperator load(String folder) {
      try {
        ClassLoader loader = new URLClassLoader(new URL[] {new File(folder).toURI().toURL()});
        return (IntUnaryOperator) loader.loadClass("Plugin").getConstructor().newInstance();
      } catch (Exception e) {
        throw new AssertionError(e);
      }
    }
  }

  static final class Logging {
    static boolean on = System.getenv("OTHER") == null;
    static Object any = "";

    static boolean isRecord(int i) {
      return on && any instanceof LogRecord;
    }

    static int loadRecord(int i) {
      return LogRecord.class.getName().length();
    }
  }

  static class Queued {
    static Queued sole = new Queued();

    int step(int i) {
      return i + 1;
    }

    /** HotSpot drops all code that has inlined the step. */
    static int override(int i) {
      sole = Later.make();
      return 0;
    }

    /** The test has C1 compile this over and over, so that the callers wait in its queue. */
    static int slow(int i) {
      return i * i;
    }

    /*CALLERS*/
  }

  static final class Later extends Queued {
    static Queued make() {
      return new Later();
    }

    @Override
    int step(int i) {
      return i + 2;
    }
  }
}
