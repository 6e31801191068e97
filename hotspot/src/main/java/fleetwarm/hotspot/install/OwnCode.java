package fleetwarm.hotspot.install;

import fleetwarm.hotspot.vm.Unpublished;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmCompilers;
import fleetwarm.hotspot.vm.VmLoader;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.Objects;

/**
 * Has C1 alone compile our own classes. C2 would spend most of a warm start on them, and a profile
 * that it never reads would only make C1's code slower.
 */
public final class OwnCode {
  private static final ClassLoader LOADER = Objects.requireNonNull(OwnCode.class.getClassLoader());

  /** Well before the JVM would ask for code that profiles. */
  private static final int BUSY_CALLS = 150;

  private static final int WITHOUT_PROFILE = 1;

  private final MethodLookout interpreted = new MethodLookout();
  private int marked;

  public static boolean has(Class<?> type) {
    return type.getClassLoader() == LOADER;
  }

  /** Marks the classes that have been loaded since the last call, and compiles what is busy. */
  public void leaveToC1(Vm vm) {
    for (Class<?> type;
        (type = VmLoader.classAt(LOADER, marked)) != null
            && VmClass.stateOf(type) >= VmClass.LOADED;
        marked++) {
      VmClass own = vm.classOf(type);
      for (int i = 0; i < own.methodCount(); i++) {
        VmMethod method = own.method(i);
        method.addFlags(Unpublished.METHOD_NOT_FOR_C2);
        if (method.codeSize() > 0) {
          interpreted.awaitCalls(method.id(), 0, BUSY_CALLS);
        }
      }
    }
    for (int i = 0, due = interpreted.look(); i < due; i++) {
      VmMethod method = vm.methodWith(interpreted.method(i));
      if (method != null && !method.hasCode()) {
        VmCompilers.compile(method, WITHOUT_PROFILE);
      }
    }
  }
}
