package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Raw;
import org.jspecify.annotations.Nullable;

/** The list of the routines that the VM has generated for compiled code to call. It only grows. */
public final class VmStubs {
  private static final long LIST = Libjvm.symbol(Unexported.STUB_CODE_DESC_LIST);

  /** Its name is the address of a string in the JVM's library. */
  public record Stub(long name, long begin, long end) {}

  private VmStubs() {}

  /** The stub that an address lies in, or null. */
  public static @Nullable Stub around(long address) {
    for (long row = Raw.word(LIST); row != 0; row = Raw.word(row)) {
      if (Raw.word(row + Unpublished.STUB_BEGIN) <= address
          && address < Raw.word(row + Unpublished.STUB_END)) {
        return stubAt(row);
      }
    }
    return null;
  }

  /** Null if there is none of that name yet, or more than one. */
  public static @Nullable Stub named(long name) {
    long found = 0;
    for (long row = Raw.word(LIST); row != 0; row = Raw.word(row)) {
      if (Raw.word(row + Unpublished.STUB_NAME) == name) {
        if (found != 0) {
          return null;
        }
        found = row;
      }
    }
    return found == 0 || Raw.word(found + Unpublished.STUB_END) == 0 ? null : stubAt(found);
  }

  private static Stub stubAt(long row) {
    return new Stub(
        Raw.word(row + Unpublished.STUB_NAME),
        Raw.word(row + Unpublished.STUB_BEGIN),
        Raw.word(row + Unpublished.STUB_END));
  }
}
