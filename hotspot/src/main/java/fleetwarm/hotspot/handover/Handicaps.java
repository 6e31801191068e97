package fleetwarm.hotspot.handover;

import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.FieldMarks;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmField;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells from its bytecode whether shared code consists largely of what a seeder may not optimize.
 * Such code is as slow in the seeder, so the heat map cannot give it away. Each handicap outweighs
 * so many bytes of other instructions, of which most never run.
 */
final class Handicaps {
  /** Only the local C2 may take a cached box to hold its number, and so do without the box. */
  private static final int BOXING_BYTES = 400;

  /** Only it may divide by a private constant without a division. */
  private static final int DIVISION_BYTES = 400;

  /** Only it may see through a private {@code Method} or {@code Field} to the member. */
  private static final int REFLECTION_BYTES = 1000;

  /** Only it may inline a proxy's method, and so do without the array of arguments. */
  private static final int PROXY_BYTES = 200;

  /** Only it may leave out the load of a private constant, and the test. */
  private static final int LOAD_BYTES = 150;

  /** Only it knows which field a private offset means. Without that, C2 reloads all others. */
  private static final int OFFSET_BYTES = 4000;

  /** Only it may fold what a static record, lambda or immutable collection holds. */
  private static final int CONTENTS_BYTES = 150;

  /** Only it may know a private object's address and class. */
  private static final int OBJECT_BYTES = 100;

  /** Only it may compute without a test for NaN, and so with vectors. */
  private static final int FLOATING_BYTES = 50;

  private static final String[] IMMUTABLE = {"List12", "ListN", "Set12", "SetN", "Map1", "MapN"};

  private Handicaps() {}

  /** Takes the methods in some code, which are compiled or inlined. */
  static boolean dominate(List<VmMethod> methods, Vm vm) {
    long balance = 0;
    for (VmMethod method : methods) {
      balance -= method.codeSize();
      Class<?> holder = method.holder.mirror();
      balance += VmClass.isProxy(holder) ? PROXY_BYTES : 0;
      if (method.codeSize() > 0 && holder.getClassLoader() != null && VmClass.isLinked(holder)) {
        Bytecode code = method.bytecode();
        balance += (long) FLOATING_BYTES * code.floatingOperations();
        for (VmSite site : code.sites()) {
          balance += site.isResolved() ? weightOf(site, code, method, vm) : 0;
        }
      }
    }
    return balance > 0;
  }

  private static int weightOf(VmSite site, Bytecode code, VmMethod user, Vm vm) {
    if (site.opcode == Bytecode.INVOKESTATIC) {
      String call = site.memberName().concat(site.descriptor());
      return call.equals("valueOf(I)Ljava/lang/Integer;")
              || call.equals("valueOf(J)Ljava/lang/Long;")
          ? BOXING_BYTES
          : 0;
    }
    if (site.opcode == Bytecode.GETSTATIC && site.descriptor().startsWith("Ljava/lang/reflect/")) {
      return VmClass.isProxy(user.holder.mirror()) ? 0 : REFLECTION_BYTES;
    }
    VmField field = site.opcode == Bytecode.GETSTATIC ? constantOf(site, user, vm) : null;
    if (field == null) {
      return 0;
    }
    Object value = field.read(field.holder.mirror());
    if (value != null
        && !(value instanceof VmField.Bits)
        && hasFixedContents(value.getClass(), vm)) {
      return CONTENTS_BYTES;
    }
    if (FieldMarks.isTrusted(field)) {
      return 0;
    }
    if (!(value instanceof VmField.Bits)) {
      return OBJECT_BYTES;
    }
    if (code.dividesAfter(site)) {
      return DIVISION_BYTES;
    }
    return site.descriptor().equals("J") && isOffset(site, code) ? OFFSET_BYTES : LOAD_BYTES;
  }

  /** C2 trusts the final fields of these. To ask a class for its name would intern that. */
  private static boolean hasFixedContents(Class<?> type, Vm vm) {
    for (String collection : IMMUTABLE) {
      if (!type.isArray()
          && vm.classOf(type).isCalled("java/util/ImmutableCollections$".concat(collection))) {
        return true;
      }
    }
    return type.isHidden() || type.getSuperclass() == Record.class;
  }

  /** Tells whether the next call takes an object and an offset, as those of {@code Unsafe} do. */
  private static boolean isOffset(VmSite load, Bytecode code) {
    for (VmSite site : code.sites()) {
      if (site.bci > load.bci && site.isCall()) {
        return site.descriptor().startsWith("(Ljava/lang/Object;J");
      }
    }
    return false;
  }

  /** No instruction loads a constant that the class file spells out. */
  private static @Nullable VmField constantOf(VmSite load, VmMethod user, Vm vm) {
    if (load.memberName().equals("$assertionsDisabled")) {
      return null;
    }
    Class<?> type = user.holder.loader().asked(load.className());
    for (; type != null; type = type.getSuperclass()) {
      VmField field = vm.classOf(type).field(load.memberName());
      if (field != null) {
        return field.isStatic() && field.isFinal() ? field : null;
      }
    }
    return null;
  }
}
