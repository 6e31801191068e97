package programs;

import static support.Check.*;

import java.lang.reflect.InvocationTargetException;
import java.util.*;
import java.util.function.*;
import support.*;

/** Class objects, loading by name, and settings. */
public class Reflection {
  static class Lazy {
    static {
      say("Lazy initialized");
    }
  }

  static class Throws {
    Throws() throws Exception {
      throw new Exception("from the constructor");
    }
  }

  static class BadStart {
    static {
      if (true) throw new IllegalStateException();
    }
  }

  static class NeedsArgument {
    NeedsArgument(int n) {}
  }

  static class Private {
    private Private() {}
  }

  abstract static class Abstract {}

  static class With$Dollar {}

  public static void main(String[] args) throws Exception {
    class Local {}
    Class<?>[] types = {
      Reflection.class,
      Local.class,
      new Object() {}.getClass(),
      With$Dollar[].class,
      Runnable.class,
      Vec.class,
      int[][].class,
      String[].class,
      "".getClass(),
      Class.class,
      int.class,
      Boolean.TYPE,
      void.class,
      Void.class
    };
    for (Class<?> type : types)
      say(
          type,
          type.getName(),
          type.getSimpleName(),
          type.getClassLoader() == null,
          type.isInstance("text"),
          type.isInstance(null),
          type.desiredAssertionStatus());
    ClassLoader loader = Reflection.class.getClassLoader();
    say(
        Class.forName("programs.Reflection$Lazy", false, loader),
        loader == Vec.class.getClassLoader(),
        int.class == Integer.TYPE,
        Reflection.class.getName() == "programs.Reflection");
    say(Class.forName("programs.Reflection$Lazy", true, loader));
    show(() -> Class.forName("programs.Reflection", true, null));
    show(() -> Class.forName(null));
    for (String name :
        "java.lang.String [I [[Lsupport.Vec; [LNope; [V [ int Nope support/Vec .Reflection support..Vec java.lang.Nope programs.Reflection$$Lambda$1"
            .split(" ")) {
      try {
        say(Class.forName(name));
      } catch (ClassNotFoundException e) {
        say("not found", name);
      }
    }
    String names =
        "programs.Reflection$Lazy programs.Reflection$Throws programs.Reflection$NeedsArgument programs.Reflection$Private programs.Reflection$Abstract java.lang.Runnable java.lang.Object java.lang.String java.lang.StringBuilder java.lang.Integer java.lang.Error [I programs.Control$Light";
    for (String name :
        (names
                + " elsewhere.Plugins$Open elsewhere.Plugins$Guarded elsewhere.Plugins$Hidden elsewhere.Plugins$Closed")
            .split(" "))
      show(() -> Class.forName(name).getDeclaredConstructor().newInstance().getClass());
    try {
      BadStart.class.getDeclaredConstructor().newInstance();
    } catch (LinkageError e) {
      say(e.getClass() + " " + e.getCause().getClass());
    }
    show(() -> Lazy.class.getDeclaredConstructor().newInstance(1));
    show(
        () -> {
          Value make = Private.class.getDeclaredConstructor()::newInstance;
          return make.get().getClass();
        });
    try {
      Throws.class.getDeclaredConstructor().newInstance();
    } catch (InvocationTargetException e) {
      say(e, e.getCause(), e.getTargetException(), e.getMessage());
    }

    say(
        System.getProperty("name"),
        System.getProperty("nope"),
        System.getProperty("nope", "usual"),
        System.getProperty("empty", "usual"),
        System.getenv("REGION"),
        System.getenv("NOPE"));
    show(() -> System.getProperty(""));
    show(() -> System.getProperty(null));
    show(() -> System.getenv(null));
    long start = System.nanoTime();
    say(System.nanoTime() >= start, System.currentTimeMillis() > 0, System.identityHashCode(null));
  }
}
