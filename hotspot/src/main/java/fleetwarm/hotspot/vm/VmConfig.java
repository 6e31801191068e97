package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Libjvm;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import jdk.vm.ci.hotspot.HotSpotVMConfigStore;
import jdk.vm.ci.hotspot.VMField;
import org.jspecify.annotations.Nullable;

/** The JVM's flags, static values and entry points, by the names that JVMCI gives them. */
public final class VmConfig {
  private static final String DATA = "CompilerToVM::Data::";

  private VmConfig() {}

  /** A flag or static value in words, or "absent". */
  public static String setting(String name) {
    VMField field = Natives.CONFIG.getStore().getFields().get(name);
    return String.valueOf(
        Objects.requireNonNullElse(field != null ? field.value : Natives.flag(name), "absent"));
  }

  public static boolean hasFeature(String feature) {
    for (Object each : Natives.RUNTIME.getHostJVMCIBackend().getTarget().arch.getFeatures()) {
      if (each.toString().equals(feature)) {
        return true;
      }
    }
    return false;
  }

  /**
   * The address of a function, or that which a static holds; with {@code &} before its name, that
   * of the static. Null if this JVM lacks it.
   */
  public static @Nullable Long address(String name) {
    HotSpotVMConfigStore store = Natives.CONFIG.getStore();
    boolean location = name.startsWith("&");
    VMField field = store.getFields().get(location ? name.substring(1) : name);
    if (field == null) {
      return store.getAddresses().get(name);
    }
    long address = location ? field.address : field.value instanceof Long value ? value : 0;
    return address != 0 || name.endsWith("_base") ? address : null;
  }

  /** What no code can be shared across, in public words: the collector and pointer encodings. */
  public static Map<String, String> machine() {
    Map<String, String> machine = new LinkedHashMap<>();
    machine.put("JDK", System.getProperty("java.vm.version") + " " + Libjvm.buildId());
    for (String collector : List.of("Serial", "Parallel", "G1")) {
      if (setting("Use" + collector + "GC").equals("true")) {
        machine.put("collector", collector);
      }
    }
    for (String flag : List.of("UseCompressedOops", "UseCompactObjectHeaders")) {
      machine.put(flag, setting(flag));
    }
    String base = setting(DATA + "Universe_narrow_oop_base").equals("0") ? "" : " and based";
    machine.put("references", "shifted by " + setting(DATA + "Universe_narrow_oop_shift") + base);
    machine.put("class pointers", "shifted by " + setting(DATA + "Universe_narrow_klass_shift"));
    return machine;
  }

  /** Why this JVM can take no shared code, or null if it can. */
  public static @Nullable String obstacle() {
    if (Layout.MEMORY.getByte(Layout.offset("JvmtiExport::_can_access_local_variables")) != 0) {
      return "a debugger or agent may read local variables, which shared code does not keep";
    }
    if (!hasMathStubs()) {
      return "a flag has turned Math's intrinsics off, and shared code would round otherwise";
    }
    for (String collector : List.of("UseSerialGC", "UseParallelGC", "UseG1GC")) {
      if (setting(collector).equals("true")) {
        return setting("UseCompiler").equals("true") && setting("TieredStopAtLevel").equals("4")
            ? null
            : "its optimizing compiler is turned off";
      }
    }
    return "only G1 and the serial and parallel collectors are supported";
  }

  /** Without a stub of its own, the VM has a function in C there, or none. */
  private static boolean hasMathStubs() {
    long start = Objects.requireNonNull(address("CodeCache::_low_bound"));
    long end = Objects.requireNonNull(address("CodeCache::_high_bound"));
    for (String function :
        List.of("sin", "cos", "tan", "tanh", "exp", "log", "log10", "pow", "cbrt")) {
      Long stub = address(DATA + "d" + function);
      if (stub == null || stub < start || stub >= end) {
        return false;
      }
    }
    return true;
  }
}
