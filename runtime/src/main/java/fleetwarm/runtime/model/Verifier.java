package fleetwarm.runtime.model;

import java.lang.invoke.MethodHandles;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Has the host JVM verify a module (JVMS 5.4.1), by defining and linking a copy that never runs.
 * The host loads what it needs through {@link Modules}, so it sees the bytes that the guest does.
 */
final class Verifier extends ClassLoader {
  private final Modules modules;

  /** A site fails for good, even if it missed a plugin that has appeared since. */
  private final Map<GuestModule, LinkException> failedSites = new HashMap<>();

  Verifier(Modules modules) {
    super(getPlatformClassLoader());
    this.modules = modules;
  }

  void verify(GuestModule module) {
    if (module.siteHost == null) {
      link(module);
    } else {
      verifySite(module);
    }
  }

  /** The stock JVM links a reference's target first, and then the class that it has written. */
  private void verifySite(GuestModule site) {
    LinkException earlier = failedSites.get(site);
    if (earlier != null) {
      throw earlier;
    }
    try {
      if (site.siteTarget != null) {
        link(site.siteTarget);
      }
    } catch (LinkException e) {
      failedSites.put(site, e);
      throw e;
    }
    for (GuestModule implemented : site.interfaces) {
      try {
        if (implemented.needsVerification()) {
          link(implemented);
        }
      } catch (LinkException e) {
        throw e.error == null ? e : new LinkException("InternalError", e);
      }
    }
  }

  private void link(GuestModule module) {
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
