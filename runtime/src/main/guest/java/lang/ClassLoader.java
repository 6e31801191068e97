package java.lang;

/** There is one, and it stands for the class path and the plugin path. */
public final class ClassLoader {
  private ClassLoader() {}
}
