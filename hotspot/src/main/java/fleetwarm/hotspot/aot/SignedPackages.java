package fleetwarm.hotspot.aot;

import java.io.File;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;

/**
 * A loader refuses a class whose package has other signers, but knows nothing of cached classes.
 */
final class SignedPackages {
  private static final Pattern SIGNATURE = Pattern.compile("(?i)META-INF/[^/]*\\.SF");
  private static final Pattern VERSION = Pattern.compile("^META-INF/versions/\\d+/");

  private SignedPackages() {}

  /** Throws if a signed jar has classes in a package that an unsigned one has too. */
  static void requireUnshared(Collection<File> jars) throws IOException {
    Map<String, File> signed = new HashMap<>();
    Map<String, File> unsigned = new HashMap<>();
    for (File file : jars) {
      try (JarFile jar = AotSources.open(file)) {
        List<String> names = jar.stream().map(JarEntry::getName).toList();
        Map<String, File> owners =
            names.stream().anyMatch(SIGNATURE.asMatchPredicate()) ? signed : unsigned;
        packagesOf(names).forEach(name -> owners.put(name, file));
      }
    }
    for (var each : signed.entrySet()) {
      File other = unsigned.get(each.getKey());
      if (other != null) {
        throw new IOException(
            "the signed %s and the unsigned %s both have the package '%s'"
                .formatted(each.getValue(), other, each.getKey()));
      }
    }
  }

  private static Set<String> packagesOf(List<String> names) {
    Set<String> packages = new HashSet<>();
    for (String name : names) {
      if (name.endsWith(".class") && !name.endsWith("module-info.class")) {
        String plain = VERSION.matcher(name).replaceFirst("");
        packages.add(plain.substring(0, Math.max(0, plain.lastIndexOf('/'))).replace('/', '.'));
      }
    }
    return packages;
  }
}
