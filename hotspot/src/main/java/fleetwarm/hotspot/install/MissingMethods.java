package fleetwarm.hotspot.install;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.MethodWords;
import fleetwarm.hotspot.vm.VmEncodings;
import fleetwarm.hotspot.vm.VmSymbol;

/**
 * If a receiver has no one method for a call of an interface, JDK 21's interpreter throws an {@code
 * AbstractMethodError}. Compiled code would call a stand-in that the VM has made, whose error has
 * other words, or another class. These hooks have such a call throw as in the interpreter.
 */
final class MissingMethods {
  private MissingMethods() {}

  static void watch(Detours detours) {
    detours.redirect(Hook.CALL_OF_INSTRUCTION, ofInstruction());
    detours.redirect(Hook.CALL_OF_HANDLE, ofHandle());
  }

  /** For {@code (result, receiver, pool, index, opcode, thread)}. */
  private static long ofInstruction() {
    Procedure p = new Procedure();
    resolve(p, Hook.CALL_OF_INSTRUCTION, p.argument(4), p.argument(5));
    Word none = p.buffer(2 * Long.BYTES);
    p.store(none, 0, Word.ZERO);
    p.call(
        Unexported.LINK_RESOLVER_THROW_ABSTRACT_METHOD_ERROR,
        p.add(p.argument(0), Unpublished.CALL_RESOLVED_METHOD),
        none,
        VmEncodings.classOf(p, p.load(p.argument(1), 0)),
        p.argument(5));
    p.give(Word.ZERO);
    return p.finish();
  }

  /** For {@code (result, receiver, method, opcode, thread)}. That error has no message. */
  private static long ofHandle() {
    Procedure p = new Procedure();
    resolve(p, Hook.CALL_OF_HANDLE, p.argument(3), p.argument(4));
    Word file = Word.of(Raw.allocate("fleetwarm"));
    Word error = Word.of(VmSymbol.intern("java/lang/AbstractMethodError"));
    p.call(Unexported.EXCEPTIONS_THROW_MSG, p.argument(4), file, Word.ZERO, error, Word.ZERO);
    p.give(Word.ZERO);
    return p.finish();
  }

  /** Calls the VM's function, and returns unless that has selected a stand-in for an interface. */
  private static void resolve(Procedure p, String hook, Word opcode, Word thread) {
    Label usual = p.label();
    Label missing = p.label();
    Word[] arguments = {
      p.argument(0), p.argument(1), p.argument(2), p.argument(3), p.argument(4), p.argument(5)
    };
    p.call(Detours.callee(hook), arguments);
    p.jumpIf(p.low(opcode, 4), Test.UNEQUAL, Word.of(Bytecode.INVOKEINTERFACE), usual);
    p.jumpUnlessZero(p.load(thread, "ThreadShadow::_pending_exception"), usual);
    Word selected = p.load(p.argument(0), Unpublished.CALL_SELECTED_METHOD);
    Word body = MethodWords.bodyOf(p, selected);
    Word flags = p.load(body, "ConstMethod::_flags._flags", 4);
    p.jumpUnlessZero(p.and(flags, Unpublished.METHOD_IS_STAND_IN), missing);
    p.mark(usual);
    p.give(Word.ZERO);
    p.mark(missing);
  }
}
