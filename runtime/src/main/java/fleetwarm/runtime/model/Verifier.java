package fleetwarm.runtime.model;

import java.lang.invoke.MethodHandles;
import java.util.Objects;

/**
 * Has the host JVM verify a module (JVMS 5.4.1), by defining and linking a copy that never runs.
 * The host loads what it needs through {@link Modules}, so it sees the bytes that the guest does.
 */
final class Verifier extends ClassLoader {
  private final Modules modules;

  Verifier(Modules modules) {
    super(getPlatformClassLoader());
    this.modules = modules;
  }

  void verify(GuestModule module) {
    try {
      Class<?> copy = loadClass(module.toString());
      // A lookup links its class without initializing it.
      MethodHandles.privateLookupIn(copy, MethodHandles.lookup())
          .findStaticGetter(copy, "no such field", int.class);
    } catch (NoSuchFieldException linked) {
      return;
    } catch (ReflectiveOperationException e) {
      throw refusal(module, Objects.requireNonNullElse(e.getCause(), e));
    } catch (LinkageError e) {
      throw refusal(module, e);
    }
  }

  @Override
  protected Class<?> findClass(String name) {
    byte[] bytes = modules.classFile(name.replace('.', '/'));
    return defineClass(name, bytes, 0, bytes.length);
  }

  /** Keeps the place and the reason of the host's message, and drops its dump of the bytecode. */
  private static LinkException refusal(GuestModule module, Throwable error) {
    String reason = String.valueOf(error.getMessage()).split("Current Frame:|Bytecode:", -1)[0];
    return new LinkException(
        error.getClass().getSimpleName(),
        "the class " + module + " fails verification: " + reason.replaceAll("\\s+", " ").trim());
  }
}
