package fleetwarm.hotspot.vm;

/** What machine code can name as the target of a call. */
public interface CallTarget {
  long address();

  /** A function or table of the VM, a stub, or a method that no class declares. */
  record Address(long address) implements CallTarget {}
}
