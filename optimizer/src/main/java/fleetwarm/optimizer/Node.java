package fleetwarm.optimizer;

import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Kinds;
import org.jspecify.annotations.Nullable;

/**
 * One value or operation in SSA form. Its opcode is an {@link Op}, or one of the few below that
 * emit no instruction. Constants float: they belong to no block until {@link Graph} needs one in a
 * register.
 */
final class Node {
  static final int CONSTANT = -1;
  static final int OBJECT = -2;
  static final int PARAMETER = -3;
  static final int PHI = -4;

  /** Notes that its input is known to be of exactly the class in {@link #subject}. */
  static final int EXACT_TYPE = -5;

  /** The {@link #memory} of a load that no store or call can affect. */
  static final int UNCHANGING = -1;

  private static final Node[] NO_INPUTS = {};

  final int opcode;

  /** {@link Kinds#REFERENCE}, {@link Kinds#VOID}, or {@link Kinds#NARROW} for any primitive. */
  final char kind;

  /** In the order of the opcode's register operands. A phi has one for each way into its block. */
  Node[] inputs;

  /** The module, field, routine, literal or jump table that the instruction names. */
  @Nullable Object subject;

  /** A constant's bits, a parameter's slot, or the instruction's number operand. */
  long number;

  /** For a load, the version of the heap that it reads. */
  int memory;

  /** Where the interpreter takes over if this fails. */
  @Nullable Snapshot state;

  @Nullable Block block;
  boolean nonNull;

  /** Whether it has to run even if nothing uses its value. */
  boolean pinned;

  /** Its number among the live nodes, or -1. */
  int id = -1;

  int register = -1;

  /** A phi that this value flows into, whose register it would like to share. */
  @Nullable Node phi;

  Node(int opcode, char kind, Node... inputs) {
    this.opcode = opcode;
    this.kind = kind == Kinds.WIDE ? Kinds.NARROW : kind;
    this.inputs = inputs;
  }

  static Node constant(long bits) {
    return new Node(CONSTANT, Kinds.NARROW, NO_INPUTS).number(bits);
  }

  /** Makes the constant for null, for a module's {@code Class}, or for the object in a static. */
  static Node object(@Nullable Object subject) {
    Node node = new Node(OBJECT, Kinds.REFERENCE, NO_INPUTS).subject(subject);
    node.nonNull = subject instanceof GuestModule;
    return node;
  }

  Node subject(@Nullable Object value) {
    subject = value;
    return this;
  }

  Node number(long value) {
    number = value;
    return this;
  }

  Node nonNull() {
    nonNull = true;
    return this;
  }

  boolean isConstant() {
    return opcode == CONSTANT;
  }

  boolean isNull() {
    return opcode == OBJECT && subject == null;
  }

  boolean floats() {
    return opcode == CONSTANT || opcode == OBJECT;
  }

  boolean isReference() {
    return kind == Kinds.REFERENCE;
  }

  /** Returns the static whose constant object this is, or null. */
  @Nullable Field constantStatic() {
    return opcode == OBJECT && subject instanceof Field field ? field : null;
  }

  /** Tells whether two nodes are sure to have the same value. */
  static boolean same(@Nullable Node one, @Nullable Node other) {
    return one == other
        || (one != null
            && other != null
            && one.floats()
            && one.opcode == other.opcode
            && one.number == other.number
            && one.subject == other.subject);
  }
}
