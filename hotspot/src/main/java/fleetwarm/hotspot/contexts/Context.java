package fleetwarm.hotspot.contexts;

import fleetwarm.hotspot.machine.Native;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.VmClass;
import java.lang.ref.Reference;
import org.jspecify.annotations.Nullable;

/**
 * One node of the {@link ContextTree}, for Java. Its counts may change at any moment. The methods
 * and classes that it gives may be gone, so their addresses are only good for comparing.
 */
public final class Context {
  public static final int ROWS = ContextTree.ROWS;

  private final ContextTree tree;
  public final long address;

  Context(ContextTree tree, long address) {
    this.tree = tree;
    this.address = address;
  }

  /** Finds or adds one. Null if the tree is full, or another thread is adding to it. */
  static @Nullable Context at(ContextTree tree, long parent, long method, int bci) {
    long node = Native.call(tree.findOrAdd, parent, (method << ContextTree.BCI_BITS) | bci, 0);
    return node == 0 ? null : new Context(tree, node);
  }

  /** The address of the context that lacks this one's outermost site, or 0 for a root. */
  public long parent() {
    return Raw.word(address + ContextTree.PARENT);
  }

  /** That of its outermost site. */
  public long method() {
    return Raw.word(address + ContextTree.SITE) >>> ContextTree.BCI_BITS;
  }

  public int bci() {
    return Raw.u2(address + ContextTree.SITE);
  }

  /** Whether it has enough samples for C2. */
  public boolean isTrusted() {
    return Raw.i4(address + ContextTree.SAMPLES) >= Guesses.LEAST_SAMPLES;
  }

  public long calls() {
    return Raw.word(address + ContextTree.CALLS);
  }

  /** Or 0. */
  public long receiver(int row) {
    return Raw.word(placeOf(row));
  }

  public long count(int row) {
    return Raw.word(placeOf(row) + ContextTree.COUNT);
  }

  /** Counts calls of other classes than those to be added, and has C2 trust the context. */
  public void vouch(long otherCalls) {
    Raw.UNSAFE.getAndAddLong(null, address + ContextTree.CALLS, otherCalls);
    Raw.UNSAFE.getAndAddInt(null, address + ContextTree.SAMPLES, Guesses.LEAST_SAMPLES);
  }

  /** The class must be initialized, and no abstract one. */
  public void add(Class<?> receiver, long calls) {
    Native.call(tree.count, address, VmClass.addressOf(receiver), calls);
    Reference.reachabilityFence(receiver);
  }

  private long placeOf(int row) {
    return address + ContextTree.FIRST_ROW + (long) ContextTree.ROW * row;
  }
}
