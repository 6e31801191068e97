package fleetwarm.hotspot.fingerprint;

import java.lang.module.ResolvedModule;
import java.net.URI;
import java.util.Optional;
import java.util.Set;

/**
 * The modules of JDK 21 and 25, whose classes the JDK's version stands for. A prefix does not tell
 * them: libraries have names such as {@code java.xml.bind} too.
 */
final class JdkModules {
  private static final Set<String> NAMES =
      Set.of(
          """
          java.base java.compiler java.datatransfer java.desktop java.instrument java.logging \
          java.management java.management.rmi java.naming java.net.http java.prefs java.rmi \
          java.scripting java.se java.security.jgss java.security.sasl java.smartcardio java.sql \
          java.sql.rowset java.transaction.xa java.xml java.xml.crypto jdk.accessibility jdk.attach \
          jdk.charsets jdk.compiler jdk.crypto.cryptoki jdk.crypto.ec jdk.dynalink jdk.editpad \
          jdk.graal.compiler jdk.graal.compiler.management jdk.hotspot.agent jdk.httpserver \
          jdk.incubator.vector jdk.internal.ed jdk.internal.jvmstat jdk.internal.le jdk.internal.md \
          jdk.internal.opt jdk.internal.vm.ci jdk.jartool jdk.javadoc jdk.jcmd jdk.jconsole \
          jdk.jdeps jdk.jdi jdk.jdwp.agent jdk.jfr jdk.jlink jdk.jpackage jdk.jshell jdk.jsobject \
          jdk.jstatd jdk.localedata jdk.management jdk.management.agent jdk.management.jfr \
          jdk.naming.dns jdk.naming.rmi jdk.net jdk.nio.mapmode jdk.sctp jdk.security.auth \
          jdk.security.jgss jdk.unsupported jdk.unsupported.desktop jdk.xml.dom jdk.zipfs \
          jdk.internal.vm.compiler jdk.internal.vm.compiler.management jdk.random\
          """
              .split(" "));

  private JdkModules() {}

  static boolean has(String name) {
    return NAMES.contains(name);
  }

  /** Tells whether the JVM runs a module that jlink has put beside these. */
  static boolean haveOthersInImage() {
    for (ResolvedModule module : ModuleLayer.boot().configuration().modules()) {
      if (!has(module.name())) {
        Optional<URI> location = module.reference().location();
        if (location.isPresent() && "jrt".equals(location.get().getScheme())) {
          return true;
        }
      }
    }
    return false;
  }
}
