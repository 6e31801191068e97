package fleetwarm.hotspot.record;

import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Libjvm;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.Kits;
import fleetwarm.hotspot.vm.Loaders;
import fleetwarm.hotspot.vm.MethodWords;
import fleetwarm.hotspot.vm.Redefined;
import fleetwarm.hotspot.vm.Vm;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import fleetwarm.hotspot.vm.VmSymbol;
import java.util.List;

/**
 * Has C2 leave each NaN that it computes to the interpreter. C2 swaps operands, drops a product
 * with 1 and has its own instructions for some methods, all of which can change a NaN's bits. Each
 * test is the graph that C2 builds for {@code x != x}, with a trap.
 *
 * <p>A loop with such tests uses no vectors, and can be ten times slower. So a first compile has no
 * tests in or below a method with a loop. It is never shared, and shows whether they would cost
 * that.
 */
public final class NanChecks {
  /** A spare bit among a method's flags, below those of {@code Descents}. */
  private static final int TESTS_ALL = 1 << 24;

  private static final int IS_DOUBLE = 1;
  private static final int D2F = 144;

  /** The other intrinsics of {@link Math} only move bits, or are the interpreter's own code. */
  private static final List<String> METHODS =
      List.of("floor", "ceil", "rint", "min", "max", "fma", "pow", "signum");

  /** Many large methods inline their sums with a load factor, and no loop over vectors does. */
  private static final List<String> MAPS =
      List.of("java/util/HashMap", "java/util/concurrent/ConcurrentHashMap");

  private final Word key;

  /** The key is that of each thread's {@link Trace}. */
  NanChecks(Word key) {
    this.key = key;
  }

  /** Has the method's next compiles test in loops too. */
  public static void testAllOf(VmMethod method) {
    method.addFlags(TESTS_ALL);
  }

  /** Undoes that, since a later profile may lead C2 to vectors. */
  public static void tryVectorsIn(VmMethod method) {
    method.removeFlags(TESTS_ALL);
  }

  /** Only where an instruction calls it, and not through a handle. */
  public static boolean testsArgumentsOf(VmMethod method) {
    Class<?> holder = method.holder.mirror();
    return (holder == Math.class || holder == StrictMath.class)
        && method.hasIntrinsic()
        && (method.descriptor().startsWith("(F") || method.descriptor().startsWith("(D"))
        && METHODS.contains(method.name());
  }

  /** Assembles a stand-in for the function that parses one instruction. It tests the result. */
  long parsing(long original) {
    Procedure p = new Procedure();
    Label usual = p.label();
    Label computes = p.label();
    Label done = p.label();
    Word parser = p.argument(0);
    Word opcode = Kits.opcodeOf(p, parser);
    Word isDouble = p.and(opcode, IS_DOUBLE);
    p.jumpIf(opcode, Test.EQUAL, Word.of(D2F), computes);
    p.jumpIf(
        p.add(opcode, -Bytecode.FADD),
        Test.NOT_BELOW,
        Word.of(Bytecode.DREM + 1 - Bytecode.FADD),
        usual);
    p.jumpIfZero(p.and(opcode, Bytecode.IS_FLOATING), usual);

    p.mark(computes);
    Word operandWords = p.add(p.shift(isDouble, 1), 2);
    Word resultWords = p.add(isDouble, 1);
    Word first = Kits.operandOf(p, parser, operandWords);
    p.call(original, parser);
    Kits.jumpIfStopped(p, parser, done);
    Word result = Kits.operandOf(p, parser, resultWords);
    // The trap must see the operands, of which the result has overwritten only the first.
    Kits.replaceTop(p, parser, resultWords, first, operandWords);
    trapIfNan(p, parser, result, isDouble);
    Kits.jumpIfStopped(p, parser, done);
    Kits.replaceTop(p, parser, operandWords, result, resultWords);
    p.mark(done);
    p.give(Word.ZERO);
    p.mark(usual);
    p.passTo(original);
    return p.finish();
  }

