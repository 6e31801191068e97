package fleetwarm.hotspot.fingerprint;

import java.io.File;
import java.io.IOException;
import java.util.List;

/** Tells conf/aot.sh what the key of an AOT cache must cover. */
public final class JarListing {
  private JarListing() {}

  /**
   * Takes a class path. Prints "nested" if it starts with a Spring Boot jar and otherwise "flat",
   * and the length of the longest index. Then it prints each jar on a line, with those that
   * manifests name.
   */
  public static void main(String[] arguments) throws IOException {
    Code code = new Code(Long.MAX_VALUE);
    for (String entry : arguments[0].split(File.pathSeparator)) {
      code.addEntry(new File(entry));
    }
    List<File> jars = code.jars();
    if (jars.isEmpty()) {
      System.err.println(
          "fleetwarm: an AOT cache needs jars, and there is none in " + arguments[0]);
      System.exit(1);
    }
    long longest = 0;
    for (File jar : jars) {
      longest = Math.max(longest, new Jar(jar).trailerBytes);
    }
    boolean nested = !new Jar(jars.getFirst()).attribute("Spring-Boot-Lib").isEmpty();
    System.out.println((nested ? "nested " : "flat ") + longest);
    jars.forEach(System.out::println);
  }
}
