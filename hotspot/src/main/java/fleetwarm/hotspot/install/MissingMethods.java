package fleetwarm.hotspot.install;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Make;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.MethodWords;
import fleetwarm.hotspot.vm.Prefixes;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmEncodings;
import fleetwarm.hotspot.vm.VmSymbol;

/**
 * These hooks have a compiled call of an interface throw as in the interpreter, if its receiver has
 * no method that it may call.
 *
 * <p>For a method that is not public, the interpreter calls {@code Unsafe.throwIllegalAccessError},
 * where the VM would throw with a message. If the receiver has no one method, JDK 21's interpreter
 * throws an {@code AbstractMethodError}. Compiled code would call a stand-in that the VM has made,
 * whose error has other words, or another class.
 */
final class MissingMethods {
  private static final long PENDING = VmTables.offset("ThreadShadow::_pending_exception");

  private MissingMethods() {}

  static void watch(Detours detours) {
    detours.redirect(Hook.CALL_OF_INSTRUCTION, ofInstruction());
    detours.redirect(Hook.CALL_OF_HANDLE, ofHandle());
  }

  /** For {@code (result, receiver, pool, index, opcode, thread)}. */
  private static long ofInstruction() {
    Procedure p = new Procedure();
    Label done = p.label();
    Label hidden = p.label();
    Word thread = p.argument(5);
    resolve(p, Hook.CALL_OF_INSTRUCTION, p.argument(4), thread, hidden, done);
    if (Make.INTERPRETER_SKIPS_STAND_INS) {
      Word none = p.buffer(2 * Long.BYTES);
      p.store(none, 0, Word.ZERO);
      p.call(
          Unexported.LINK_RESOLVER_THROW_ABSTRACT_METHOD_ERROR,
          p.add(p.argument(0), Unpublished.CALL_RESOLVED_METHOD),
          none,
          VmEncodings.classOf(p, p.load(p.argument(1), 0)),
          thread);
    }
    p.jump(done);
    p.mark(hidden);
    // Until an instruction is resolved, the interpreter too gets the VM's error.
    p.jumpIfZero(
        p.call(Unexported.CONSTANT_POOL_METHOD_AT_IF_LOADED, p.argument(2), p.argument(3)), done);
    throwFromUnsafe(p, thread);
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }

  /** For {@code (result, receiver, method, opcode, thread)}. That error has no message. */
  private static long ofHandle() {
    Procedure p = new Procedure();
    Label done = p.label();
    Label hidden = p.label();
    Word thread = p.argument(4);
    resolve(p, Hook.CALL_OF_HANDLE, p.argument(3), thread, hidden, done);
    if (Make.INTERPRETER_SKIPS_STAND_INS) {
      Word file = Word.of(Raw.allocate("fleetwarm"));
      Word error = Word.of(VmSymbol.intern("java/lang/AbstractMethodError"));
      p.call(Unexported.EXCEPTIONS_THROW_MSG, thread, file, Word.ZERO, error, Word.ZERO);
    }
    p.jump(done);
    p.mark(hidden);
    throwFromUnsafe(p, thread);
    p.mark(done);
    p.give(Word.ZERO);
    return p.finish();
  }

  /**
   * Calls the VM's function. For a call of an interface, it jumps to {@code hidden} if that has
   * denied the access, and goes on here if it has selected a stand-in.
   */
  private static void resolve(
      Procedure p, String hook, Word opcode, Word thread, Label hidden, Label usual) {
    Label selected = p.label();
    Word[] arguments = {
      p.argument(0), p.argument(1), p.argument(2), p.argument(3), p.argument(4), p.argument(5)
    };
    p.call(Detours.callee(hook), arguments);
    p.jumpIf(p.low(opcode, 4), Test.UNEQUAL, Word.of(Bytecode.INVOKEINTERFACE), usual);
    Word error = p.load(thread, PENDING);
    p.jumpIfZero(error, selected);
    Word kind = p.load(VmEncodings.classOf(p, error), "Klass::_name");
    Prefixes.jumpIfStarts(p, kind, hidden, "java/lang/IllegalAccessError");
    p.jump(usual);
    p.mark(selected);
    if (Make.INTERPRETER_SKIPS_STAND_INS) {
      Word body = MethodWords.bodyOf(p, p.load(p.argument(0), Unpublished.CALL_SELECTED_METHOD));
      Word flags = p.load(body, "ConstMethod::_flags._flags", 4);
      p.jumpIfZero(p.and(flags, Unpublished.METHOD_IS_STAND_IN), usual);
    }
  }

  private static void throwFromUnsafe(Procedure p, Word thread) {
    Word result = p.buffer(2 * Long.BYTES); // A JavaValue, which starts with its type.
    p.store(result, 0, Word.of(VmTables.constant("T_VOID")));
    p.store(thread, PENDING, Word.ZERO);
    p.call(
        Unexported.JAVA_CALLS_CALL_STATIC,
        result,
        Word.of(VmClass.addressOf(Raw.UNSAFE.getClass())),
        Word.of(VmSymbol.intern("throwIllegalAccessError")),
        Word.of(VmSymbol.intern("()V")),
        thread);
  }
}