  /** Assembles the tests before a call, whose arguments are so many words on the stack. */
  void testArguments(Procedure p, Word parser, Word callee, Word words) {
    Label floats = p.label();
    Label doubles = p.label();
    Label done = p.label();
    Word isDouble = p.variable(Word.ZERO);
    Word intrinsic = p.load(callee, "Method::_intrinsic_id", 2);
    jumpByOperands(p, intrinsic, floats, doubles);
    p.jump(done);
    p.mark(doubles);
    p.set(isDouble, Word.ONE);
    p.mark(floats);
    trapIfNan(p, parser, Kits.operandOf(p, parser, words), isDouble);
    Kits.jumpIfStopped(p, parser, done);
    p.set(words, p.subtract(words, p.add(isDouble, 1)));
    p.jumpUnlessZero(words, floats);
    p.mark(done);
  }

  private static void jumpByOperands(Procedure p, Word intrinsic, Label floats, Label doubles) {
    Vm vm = new Vm(new Loaders());
    try {
      for (VmClass type : List.of(vm.classOf(Math.class), vm.classOf(StrictMath.class))) {
        for (int i = 0; i < type.methodCount(); i++) {
          VmMethod method = type.method(i);
          if (testsArgumentsOf(method)) {
            Label kind = method.descriptor().startsWith("(F") ? floats : doubles;
            p.jumpIf(intrinsic, Test.EQUAL, Word.of(method.intrinsic()), kind);
          }
        }
      }
    } catch (Redefined e) {
      jumpByOperands(p, intrinsic, floats, doubles);
    } finally {
      vm.release();
    }
  }

  /** Where this JVM has met a NaN, the code goes without the test, and is not shared. */
  private void trapIfNan(Procedure p, Word parser, Word value, Word isDouble) {
    Label tests = p.label();
    Label typed = p.label();
    Label done = p.label();
    Label metNone = p.label();
    Word trace = p.call(Hooks.GET, key);
    p.jumpIfZero(trace, done);
    p.jumpIfZero(Kits.hasMissedZero(p, parser), metNone);
    p.store(trace, Trace.COMPUTES_NANS, Word.ONE);
    p.jump(done);

    p.mark(metNone);
    jumpUnlessTryingVectors(p, parser, tests);
    p.store(trace, Trace.TRIES_VECTORS, Word.ONE);
    p.jump(done);

    p.mark(tests);
    // A comparison's constructor is inlined. It leaves what this does, but for the node's kind.
    Word ints = Word.of(VmTables.constant("T_INT"));
    Word order = p.call(Unexported.SUB_NODE_MAKE, value, value, ints);
    p.store(order, 0, Word.of(Libjvm.kind(Unexported.CMP_F3_NODE_VTABLE)));
    p.jumpIfZero(isDouble, typed);
    p.store(order, 0, Word.of(Libjvm.kind(Unexported.CMP_D3_NODE_VTABLE)));
    p.mark(typed);
    Word values = p.load(parser, Unpublished.KIT_VALUES);
    Kits.requireZero(p, parser, p.call(Unexported.PHASE_GVN_TRANSFORM, values, order));
    p.mark(done);
  }

  /** Follows the parser's frames outwards, to the method that is being compiled. */
  private static void jumpUnlessTryingVectors(Procedure p, Word parser, Label target) {
    Label outermost = p.label();
    Word hasLoops = p.variable(Word.ZERO);
    Word frame = Kits.stateOf(p, parser);
    Word innermost = p.load(p.load(frame, Unpublished.STATE_METHOD), Unpublished.CI_SUBJECT);
    Word holder = MethodWords.nameOfHolder(p, innermost);
    for (String map : MAPS) {
      p.jumpIf(holder, Test.EQUAL, Word.of(VmSymbol.intern(map)), target);
    }
    Label next = p.here();
    Word view = p.load(frame, Unpublished.STATE_METHOD);
    p.set(hasLoops, p.or(hasLoops, p.call(Unexported.CI_METHOD_HAS_LOOPS, view)));
    p.set(frame, p.load(frame, Unpublished.STATE_CALLER));
    p.jumpIfZero(frame, outermost);
    p.jumpUnlessZero(p.load(frame, Unpublished.STATE_METHOD), next);
    p.mark(outermost);
    p.jumpIfZero(p.low(hasLoops, 1), target);
    Word flags = p.load(p.load(view, Unpublished.CI_SUBJECT), VmMethod.FLAGS, 4);
    p.jumpUnlessZero(p.and(flags, TESTS_ALL), target);
  }
}
