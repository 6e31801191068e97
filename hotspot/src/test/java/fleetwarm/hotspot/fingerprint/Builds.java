package fleetwarm.hotspot.fingerprint;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.protocol.Hash;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.io.TempDir;

/** Writes a build's files, and launches it. DIR in an option stands for their folder. */
abstract class Builds {
  @TempDir Path folder;
  long startedAtMs = Long.MAX_VALUE;
  boolean seeds = true;

  Hash of(String classPath) {
    return launched("-Djava.class.path=" + classPath).get();
  }

  Fingerprint launched(String... options) {
    Properties properties = new Properties();
    List<String> arguments = new ArrayList<>();
    Declared named = new Declared(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    String name = "";
    for (String option : options) {
      String[] halves = option.replace("DIR", folder.toString()).split("=", 2);
      if (option.startsWith("-D")) {
        properties.setProperty(halves[0].substring(2), halves[1]);
      } else if (option.startsWith("--name")) {
        name = halves[1];
      } else if (option.startsWith("--code")) {
        named.code().add(new File(halves[1]));
      } else if (option.startsWith("--plugin-path")) {
        named.plugins().add(new File(halves[1]));
      } else if (option.startsWith("--not-code")) {
        named.notCode().add(new File(halves[1]));
      } else {
        arguments.add(String.join("=", halves));
      }
    }
    Launch launch = new Launch(properties, variable -> "", arguments, named, startedAtMs);
    return new Fingerprint(launch, name, new File("absent.jar"), Map.of("collector", "G1"), seeds);
  }

  /** The kernel's clock for files is up to a tick behind. */
  void startNow() throws InterruptedException {
    Thread.sleep(50);
    startedAtMs = System.currentTimeMillis();
    Thread.sleep(50);
  }

  void write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    Files.writeString(folder.resolve(name), text);
  }

  /** Takes names and contents in turn. */
  String jar(String name, String... files) throws IOException {
    Path jar = folder.resolve(name);
    Files.createDirectories(jar.getParent());
    try (var zip = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(jar)))) {
      for (int i = 0; i < files.length; i += 2) {
        zip.putNextEntry(new ZipEntry(files[i]));
        zip.write(files[i + 1].getBytes(UTF_8));
      }
    }
    return jar.toString();
  }
}
