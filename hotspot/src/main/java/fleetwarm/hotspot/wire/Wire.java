package fleetwarm.hotspot.wire;

import fleetwarm.client.Sockets;
import fleetwarm.hotspot.vm.VmFlags;
import fleetwarm.protocol.Crypto;
import jdk.internal.module.Modules;

/** Puts this package's sockets and cryptography in the place of the JDK's. */
public final class Wire {
  private Wire() {}

  /** Lets our classes, and only those, reach the JDK's Unsafe, class loaders and image. */
  public static void openInternals() {
    open("jdk.internal.misc", "jdk.internal.loader", "jdk.internal.jimage.decompressor");
  }

  /** Call it next. It is cheap, and fails if this JVM cannot call C. */
  public static void useSockets() {
    var unused = Linux.pid();
    Sockets.use(new SystemSockets());
  }

  /** Call it after that and before the first hash or seal, and only in a JVM that has C2. */
  public static void useCrypto() {
    openCrypto();
    Crypto.use(StubCrypto.create());
  }

  /** Before main. Where the VM will make no stubs, it starts the JDK's classes that stand in. */
  public static void startEngines() {
    openCrypto(); // Here, as the first opening in a booted JDK loads classes of the JDK's.
    if (!hasStubs()) {
      Engines.rehearse();
    }
  }

  /** Without them, the JDK's engines do the cryptography, and are slow until C2 has them. */
  public static boolean hasStubs() {
    return VmFlags.isOn("UseAESCTRIntrinsics")
        && VmFlags.isOn("UseGHASHIntrinsics")
        && VmFlags.isOn("UseSHA256Intrinsics");
  }

  private static void openCrypto() {
    open("java.security", "javax.crypto", "com.sun.crypto.provider", "sun.security.provider");
  }

  /** Opens packages of {@code java.base} to our classes alone. {@code start.so} lets us do so. */
  private static void open(String... packages) {
    for (String name : packages) {
      Modules.addOpens(Object.class.getModule(), name, Wire.class.getModule());
    }
  }
}
