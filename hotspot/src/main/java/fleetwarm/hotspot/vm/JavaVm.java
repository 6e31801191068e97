package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;

/** JNI's table of the functions by which native threads attach and detach. */
final class JavaVm {
  static final int ATTACH = 4 * Long.BYTES;
  static final int DETACH = 5 * Long.BYTES;
  static final int ATTACH_AS_DAEMON = 7 * Long.BYTES;

  private static final int TABLE_BYTES = 8 * Long.BYTES;

  /** In JNI's other table. */
  private static final int GET_JAVA_VM = 219 * Long.BYTES;

  private static final long ADDRESS = Native.run(finder(), null, null, 0, 0);

  private JavaVm() {}

  static long function(int place) {
    return Raw.word(Raw.word(ADDRESS) + place);
  }

  /** The VM's own table cannot be written, so it gets a copy. */
  static void replace(int place, long function) {
    long table = Raw.allocate(TABLE_BYTES);
    Raw.UNSAFE.copyMemory(Raw.word(ADDRESS), table, TABLE_BYTES);
    Raw.UNSAFE.putLong(table + place, function);
    Raw.UNSAFE.putLongVolatile(null, ADDRESS, table);
  }

  private static long finder() {
    Procedure p = new Procedure();
    Word found = p.buffer(Long.BYTES);
    p.call(p.load(p.load(p.argument(0), 0), GET_JAVA_VM), p.argument(0), found);
    p.give(p.load(found, 0));
    return p.finish();
  }
}
