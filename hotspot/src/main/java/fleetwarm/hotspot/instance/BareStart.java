package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.wire.Wire;
import jdk.internal.loader.BootLoader;

/**
 * Where {@code start.so} enters. Its JVM may lack {@code Instrumentation}, and then cannot reflect
 * on a class whose methods name that.
 */
public final class BareStart {
  private BareStart() {}

  public static void start(String words) {
    Wire.openInternals(null);
    // Native finds the JVM's symbols through the boot loader's libraries, and it may have none yet.
    BootLoader.loadLibrary("zip");
    Instance.start(words, null);
  }
}
