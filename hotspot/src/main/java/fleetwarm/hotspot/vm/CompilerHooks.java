package fleetwarm.hotspot.vm;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import jdk.vm.ci.code.CodeCacheProvider;
import jdk.vm.ci.code.CompiledCode;
import jdk.vm.ci.hotspot.HotSpotSpeculationLog;
import jdk.vm.ci.hotspot.HotSpotVMConfigStore;
import jdk.vm.ci.hotspot.VMField;
import jdk.vm.ci.hotspot.VMFlag;
import jdk.vm.ci.meta.ConstantReflectionProvider;
import jdk.vm.ci.meta.MetaAccessProvider;
import jdk.vm.ci.meta.ResolvedJavaMethod;
import jdk.vm.ci.meta.ResolvedJavaType;
import jdk.vm.ci.runtime.JVMCIBackend;
import org.jspecify.annotations.Nullable;

/** Puts a seeder between Graal and JVMCI, and takes apart what Graal hands to the VM. */
public final class CompilerHooks {
  private static final String STORE = Natives.PACKAGE + "HotSpotVMConfigStore";
  private static final String STREAM = Natives.PACKAGE + "HotSpotCompiledCodeStream";
  private static final String CODE = Natives.PACKAGE + "HotSpotCompiledCode";

  /** Sees each piece of the VM's configuration as it is read, and may answer in its place. */
  public interface ConfigReader {
    @Nullable Object flag(String name, @Nullable Object value);

    /** The value of a static, which is an address if {@code pointer}. */
    @Nullable Object value(String name, @Nullable Object value, boolean pointer);

    /** The name is one that {@link VmConfig#address} takes. */
    long address(String name, long address);
  }

  /**
   * Compiled code as the VM's installer would get it.
   *
   * @param labelled its description, with a size, a label's length and the label before each item
   */
  public record Parts(byte[] code, byte[] data, byte[] labelled, Object[] objects) {}

  private CompilerHooks() {}

  /** From now on, whoever asks JVMCI for these gets the given ones. */
  public static void replaceProviders(
      CodeCacheProvider codeCache, ConstantReflectionProvider constants) {
    JVMCIBackend backend = Natives.RUNTIME.getHostJVMCIBackend();
    set(backend, JVMCIBackend.class.getName(), "codeCache", codeCache);
    set(backend, JVMCIBackend.class.getName(), "constantReflection", constants);
  }

  public static void replaceMetaAccess(MetaAccessProvider metaAccess) {
    set(
        Natives.RUNTIME.getHostJVMCIBackend(),
        JVMCIBackend.class.getName(),
        "metaAccess",
        metaAccess);
  }

  /** From now on, whoever asks JVMCI for the VM's configuration reads it through the reader. */
  public static void replaceConfig(ConfigReader reader) {
    HotSpotVMConfigStore real = Natives.CONFIG.getStore();
    Object store = Hidden.of(STORE, "<init>", 1).get(null, Natives.VM);
    Hidden newField = Hidden.of(Natives.PACKAGE + "VMField", "<init>", 5);
    Hidden newFlag = Hidden.of(Natives.PACKAGE + "VMFlag", "<init>", 3);
    set(
        store,
        STORE,
        "vmAddresses",
        new Lookup<>(
            real.getAddresses(),
            (name, address) -> address == null ? null : reader.address(name, address)));
    set(
        store,
        STORE,
        "vmFields",
        new Lookup<>(
            real.getFields(),
            (name, field) ->
                field == null || !field.isStatic()
                    ? field
                    : (VMField)
                        newField.get(
                            null,
                            name,
                            field.type,
                            field.offset,
                            reader.address("&" + name, field.address),
                            reader.value(
                                name,
                                field.value,
                                field.type.contains("*") || field.type.equals("address")))));
    set(
        store,
        STORE,
        "vmFlags",
        new Lookup<>(
            real.getFlags(),
            (name, flag) -> {
              Object value = reader.flag(name, Natives.flag(name));
              return value == null ? null : (VMFlag) newFlag.get(null, name, "", value);
            }));
    set(Natives.RUNTIME, Natives.PACKAGE + "HotSpotJVMCIRuntime", "configStore", store);
  }

  public static Parts partsOf(CompiledCode compiled) {
    Object stream = Hidden.of(STREAM, "<init>", 4).get(null, compiled, true, false, true);
    ByteArrayOutputStream labelled = new ByteArrayOutputStream();
    long chunk = Layout.MEMORY.getLong(stream, Hidden.offsetOf(STREAM, "headChunk"));
    for (; chunk != 0; chunk = Layout.MEMORY.getLong(chunk)) {
      labelled.writeBytes(
          Layout.bytesAt(
              chunk + CodeCache.STREAM_HEADER, Layout.MEMORY.getInt(chunk + Long.BYTES)));
    }
    Hidden.of(STREAM, "close", 0).call(stream);
    int size = Layout.MEMORY.getInt(compiled, Hidden.offsetOf(CODE, "targetCodeSize"));
    return new Parts(
        Arrays.copyOf((byte[]) get(compiled, CODE, "targetCode"), size),
        (byte[]) get(compiled, CODE, "dataSection"),
        labelled.toByteArray(),
        (Object[]) Objects.requireNonNullElse(get(stream, STREAM, "objectPool"), new Object[0]));
  }

  public static CodeCache.Speculations speculationsOf(HotSpotSpeculationLog log) {
    Hidden flatten =
        Hidden.of(HotSpotSpeculationLog.class.getName(), "getFlattenedSpeculations", 1);
    return new CodeCache.Speculations(
        (byte[]) flatten.get(log, false), log.getFailedSpeculationsAddress());
  }

  /** The number that stands for a kind of item in a description. */
  public static int tag(String name) {
    return Layout.constant("CodeInstaller::" + name);
  }

  public static ResolvedJavaMethod mirrorOf(VmMethod method) {
    ResolvedJavaType holder =
        Natives.RUNTIME
            .getHostJVMCIBackend()
            .getMetaAccess()
            .lookupJavaType(method.holder().mirror());
    for (ResolvedJavaMethod each : holder.getAllMethods(false)) {
      if (Natives.pointerOf(each) == method.address()) {
        return each;
      }
    }
    throw new LinkageError(holder.toJavaName() + " has been redefined");
  }

  public static long addressOf(ResolvedJavaMethod method) {
    return Natives.pointerOf(method);
  }

  private static Object get(Object holder, String className, String field) {
    return Layout.MEMORY.getReference(holder, Hidden.offsetOf(className, field));
  }

  private static void set(Object holder, String className, String field, Object value) {
    Layout.MEMORY.putReferenceVolatile(holder, Hidden.offsetOf(className, field), value);
  }

  /** A map whose answers pass through a function. */
  private static final class Lookup<V> extends HashMap<String, V> {
    private final transient BiFunction<String, @Nullable V, @Nullable V> answer;

    Lookup(Map<String, V> real, BiFunction<String, @Nullable V, @Nullable V> answer) {
      super(real);
      this.answer = answer;
    }

    @Override
    public @Nullable V get(Object name) {
      return answer.apply((String) name, super.get(name));
    }
  }
}
