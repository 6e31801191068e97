package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Hook;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Detours;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.Kits;
import fleetwarm.hotspot.vm.MethodWords;
import fleetwarm.hotspot.vm.VmClass;
import java.lang.reflect.Modifier;

/**
 * The hook that adds two of the interpreter's tests of a receiver, which C2 leaves out, and the
 * {@link NanChecks} of arguments. It runs when C2 has looked a call's method up, while all the
 * arguments are still on the stack.
 */
final class CallChecks {
  /** More than a {@code PreserveJVMState} takes. */
  private static final int SAVED_STATE_BYTES = 64;

  /** A trap's request has its reason above its action. */
  private static final int ACTION_BITS = 3;

  private final Procedure p = new Procedure();
  private final Word stream = p.argument(0);
  private final Word willLink = p.argument(1);

  /** The stream of instructions is a part of the parser, and starts with its method. */
  private final Word parser = p.add(stream, -Unpublished.PARSE_METHOD);

  private final Word caller = p.load(stream, 0);
  private final Word bci = p.load(parser, Unpublished.PARSE_BCI, 4);
  private final Label checked = p.label();
  private final Label done = p.label();

  private CallChecks() {}

  static void install(Detours detours, NanChecks nans) {
    detours.redirect(Hook.CALLED_METHOD, new CallChecks().assemble(nans));
  }

  private long assemble(NanChecks nans) {
    Label hasReceiver = p.label();
    Label virtual = p.label();
    Word view = p.call(Detours.callee(Hook.CALLED_METHOD), stream, willLink, p.argument(2));
    p.jumpIfZero(p.load(willLink, 0, 1), done);
    Word callee = p.load(view, Unpublished.CI_SUBJECT);
    Word opcode = Kits.opcodeOf(p, parser);
    p.jumpIf(opcode, Test.UNEQUAL, Word.of(Bytecode.INVOKESTATIC), hasReceiver);
    nans.testArguments(p, parser, callee, parametersOf(callee));
    p.jump(checked);
    p.mark(hasReceiver);
    p.jumpIf(opcode, Test.UNEQUAL, Word.of(Bytecode.INVOKEINTERFACE), virtual);
    checkInterface(callee);
    p.jump(checked);
    p.mark(virtual);
    p.jumpIf(opcode, Test.UNEQUAL, Word.of(Unpublished.OPCODE_INVOKEHANDLE), done);
    checkHandle(callee);
    p.mark(checked);
    // If the test always fails, C2 must go no further, as after a call that does not link.
    p.jumpIfZero(p.low(p.call(Unexported.GRAPH_KIT_STOPPED, parser), 1), done);
    p.store(willLink, 0, Word.ZERO, 1);
    p.mark(done);
    p.give(view);
    return p.finish();
  }

  /**
   * C2 passes a handle to a static invoker, in which a null would have another message and trace.
   */
  private void checkHandle(Word callee) {
    Word access = p.load(callee, "Method::_access_flags", 2);
    p.jumpIfZero(p.and(access, Modifier.STATIC), done);
    Word appendices = p.low(p.call(Unexported.CI_BYTECODE_STREAM_HAS_APPENDIX, stream), 1);
    Word handle = Kits.operandOf(p, parser, p.subtract(parametersOf(callee), appendices));
    Word kind = Word.of(VmTables.constant("T_OBJECT"));
    p.call(
        Unexported.GRAPH_KIT_NULL_CHECK_COMMON,
        parser,
        handle,
        kind,
        Word.ZERO,
        Word.ZERO,
        Word.ZERO);
  }

  /**
   * C2 calls a method of {@code Object} without the interface that the call names. This adds the
   * cast and the trap that C2 itself has before a call of an interface's private method.
   */
  private void checkInterface(Word callee) {
    Word holder = MethodWords.holderOf(p, callee);
    p.jumpIf(holder, Test.UNEQUAL, Word.of(VmClass.addressOf(Object.class)), done);
    Word named = interfaceAt(p, caller, bci, done);
    Word failure = p.buffer(Long.BYTES);
    p.store(failure, 0, Word.ZERO);
    Word receiver = Kits.operandOf(p, parser, parametersOf(callee));
    p.call(
        Unexported.GRAPH_KIT_GEN_CHECKCAST,
        parser,
        receiver,
        Kits.classOf(p, parser, named),
        failure);
    // A cast that is known to fail has no such path either: it has ended in a trap.
    p.jumpIfZero(p.load(failure, 0), checked);

    Word saved = p.buffer(SAVED_STATE_BYTES);
    p.call(Unexported.PRESERVE_JVM_STATE_NEW, saved, parser, Word.ONE);
    Word map = p.load(parser, Unpublished.KIT_MAP);
    Word values = p.load(parser, Unpublished.KIT_VALUES);
    p.call(Unexported.NODE_SET_REQ_X, map, Word.ZERO, p.load(failure, 0), values);
    int reason = VmTables.constant("Deoptimization::Reason_class_check");
    int request = ~(reason << ACTION_BITS | VmTables.constant("Deoptimization::Action_none"));
    p.call(
        Unexported.GRAPH_KIT_UNCOMMON_TRAP,
        parser,
        Word.of(request),
        Word.ZERO,
        Word.ZERO,
        Word.ZERO,
        Word.ZERO);
    p.call(Unexported.PRESERVE_JVM_STATE_END, saved);
  }

  /** C2's view of the interface that a call names. It jumps if that is none, or is not loaded. */
  static Word interfaceAt(Procedure p, Word caller, Word bci, Label none) {
    Word named = p.call(Unexported.CI_METHOD_GET_DECLARED_METHOD_HOLDER_AT_BCI, caller, bci);
    Word klass = p.load(named, Unpublished.CI_SUBJECT);
    p.jumpIfZero(klass, none);
    Word access = p.load(klass, "Klass::_access_flags", 2);
    p.jumpIfZero(p.and(access, Modifier.INTERFACE), none);
    return named;
  }

  /** In words, with the receiver. */
  private Word parametersOf(Word method) {
    return p.load(MethodWords.bodyOf(p, method), "ConstMethod::_size_of_parameters", 2);
  }
}
