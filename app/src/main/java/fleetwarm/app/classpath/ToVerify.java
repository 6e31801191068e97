package fleetwarm.app.classpath;

import fleetwarm.runtime.ClassSource;
import fleetwarm.runtime.Guest;
import fleetwarm.runtime.Host;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Modules;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds, once for all starts, the classes of a build that may need verification. */
final class ToVerify implements ClassSource {
  private final BuildClasses build;

  private ToVerify(BuildClasses build) {
    this.build = build;
  }

  static List<String> in(BuildClasses build) {
    Host host = new Host(Map.of(), Map.of(), System.out, System.err);
    Modules modules = new Guest(new ToVerify(build), host).machine().modules;
    return build.names().stream().filter(name -> mayNeedIt(modules.peek(name))).sorted().toList();
  }

  private static boolean mayNeedIt(@Nullable GuestModule module) {
    try {
      return module == null || module.needsVerification();
    } catch (RuntimeException damaged) {
      return true; // A start reports it, if its guest uses the class.
    }
  }

  @Override
  public byte @Nullable [] buildClass(String internalName) {
    return build.classBytes(internalName);
  }

  @Override
  public byte @Nullable [] pluginClass(String internalName) {
    return null;
  }
}
