package fleetwarm.node.cli;

import java.util.List;

/** The main classes of frameworks and languages, which start one program as they do any other. */
final class Launchers {
  private static final List<String> PREFIXES =
      List.of(
          "clojure.main",
          "com.ibm.ws.",
          "com.sun.tools.javac.launcher.",
          "fish.payara.",
          "groovy.",
          "io.helidon.",
          "io.ktor.",
          "io.quarkus.",
          "io.vertx.",
          "org.apache.catalina.",
          "org.apache.felix.",
          "org.apache.karaf.",
          "org.codehaus.groovy.",
          "org.eclipse.equinox.",
          "org.eclipse.jetty.",
          "org.jboss.modules.",
          "org.jruby.",
          "org.springframework.boot.loader.",
          "play.core.");

  private Launchers() {}

  static boolean include(String mainClass) {
    return PREFIXES.stream().anyMatch(mainClass::startsWith);
  }
}
