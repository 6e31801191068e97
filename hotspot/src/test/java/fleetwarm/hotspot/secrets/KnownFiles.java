package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.fingerprint.Coverage;
import fleetwarm.hotspot.fingerprint.Declared;
import fleetwarm.hotspot.fingerprint.Fingerprint;
import fleetwarm.hotspot.fingerprint.Launch;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.net.URL;
import java.nio.file.Path;
import java.security.CodeSource;
import java.security.ProtectionDomain;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/** Stands in for the VM: it knows the classes that were defined through it, and resources. */
public final class KnownFiles implements ClassFiles {
  final List<File> agents = new ArrayList<>();
  final List<File> plugins = new ArrayList<>();
  private final Map<Class<?>, byte[]> defined = new WeakHashMap<>();
  private final List<File> named = new ArrayList<>();
  private Coverage coverage;

  /** Makes a jar or a folder part of the build, beside the class path, as {@code --code} does. */
  KnownFiles cover(Path root) {
    named.add(root.toFile());
    coverage = null;
    return this;
  }

  /** Defines a class in a loader of its own, as if it came from a location. */
  Class<?> define(byte[] bytes, URL location) {
    ProtectionDomain domain =
        new ProtectionDomain(new CodeSource(location, (Certificate[]) null), null);
    Class<?> type =
        new ClassLoader(KnownFiles.class.getClassLoader()) {
          Class<?> define() {
            return defineClass(null, bytes, 0, bytes.length, domain);
          }
        }.define();
    redefine(type, bytes);
    return type;
  }

  Class<?> defineHidden(byte[] bytes) throws IllegalAccessException {
    Class<?> type = MethodHandles.lookup().defineHiddenClass(bytes, false).lookupClass();
    redefine(type, bytes);
    return type;
  }

  void redefine(Class<?> type, byte[] bytes) {
    defined.put(type, bytes);
  }

  @Override
  public byte[] bytesOf(Class<?> type) {
    if (defined.containsKey(type)) {
      return defined.get(type);
    }
    try (InputStream in =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Class<?> resolve(Class<?> from, String internalName) {
    try {
      return Class.forName(internalName.replace('/', '.'), false, from.getClassLoader());
    } catch (ClassNotFoundException e) {
      return null;
    }
  }

  @Override
  public Coverage coverage() {
    if (coverage == null) {
      Launch launch =
          new Launch(
              System.getProperties(),
              variable -> "",
              List.of(),
              new Declared(named, plugins, List.of()),
              Long.MAX_VALUE);
      coverage = new Fingerprint(launch, "", new File("absent.jar"), Map.of(), true).coverage();
    }
    return coverage;
  }

  @Override
  public List<File> agentJars() {
    return agents;
  }
}
