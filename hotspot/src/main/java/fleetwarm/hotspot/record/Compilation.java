package fleetwarm.hotspot.record;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.machine.Raw;
import fleetwarm.hotspot.vm.LongMap;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One compile of C2's.
 *
 * @param isWhole false if the trace overflowed. Then nothing below the method and its number is
 *     filled in.
 * @param hasLookalike whether a number of the program's in it equals an address of the VM's
 * @param hasJoinedChain whether C2 has replaced a chain of a builder's calls by code of its own
 * @param computesNans whether it goes on with a NaN somewhere, as this JVM has met one there
 * @param triesVectors whether it has no tests for NaN where those might keep C2 from using vectors
 * @param hasVectors whether C2 has turned a loop into one over vectors
 * @param address where the code was put
 * @param parts a copy of each of an {@link Image}'s parts, as it was there
 * @param parsed each method whose instructions C2 parsed, in the order that it met them
 * @param replaced each method whose call C2 has replaced by an intrinsic
 * @param metadata each class and method that it looked at, by address
 * @param classes the same classes, with what state it took each to be in
 * @param methods the same methods
 * @param constants each object that it looked at
 * @param references those, and the objects in the code's table, by their addresses in the parts
 */
public record Compilation(
    VmMethod method,
    int id,
    boolean isWhole,
    boolean hasLookalike,
    boolean hasJoinedChain,
    boolean computesNans,
    boolean triesVectors,
    boolean hasVectors,
    long address,
    byte[][] parts,
    List<Parsed> parsed,
    List<VmMethod> replaced,
    LongMap<Object> metadata,
    List<Seen> classes,
    List<VmMethod> methods,
    List<Constant> constants,
    LongMap<Object> references) {

  /** A field of a string's that is read only to mark it as an element of a constant array. */
  public static final String MARK_OF_A_PIECE = "hashIsZero";

  /** A method, and the offsets of the instructions that were parsed. */
  public record Parsed(VmMethod method, BitSet instructions) {}

  /**
   * A class that C2 looked at.
   *
   * @param initialized whether C2 may have left out the check that it is initialized
   * @param typed whether C2 made one of its own types of it. For an array, its elements' class has
   *     that.
   * @param wellKnown whether it is one of those that every compile's record has, and has as typed
   */
  public record Seen(Class<?> type, boolean initialized, boolean typed, boolean wellKnown) {}

  /** An object, and what was read from it. */
  public static final class Constant {
    public final Object object;
    public final List<Read> reads = new ArrayList<>(0);

    public Constant(Object object) {
      this.object = object;
    }
  }

  /**
   * A field or element that was read.
   *
   * @param offset its place in the object; an element's index
   * @param value what a reference led to, or null
   */
  public record Read(int offset, boolean isReference, long bits, @Nullable Constant value) {}

  /** Tells whether it reaches memory as {@code Unsafe} does, which may be a mapped file's. */
  public boolean hasUnsafeAccess() {
    return (parts[Image.BLOB][Unpublished.CODE_FLAGS] & Unpublished.CODE_HAS_UNSAFE_ACCESS) != 0;
  }

  /** Tells whether it is for entering a running loop, and not for calls. */
  public boolean isForLoop() {
    return Raw.UNSAFE.getInt(parts[Image.BLOB], Raw.BYTES + Header.ENTRY_BCI) != -1;
  }
}
