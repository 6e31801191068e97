package fleetwarm.hotspot.wire;

import fleetwarm.client.Sockets;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.protocol.Crypto;
import java.lang.instrument.Instrumentation;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import jdk.internal.module.Modules;
import org.jspecify.annotations.Nullable;

/** Puts this package's sockets and cryptography in the place of the JDK's. */
public final class Wire {
  private Wire() {}

  /** Lets our classes, and only those, reach the JDK's Unsafe, class loaders and image. */
  public static void openInternals(@Nullable Instrumentation instrumentation) {
    open(
        instrumentation,
        "jdk.internal.misc",
        "jdk.internal.loader",
        "jdk.internal.jimage.decompressor");
  }

  /** Call it before all else here. It is cheap, and fails if this JVM cannot call C. */
  public static void useSockets(@Nullable Instrumentation instrumentation) {
    openInternals(instrumentation);
    var unused = Linux.pid();
    Sockets.use(new SystemSockets());
  }

  /** Call it after that and before the first hash or seal, and only in a JVM that has C2. */
  public static void useCrypto(@Nullable Instrumentation instrumentation) {
    openCrypto(instrumentation);
    Crypto.use(StubCrypto.create());
  }

  /** Before main. Where the VM will make no stubs, it starts the JDK's classes that stand in. */
  public static void startEngines(@Nullable Instrumentation instrumentation) {
    if (!hasStubs()) {
      openCrypto(instrumentation);
      Engines.rehearse();
    }
  }

  /** Without them, the JDK's engines do the cryptography, and are slow until C2 has them. */
  public static boolean hasStubs() {
    return VmFlags.isOn("UseAESCTRIntrinsics")
        && VmFlags.isOn("UseGHASHIntrinsics")
        && VmFlags.isOn("UseSHA256Intrinsics");
  }

  private static void openCrypto(@Nullable Instrumentation instrumentation) {
    open(
        instrumentation,
        "java.security",
        "javax.crypto",
        "com.sun.crypto.provider",
        "sun.security.provider");
  }

  /**
   * Opens packages of {@code java.base} to our classes, and only to those. Where there is no
   * instrumentation, {@code start.so} has let us reach {@code Modules}.
   */
  public static void open(@Nullable Instrumentation instrumentation, String... packages) {
    if (instrumentation == null) {
      for (String name : packages) {
        Modules.addOpens(Object.class.getModule(), name, Wire.class.getModule());
      }
      return;
    }
    Map<String, Set<Module>> opens = new HashMap<>();
    for (String name : packages) {
      opens.put(name, Set.of(Wire.class.getModule()));
    }
    instrumentation.redefineModule(
        Object.class.getModule(), Set.of(), Map.of(), opens, Set.of(), Map.of());
  }
}
