package fleetwarm.hotspot.aot;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.protocol.Hash;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The name under which the cluster carries an AOT cache, which stands for all that it was made of.
 * Anybody with a key can try guesses against it. So a property is part of it only if its value is
 * no secret, and is left out only if it has no say in how classes are loaded.
 */
final class CarriedName {
  private static final List<String> PUBLIC =
      List.of(
          "-Djdk.util.jar.",
          "-Djdk.util.zip.",
          "-Djdk.module.",
          "-Djava.lang.",
          "-Djdk.internal.lambda.",
          "-Djava.class.path=",
          "-Djarmode");
  private static final List<String> BESIDE_THE_POINT =
      List.of(
          "-Djava.security.",
          "-Djava.rmi.",
          "-Djava.naming.",
          "-Djava.util.",
          "-Djava.locale.",
          "-Djava.protocol.",
          "-Djdk.tls.",
          "-Djdk.http",
          "-Djdk.nio.",
          "-Djdk.attach.",
          "-Djdk.virtualThread",
          "-Djdk.xml.",
          "-Djdk.serial",
          "-Djdk.lang.Process.",
          "-Dsun.net.",
          "-Dsun.nio.",
          "-Dsun.rmi.",
          "-Dsun.security.",
          "-Dsun.jnu.");

  private CarriedName() {}

  /** Throws if the cluster is to carry no such cache. */
  static String of(Order order, Sources sources) throws IOException, InterruptedException {
    File jdk = order.file("jdk");
    File image = new File(jdk, "lib/modules");
    List<String> lines =
        new ArrayList<>(
            List.of(
                "AOT cache 2",
                order.get("jdk"),
                Contents.read(new File(jdk, "release")),
                sizeAndTime(image),
                sizeAndTime(new File(jdk, "lib/server/libjvm.so")),
                order.all("linked").isEmpty() ? "" : new Launcher(order).sumFile(image),
                order.get("jar"),
                order.get("jar").isEmpty() ? order.get("class-path") : "",
                order.get("module-path"),
                order.get("module"),
                sources.sum(),
                String.join(" ", order.all("layout"))));
    for (String kind : List.of("", "_coh", "_nocoops", "_nocoops_coh")) {
      lines.add(sizeAndTime(new File(jdk, "lib/server/classes" + kind + ".jsa")));
    }
    for (String option : order.all("option")) {
      if (BESIDE_THE_POINT.stream().anyMatch(option::startsWith)) {
        continue;
      } else if (!isPublic(option)) {
        String name = option.substring(0, (option + "=").indexOf('='));
        throw new IOException("the cluster carries no AOT cache for a service with " + name);
      }
      lines.add(option);
    }
    return Hash.of((String.join("\n", lines) + "\0").getBytes(ISO_8859_1)).toString();
  }

  private static boolean isPublic(String option) {
    if (option.startsWith("-XX:") && option.contains("=")) {
      return option.substring(option.indexOf('=') + 1).matches("[0-9.kKmMgG]*");
    }
    return !option.startsWith("-D") || PUBLIC.stream().anyMatch(option::startsWith);
  }

  private static String sizeAndTime(File file) {
    return file.length() + " " + file.lastModified() / 1000;
  }
}
