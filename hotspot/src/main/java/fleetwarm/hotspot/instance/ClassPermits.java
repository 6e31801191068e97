package fleetwarm.hotspot.instance;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.UnsupportedJvm;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.VmThread;

/**
 * Has the JVM take a service's class from its AOT cache only with a permit, which is for one
 * thread, one name and one time. Left to itself, the JVM loads a cached class whenever {@code
 * findLoadedClass} is asked for it. Agents ask that while they transform, and a class that is
 * loaded then is shown to none of them. Without a permit a class comes from its jar, so one may get
 * lost.
 *
 * <p>A thread's permit lies in one of a few slots: its holder, the name's length, and the name.
 */
final class ClassPermits {
  static final String LOAD_SHARED =
      "_ZN22SystemDictionaryShared25find_or_load_shared_classEP6Symbol6HandleP10JavaThread";
  private static final String GETTER = "_ZN22SystemDictionaryShared27has_platform_or_app_classesEv";
  private static final int GETTERS_START = 32;

  /** The first three bytes of {@code movzbl OFFSET(%rax),%eax}, in the order of an int. */
  private static final int LOAD_BYTE = 0x80B60F;

  private static final int SLOT_BYTES = 256;
  private static final int SLOT_MASK = 31 * SLOT_BYTES;
  private static final int LENGTH = 4;
  private static final int NAME = 8;

  /** In place of a holder, which is the low half of an aligned address. */
  private static final int BEING_WRITTEN = 1;

  private static final int USED = 2;

  private final long slots = Raw.allocate(SLOT_MASK + SLOT_BYTES);

  /** The JVM clears it when an agent adds a jar to the boot path, and then takes no such class. */
  private final long usesCacheAt = findFlag();

  ClassPermits() {
    Raw.put(slots, new byte[SLOT_MASK + SLOT_BYTES]);
    long original = Libjvm.symbol(LOAD_SHARED);
    Procedure p = new Procedure();
    Label none = p.label();
    Word symbol = p.argument(0);
    Word thread = p.argument(2);
    Word holder = p.low(thread, Integer.BYTES);
    Word slot = p.add(p.and(p.shift(thread, -4), SLOT_MASK), slots);
    p.jumpIf(p.load(slot, 0, Integer.BYTES), Test.UNEQUAL, holder, none);
    Word length = p.load(symbol, VmTables.offset("Symbol::_length"), Short.BYTES);
    p.jumpIf(p.load(slot, LENGTH, Integer.BYTES), Test.UNEQUAL, length, none);
    Word name = p.add(symbol, VmTables.offset("Symbol::_body"));
    Word order = p.call(Native.function("memcmp"), name, p.add(slot, NAME), length);
    p.jumpUnlessZero(p.low(order, Integer.BYTES), none);
    // This fails if another thread has begun to write the slot meanwhile.
    p.jumpIf(p.exchange(slot, 0, holder, Word.of(USED)), Test.UNEQUAL, holder, none);
    p.passTo(original);
    p.mark(none);
    p.give(Word.ZERO);
    new Detours().redirectIn(original, p.finish(), "JVM_FindLoadedClass");
  }

  /** For this thread's next question. The boot path must have no class of that name. */
  void grant(String className) {
    long thread = VmThread.current();
    long slot = slots + ((thread >>> 4) & SLOT_MASK);
    byte[] name = className.replace('.', '/').getBytes(UTF_8);
    if (thread != 0
        && name.length <= SLOT_BYTES - NAME
        && Raw.UNSAFE.getAndSetInt(null, slot, BEING_WRITTEN) != BEING_WRITTEN) {
      Raw.UNSAFE.putInt(slot + LENGTH, name.length);
      Raw.put(slot + NAME, name);
      Raw.UNSAFE.putIntVolatile(null, slot, (int) thread);
      Raw.UNSAFE.putByteVolatile(null, usesCacheAt, (byte) 1);
    }
  }

  /** The tables do not describe the field, but the first byte that its getter reads is the one. */
  private static long findFlag() {
    long archive = Raw.word(VmTables.offset("FileMapInfo::_current_info"));
    long getter = Libjvm.symbol(GETTER);
    for (long at = getter; archive != 0 && at < getter + GETTERS_START; at++) {
      if ((Raw.i4(at) & 0xFFFFFF) == LOAD_BYTE) {
        return Raw.word(archive + VmTables.offset("FileMapInfo::_header")) + Raw.i4(at + 3);
      }
    }
    throw new UnsupportedJvm("this JVM cannot use it beside an agent");
  }
}
