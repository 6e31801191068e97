package fleetwarm.hotspot.install;

import fleetwarm.hotspot.vm.Unpublished;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmLoader;
import java.util.Objects;

/** Keeps C2 off our own classes, which would otherwise take most of its time in a warm start. */
public final class OwnCode {
  private static final ClassLoader LOADER = Objects.requireNonNull(OwnCode.class.getClassLoader());

  private int marked;

  public static boolean has(Class<?> type) {
    return type.getClassLoader() == LOADER;
  }

  /** Marks the classes that have been loaded since the last call. */
  public void leaveToC1(Vm vm) {
    for (Class<?> type; (type = VmLoader.classAt(LOADER, marked)) != null; marked++) {
      if (VmClass.stateOf(type) < VmClass.LOADED) {
        return;
      }
      VmClass own = vm.classOf(type);
      for (int i = 0; i < own.methodCount(); i++) {
        own.method(i).addFlags(Unpublished.METHOD_NOT_FOR_C2);
      }
    }
  }
}
