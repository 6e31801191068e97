package fleetwarm.hotspot.vm;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;

/** Lets the VM's own code tell whose a thread is. */
public final class ThreadGroups {
  private ThreadGroups() {}

  /** Assembles a function that tells whether a {@code JavaThread} is in the group. */
  public static long isIn(ThreadGroup group) {
    Procedure p = new Procedure();
    Label no = p.label();
    Word thread = p.call(Unexported.JAVA_THREAD_THREAD_OBJ, p.argument(0));
    p.jumpIfZero(thread, no);
    Word its = p.call(Unexported.THREAD_THREAD_GROUP, thread);
    p.jumpIf(its, Test.UNEQUAL, Roots.resolve(p, Word.of(Roots.handleOf(group))), no);
    p.give(Word.ONE);
    p.mark(no);
    p.give(Word.ZERO);
    return p.finish();
  }
}
