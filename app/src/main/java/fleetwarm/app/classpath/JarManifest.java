package fleetwarm.app.classpath;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringTokenizer;
import java.util.jar.Attributes;
import java.util.jar.Manifest;

/** Applies a manifest's {@code Multi-Release} and {@code Class-Path}, as {@code java} does. */
final class JarManifest {
  private static final String VERSIONS = "META-INF/versions/";
  private static final int FIRST_VERSION = 8;

  private JarManifest() {}

  static Place.Contents apply(byte[] manifest, File jar, Map<String, byte[]> classes)
      throws IOException {
    // Most manifests have neither, and java does not mind if such a one is malformed.
    String text = new String(manifest, ISO_8859_1).toLowerCase(Locale.ROOT);
    if (!text.contains("class-path: ") && !text.contains("multi-release: true")) {
      return new Place.Contents(classes, List.of());
    }
    Attributes main = new Manifest(new ByteArrayInputStream(manifest)).getMainAttributes();
    String classPath = main.getValue(Attributes.Name.CLASS_PATH);
    return new Place.Contents(
        Boolean.parseBoolean(main.getValue(Attributes.Name.MULTI_RELEASE))
            ? forThisRelease(classes)
            : classes,
        classPath == null ? List.of() : places(classPath, jar));
  }

  /** Of each class, keeps the newest version that this Java release may use. */
  private static Map<String, byte[]> forThisRelease(Map<String, byte[]> classes) {
    Map<String, byte[]> chosen = new LinkedHashMap<>();
    List<String> versioned = new ArrayList<>();
    for (Map.Entry<String, byte[]> file : classes.entrySet()) {
      if (file.getKey().startsWith(VERSIONS)) {
        versioned.add(file.getKey());
      } else {
        chosen.put(file.getKey(), file.getValue());
      }
    }
    for (int version = FIRST_VERSION; version <= Runtime.version().feature(); version++) {
      String folder = VERSIONS + version + "/";
      for (String name : versioned) {
        if (name.startsWith(folder)) {
          chosen.put(name.substring(folder.length()), classes.get(name));
        }
      }
    }
    return chosen;
  }

  /** Each word is a URL, relative to the jar. One that ends in a slash is a folder. */
  private static List<Place> places(String classPath, File jar) throws IOException {
    List<Place> places = new ArrayList<>();
    URL base = jar.toURI().toURL();
    for (StringTokenizer words = new StringTokenizer(classPath); words.hasMoreTokens(); ) {
      URL url = new URL(base, words.nextToken());
      if (url.getProtocol().equals("file")) {
        boolean folder = url.getFile().endsWith("/");
        places.add(
            new Place(
                fileOf(url), folder ? Place.Origin.MANIFEST_FOLDER : Place.Origin.MANIFEST_JAR));
      }
    }
    return places;
  }

  private static File fileOf(URL url) throws IOException {
    try {
      return new File(URLDecoder.decode(url.getFile().replace("+", "%2B"), UTF_8));
    } catch (IllegalArgumentException e) {
      throw new IOException("its manifest's Class-Path has a bad % escape in " + url, e);
    }
  }
}
