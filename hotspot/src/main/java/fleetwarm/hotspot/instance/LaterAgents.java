package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.vm.ClassNames;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import org.jspecify.annotations.Nullable;

/**
 * Puts our start off until the agents that are named after ours have had their {@code premain}, as
 * their transformers would never see the JDK's classes that we load. The sign is the first class
 * that the {@code java} command asks for, on the main thread, once the JVM is up.
 */
final class LaterAgents implements ClassFileTransformer {
  private static final String SIGN = "sun/launcher/LauncherHelper";

  private final Instance instance;
  private final Instrumentation instrumentation;

  private LaterAgents(Instance instance, Instrumentation instrumentation) {
    this.instance = instance;
    this.instrumentation = instrumentation;
  }

  static void await(Instance instance, Instrumentation instrumentation) {
    instrumentation.addTransformer(new LaterAgents(instance, instrumentation));
  }

  /** Beside another agent, tells whether the sign is sure to come. */
  static boolean canBeAwaited(Instrumentation instrumentation) {
    if (!"SUN_STANDARD".equals(System.getProperty("sun.java.launcher"))) {
      return false;
    }
    String sign = SIGN.replace('/', '.');
    for (Class<?> type : instrumentation.getAllLoadedClasses()) {
      if (ClassNames.of(type).equals(sign)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable Module module,
      @Nullable ClassLoader loader,
      @Nullable String name,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] file) {
    if (loader == null && SIGN.equals(name) && instrumentation.removeTransformer(this)) {
      try {
        instance.begin();
      } catch (RuntimeException | LinkageError e) {
        instance.runPlain(
            new UnsupportedJvm(
                "jvm-options",
                "its agent failed beside another, with ".concat(e.getClass().getName()),
                "Have that agent skip the package fleetwarm"));
      }
    }
    return null;
  }
}
