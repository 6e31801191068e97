package fleetwarm.hotspot.install;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.vm.VmProcedure;

/**
 * The parts of the {@link InstallProcedure} that deal with C2's bets on the class hierarchy and on
 * call sites. HotSpot's own functions check and then watch them, just as for its own code.
 */
final class Dependencies {
  private static final long NEXT = Libjvm.symbol(Unexported.DEPENDENCIES_DEP_STREAM_NEXT);

  private final Procedure p;
  private final Word stream;
  private final Label next;
  private final Label onCallSite;
  private final Label done;

  /** Starts a loop over a method's dependencies. It goes on here for those on classes. */
  private Dependencies(Procedure p, Word code, Word table) {
    this.p = p;
    stream = p.buffer(Unpublished.DEPENDENCY_STREAM_BYTES);
    for (int at = 0; at < Unpublished.DEPENDENCY_STREAM_BYTES; at += Long.BYTES) {
      p.store(stream, at, Word.ZERO);
    }
    p.store(stream, 0, code);
    p.store(stream, Unpublished.DEPENDENCY_STREAM_BUFFER, table);
    onCallSite = p.label();
    done = p.label();
    next = p.here();
    p.jumpIfZero(p.low(p.call(NEXT, stream), 1), done);
    Word kind = p.load(stream, Unpublished.DEPENDENCY_STREAM_KIND, 4);
    p.jumpIf(kind, Test.EQUAL, Word.of(Unpublished.DEPENDENCY_ON_CALL_SITE), onCallSite);
  }

  /** Gives a class that contradicts one of them, or 0. */
  static Word anyFalse(VmProcedure vm, Word code, Word table) {
    Procedure p = vm.code;
    Word witness = p.variable(Word.ZERO);
    Dependencies each = new Dependencies(p, code, table);
    // Given no change, this checks every kind against the whole hierarchy.
    p.set(witness, each.ask(Unexported.DEPENDENCIES_DEP_STREAM_CHECK_NEW_KLASS_DEPENDENCY));
    p.jumpIfZero(witness, each.next);
    p.jump(each.done);
    p.mark(each.onCallSite);
    p.set(witness, each.ask(Unexported.DEPENDENCIES_DEP_STREAM_CHECK_CALL_SITE_DEPENDENCY));
    p.jumpIfZero(witness, each.next);
    p.mark(each.done);
    return witness;
  }

  static void register(VmProcedure vm, Word code, Word table) {
    Procedure p = vm.code;
    Dependencies each = new Dependencies(p, code, table);
    Word context = each.ask(Unexported.DEPENDENCIES_DEP_STREAM_CONTEXT_TYPE);
    p.jumpIfZero(context, each.next);
    p.call(Unexported.INSTANCE_KLASS_ADD_DEPENDENT_NMETHOD, context, code);
    p.jump(each.next);
    p.mark(each.onCallSite);
    Word site = each.ask(Unexported.DEPENDENCIES_DEP_STREAM_ARGUMENT_OOP);
    p.call(Unexported.METHOD_HANDLES_ADD_DEPENDENT_NMETHOD, site, code);
    p.jump(each.next);
    p.mark(each.done);
  }

  private Word ask(String function) {
    return p.call(function, stream, Word.ZERO);
  }
}
