package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import org.jspecify.annotations.Nullable;

/** The VM's table of interned strings. */
public final class VmStrings {
  private static final int MOST_LITERAL_BYTES = 0xFFFF;
  private static final long LOOK_UP = lookUp();

  private VmStrings() {}

  /** The interned string with this text, or null. Unlike {@link String#intern}, it adds none. */
  public static @Nullable String interned(String text) {
    return (String) Native.fetch(LOOK_UP, text.toCharArray(), null, text.length(), 0);
  }

  /** Tells whether this very object is interned, and a class file has room for its text. */
  public static boolean mayBeLiteral(String text) {
    Object object = text;
    return fitsClassFile(text) && interned(text) == object;
  }

  private static boolean fitsClassFile(String text) {
    int bytes = text.length();
    if (bytes > MOST_LITERAL_BYTES / 3) {
      for (int i = 0; i < text.length() && bytes <= MOST_LITERAL_BYTES; i++) {
        char c = text.charAt(i);
        bytes += c >= 0x800 ? 2 : c >= 0x80 || c == 0 ? 1 : 0;
      }
    }
    return bytes <= MOST_LITERAL_BYTES;
  }

  /** The search does not block, so the array stays where it is. */
  private static long lookUp() {
    VmProcedure vm = new VmProcedure();
    Word chars = vm.code.add(vm.code.load(vm.one, 0), Raw.UNSAFE.arrayBaseOffset(char[].class));
    Word found = vm.code.call(Unexported.STRING_TABLE_LOOKUP_CHARS, chars, vm.a);
    vm.give(vm.code.call(VmProcedure.MAKE_HANDLE, found));
    return vm.finish();
  }
}
