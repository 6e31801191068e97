package fleetwarm.hotspot.vm;

import jdk.internal.misc.Unsafe;
import jdk.vm.ci.code.InstalledCode;
import jdk.vm.ci.code.site.Site;
import jdk.vm.ci.hotspot.HotSpotCompiledCode;
import jdk.vm.ci.hotspot.HotSpotCompiledNmethod;
import jdk.vm.ci.hotspot.HotSpotNmethod;
import jdk.vm.ci.hotspot.HotSpotRuntimeStub;
import org.jspecify.annotations.Nullable;

/** Puts machine code into the JVM. HotSpot checks its hierarchy assumptions in the same step. */
public final class CodeCache {
  static final int STREAM_HEADER = Long.BYTES + Integer.BYTES;
  private static final int OK = Layout.constant("JVMCI::ok");
  private static final Hidden METHOD_CODE =
      Hidden.of(Natives.PACKAGE + "HotSpotNmethod", "<init>", 4);
  private static final long COMPILE_ID =
      Hidden.offsetOf(Natives.PACKAGE + "HotSpotCompiledNmethod", "id");

  /** The head of the VM's list of lost speculations, for code whose losses nobody learns from. */
  private static final long UNREAD_FAILURES = Layout.MEMORY.allocateMemory(Long.BYTES);

  static {
    Layout.MEMORY.putLong(UNREAD_FAILURES, 0);
  }

  /**
   * Code with this process's addresses filled in.
   *
   * @param description its sites, frame states and assumptions, as JVMCI's installer reads them
   */
  public record Linked(byte[] code, byte[] data, byte[] description, Object[] objects) {}

  /**
   * What the code's speculations are about, and the list on which the VM notes those that it loses.
   */
  public record Speculations(byte[] reasons, long failures) {
    public static Speculations unread(int length) {
      return new Speculations(new byte[length], UNREAD_FAILURES);
    }
  }

  /** Installed code. */
  public static final class Installed {
    private final HotSpotNmethod code;
    private final int compileId;

    private Installed(HotSpotNmethod code, int compileId) {
      this.code = code;
      this.compileId = compileId;
    }

    /** Tells whether calls of its method still run it. */
    public boolean isCodeOf(VmMethod method) {
      return method.compileId() == compileId;
    }

    /** Takes it out, and moves the frames that run it to the interpreter. */
    public void discard() {
      if (code.isValid()) {
        code.invalidate();
      }
    }
  }

  private CodeCache() {}

  /**
   * Makes this the code of its method. Returns null if an assumption is false, or there is no room.
   */
  public static @Nullable Installed installMethod(Linked linked, Speculations speculations) {
    HotSpotCompiledCode bytes =
        new HotSpotCompiledNmethod(
            null,
            linked.code,
            0,
            new Site[0],
            null,
            null,
            null,
            linked.data,
            0,
            null,
            false,
            0,
            null,
            null,
            -1,
            -1,
            0,
            false);
    HotSpotNmethod result = (HotSpotNmethod) METHOD_CODE.get(null, null, null, true, 0L);
    return install(linked, bytes, result, speculations)
        ? new Installed(result, Layout.MEMORY.getInt(bytes, COMPILE_ID))
        : null;
  }

  /** Installs code that only other code calls, for good. Returns its address, or null. */
  public static @Nullable Long installStub(Linked linked) {
    HotSpotCompiledCode bytes =
        new HotSpotCompiledCode(
            null,
            linked.code,
            0,
            new Site[0],
            null,
            null,
            null,
            linked.data,
            0,
            null,
            false,
            0,
            null);
    HotSpotRuntimeStub result = new HotSpotRuntimeStub("fleetwarm");
    return install(linked, bytes, result, Speculations.unread(0)) ? result.getStart() : null;
  }

  private static boolean install(
      Linked linked, HotSpotCompiledCode bytes, InstalledCode result, Speculations speculations) {
    int length = linked.description.length;
    long stream = Layout.MEMORY.allocateMemory(STREAM_HEADER + (long) length);
    try {
      Layout.MEMORY.putLong(stream, 0);
      Layout.MEMORY.putInt(stream + Long.BYTES, length);
      Layout.MEMORY.copyMemory(
          linked.description, Unsafe.ARRAY_BYTE_BASE_OFFSET, null, stream + STREAM_HEADER, length);
      return Natives.install(
              stream, bytes, linked.objects, result, speculations.failures, speculations.reasons)
          == OK;
    } finally {
      Layout.MEMORY.freeMemory(stream);
    }
  }
}
