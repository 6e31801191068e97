package fleetwarm.hotspot.contexts;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.jdk.Description.Unexported;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Label;
import fleetwarm.hotspot.machine.Procedure.Test;
import fleetwarm.hotspot.machine.Procedure.Word;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.machine.VmTables;
import fleetwarm.hotspot.vm.Unsigned5;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmCode;
import fleetwarm.hotspot.vm.VmEncodings;

/**
 * Counts a call's receiver in its root, and then in one context after another up the stack, for as
 * long as the context so far is mixed. It stops at a frame that is not of a compiled method.
 *
 * <p>It runs on the calling thread as a part of C1's code, so no safepoint comes meanwhile. It
 * reads only the receiver's header and the code of frames that are under way.
 */
final class CallSampler {
  private static final int MOST_SITES = 8;
  private static final int FIRST_CLASS_BITS = 16;
  private static final int PC_BYTES = VmTables.sizeOf("PcDesc");
  private static final long PC_OFFSET = VmTables.offset("PcDesc::_pc_offset");
  private static final long PC_SCOPE = VmTables.offset("PcDesc::_scope_decode_offset");

  private final ContextTree tree;

  /** By the hash of a site, the first class that came there. Most sites need no more. */
  private final long firstClasses = ContextTree.untouched((long) Integer.BYTES << FIRST_CLASS_BITS);

  private final Procedure p = new Procedure();
  private final Word receiver = p.argument(0);
  private final Word stack = p.argument(1);
  private final Word calls = p.argument(2);
  private final Word node = p.variable(Word.ZERO);
  private final Word depth = p.variable(Word.ZERO);
  private final Label done = p.label();

  private CallSampler(ContextTree tree) {
    this.tree = tree;
  }

  /**
   * Gives a function that takes the receiver, the calling frame's stack pointer, and the number of
   * calls that this one stands for. That tells whether the site has had more than one class.
   */
  static long assemble(ContextTree tree) {
    return new CallSampler(tree).assemble();
  }

  private long assemble() {
    Label compiled = p.label();
    Label nextFrame = p.label();
    p.jumpIfZero(receiver, done);
    Word klass = VmEncodings.classOf(p, receiver);
    Word ours = Word.of(Raw.word(VmClass.addressOf(CallSampler.class) + ContextTree.LOADER));
    p.jumpIf(p.load(klass, ContextTree.LOADER), Test.EQUAL, ours, done);

    Label frame = p.here();
    Word address = p.load(stack, -Long.BYTES);
    Word code = p.call(Unexported.CODE_CACHE_FIND_BLOB, address);
    p.jumpIfZero(code, done);
    VmCode.jumpIfMethod(p, code, compiled);
    p.jump(done);
    p.mark(compiled);
    Word scope = scopeAt(code, p.subtract(address, VmCode.startOf(p, code)));
    p.jumpIfZero(scope, done);
    Word scopes = VmCode.scopesOf(p, code);
    Word metadata = VmCode.metadataOf(p, code);

    Label inlined = p.here();
    Word at = p.add(scopes, scope);
    p.set(scope, Unsigned5.next(p, at));
    Word method = p.load(p.add(metadata, p.shift(Unsigned5.next(p, at), 3)), -Long.BYTES);
    Word bci = p.add(Unsigned5.next(p, at), -1); // That of a method's entry is -1.
    count(ContextTree.site(p, method, bci), klass);
    p.jumpIfZero(scope, nextFrame);
    p.jump(inlined);

    p.mark(nextFrame);
    p.set(stack, p.add(stack, p.shift(p.load(code, Header.FRAME_WORDS, 4), 3)));
    p.jump(frame);
    p.mark(done);
    p.give(depth);
    return p.finish();
  }

  /** Goes one node deeper, or ends the sample. */
  private void count(Word site, Word klass) {
    Label add = p.label();
    p.jumpUnlessZero(node, add);
    p.jumpUnlessZero(p.call(tree.find, node, site), add);
    Word first = p.add(p.shift(ContextTree.hash(p, site, FIRST_CLASS_BITS), 2), firstClasses);
    Word before = p.exchange(first, 0, Word.ZERO, klass);
    p.jumpIfZero(before, done);
    p.jumpIf(before, Test.EQUAL, p.low(klass, 4), done);
    p.mark(add);
    p.set(node, p.call(tree.findOrAdd, node, site));
    p.jumpIfZero(node, done);
    p.set(depth, p.add(depth, 1));
    p.jumpIfZero(p.call(tree.count, node, klass, calls), done);
    p.jumpIf(depth, Test.EQUAL, Word.of(MOST_SITES), done);
  }

  /**
   * The innermost scope of the call that returns to a place in the code, or 0. The first frame is
   * still before its call, so that of the next call counts. Any other frame without such a call has
   * been deoptimized.
   */
  private Word scopeAt(Word code, Word place) {
    Label found = p.label();
    Label upper = p.label();
    Label fits = p.label();
    Word end = VmCode.callsEndOf(p, code);
    // The first row has a negative place, and the last ones have no scope.
    Word low = p.add(VmCode.callsOf(p, code), PC_BYTES);
    Word high = p.variable(end);
    Label halve = p.here();
    p.jumpIf(low, Test.NOT_BELOW, high, found);
    Word middle = p.add(low, p.and(p.shift(p.subtract(high, low), -1), -PC_BYTES));
    p.jumpIf(p.load(middle, PC_OFFSET, 4), Test.BELOW, place, upper);
    p.set(high, middle);
    p.jump(halve);
    p.mark(upper);
    p.set(low, p.add(middle, PC_BYTES));
    p.jump(halve);
    p.mark(found);
    p.jumpIf(low, Test.NOT_BELOW, end, done);
    p.jumpIfZero(node, fits);
    p.jumpIf(p.load(low, PC_OFFSET, 4), Test.UNEQUAL, place, done);
    p.mark(fits);
    return p.load(low, PC_SCOPE, 4);
  }
}
