import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Hosts a plugin, {@code Ferry}, whose loader may refuse the host's classes or have its own. */
public class Harbour {
  public static class Cargo {
    public String label = "salt";
  }

  public static class Customs {
    public static Cargo sample() {
      return new Cargo();
    }

    public static int weigh(Cargo cargo) {
      return cargo.label.length();
    }
  }

  public static class Pilot {
    public static int fee() {
      return 12;
    }
  }

  public static boolean open = Boolean.getBoolean("open");

  static final List<WeakReference<ClassLoader>> RETIRED = new ArrayList<>();
  static IntFunction<Object> current;
  static IntFunction<Object> previous;
  static String refused = "";

  static class Dock extends URLClassLoader {
    Dock(String folder) throws Exception {
      super(new URL[] {Path.of(folder).toUri().toURL()});
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      if (name.equals(refused)) {
        throw new ClassNotFoundException(name);
      }
      Class<?> type = findLoadedClass(name);
      if (type != null) {
        return type;
      }
      return findResource(name + ".class") != null ? findClass(name) : super.loadClass(name, false);
    }
  }

  static Object serve(int i) throws Exception {
    if (current == null) {
      deploy(System.getProperty("plugin", "ferry"));
    }
    try {
      return current.apply(i);
    } catch (LinkageError e) {
      return e.getClass().getName();
    }
  }

  static Object servePrevious(int i) {
    return previous.apply(i);
  }

  static boolean open(int i) {
    return open = true;
  }

  static String refusePilot(int i) {
    return refused = "Harbour$Pilot";
  }

  static String refuseJdkClass(int i) {
    return refused = "java.lang.Math";
  }

  static String relent(int i) throws Exception {
    String name = refused;
    refused = "";
    return Class.forName(name, true, current.getClass().getClassLoader()).getName();
  }

  /** The host's own use of its classes, which tells the plugin's loader nothing. */
  static int useOwn(int i) {
    return Customs.weigh(Customs.sample()) + Pilot.fee();
  }

  static boolean reload(int i) throws Exception {
    return deploy("ferry");
  }

  static boolean upgrade(int i) throws Exception {
    return deploy("newer ferry");
  }

  static boolean keep(int i) {
    previous = current;
    return true;
  }

  static long stillLoaded(int i) {
    System.gc();
    return RETIRED.stream().filter(loader -> !loader.refersTo(null)).count();
  }

  @SuppressWarnings("unchecked")
  static boolean deploy(String folder) throws Exception {
    if (current != null) {
      RETIRED.add(new WeakReference<>(current.getClass().getClassLoader()));
    }
    current =
        (IntFunction<Object>) new Dock(folder).loadClass("Ferry").getConstructor().newInstance();
    return true;
  }
}
