package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Patch;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.vm.VmEncodings;
import fleetwarm.hotspot.vm.VmProcedure;
import fleetwarm.hotspot.vm.Zgc;
import jdk.internal.misc.Unsafe;

/** The parts of the {@link InstallProcedure} that fill an image's holes. */
final class Patching {
  private final Procedure p;
  private final Word body;
  private final Word patch;
  private final Word hole;
  private final Word symbol;
  private final Word kind;
  private final Label next;
  private final Label done;

  /** Starts a loop over the patches. */
  private Patching(Procedure p, Word plan) {
    this.p = p;
    body = p.load(plan, Plan.PARTS);
    patch = p.add(p.load(plan, Plan.PATCHES), -Patch.BYTES);
    done = p.label();
    next = p.here();
    p.set(patch, p.add(patch, Patch.BYTES));
    p.jumpIf(patch, Test.NOT_BELOW, body, done);
    hole = p.add(body, p.load(patch, 0, 4));
    symbol = p.load(patch, Patch.SYMBOL_AT, 2);
    kind = p.load(patch, Patch.KIND_AT, 1);
  }

  /** Fills in all but where the method itself will be. No safepoint may come after this. */
  static void fill(VmProcedure vm, Word plan) {
    Procedure p = vm.code;
    Patching each = new Patching(p, plan);
    Word value = p.load(p.add(plan, p.shift(each.symbol, 3)), Plan.VALUES);
    each.add(Patch.WORD, value, 8);
    each.add(Patch.INT, value, 4);
    each.add(Patch.DISTANCE, value, 4);
    int scale = Unsafe.ARRAY_OBJECT_INDEX_SCALE;
    Word objects = p.load(vm.one, 0);
    Word offset =
        p.add(
            p.shift(each.symbol, Integer.numberOfTrailingZeros(scale)),
            Unsafe.ARRAY_OBJECT_BASE_OFFSET);
    Word reference =
        Zgc.IS_ON
            ? p.call(Unexported.OOP_DESC_OBJ_FIELD_ACQUIRE, objects, offset)
            : p.load(p.add(objects, offset), 0, scale);
    each.add(Patch.NARROW_OBJECT, reference, 4);
    each.add(
        Patch.OBJECT,
        scale == 8
            ? reference
            : p.add(p.shift(reference, VmEncodings.OBJECT_SHIFT), VmEncodings.OBJECT_BASE),
        8);
    each.end();
  }

  static void move(Procedure p, Word plan, Word code) {
    Word negated = p.subtract(Word.ZERO, code);
    Patching each = new Patching(p, plan);
    each.add(Patch.DISTANCE, negated, 4);
    each.add(Patch.SELF, code, 8);
    each.end();
  }

  private void add(int ofKind, Word value, int bytes) {
    Label other = p.label();
    p.jumpIf(kind, Test.UNEQUAL, Word.of(ofKind), other);
    p.store(hole, 0, p.add(p.load(hole, 0, bytes), value), bytes);
    p.jump(next);
    p.mark(other);
  }

  private void end() {
    p.jump(next);
    p.mark(done);
  }
}
