package fleetwarm.optimizer;

import fleetwarm.runtime.code.Op;
import fleetwarm.runtime.model.Field;
import fleetwarm.runtime.model.GuestModule;
import fleetwarm.runtime.model.Kinds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is known about references on a path, and the checks that make more known. */
final class Types {
  private final Graph graph;
  private final Facts facts;

  Types(Graph graph, Facts facts) {
    this.graph = graph;
    this.facts = facts;
  }

  /** Returns a value's class if it is known, and the value is not null. This may make a claim. */
  @Nullable GuestModule exactType(Path path, Node value) {
    Field constant = value.constantStatic();
    if (constant != null && !path.isRare()) {
      return facts.dependOnClass(constant);
    }
    if (value.opcode == Op.NEW_OBJECT || value.opcode == Op.NEW_ARRAY) {
      return (GuestModule) value.subject;
    }
    Node known = graph.find(path, new Node(Node.EXACT_TYPE, Kinds.VOID, value));
    return known == null ? null : (GuestModule) known.subject;
  }

  void learnExactType(Path path, Node value, GuestModule type) {
    Node fact = new Node(Node.EXACT_TYPE, Kinds.VOID, value).subject(type);
    graph.remember(path, fact, fact);
    learnNonNull(path, value);
  }

  boolean isNonNull(Path path, Node value) {
    return value.nonNull || graph.find(path, nullCheck(value)) != null;
  }

  void learnNonNull(Path path, Node value) {
    if (!isNonNull(path, value)) {
      Node check = nullCheck(value);
      graph.remember(path, check, check);
    }
  }

  void checkNonNull(Path path, Node value) {
    if (!value.nonNull) {
      graph.guarded(path, nullCheck(value));
    }
  }

  /** Lets an access that fails on null take the place of a null check right before it. */
  void absorbNullCheck(Path path, Node value, Node access) {
    List<Node> nodes = path.block.nodes;
    int before = nodes.size() - 2;
    if (before >= 0
        && nodes.get(before + 1) == access
        && nodes.get(before).opcode == Op.CHECK_NULL
        && nodes.get(before).inputs[0] == value
        && access.state == null) {
      access.state = nodes.remove(before).state;
      access.pinned = true;
    }
  }

  void checkCast(Path path, Node value, GuestModule type) {
    GuestModule exact = exactType(path, value);
    if (!value.isNull() && (exact == null || !exact.isSubtypeOf(type))) {
      graph.guarded(path, new Node(Op.CHECK_CAST, Kinds.VOID, value).subject(type));
    }
  }

  Node instanceOf(Path path, Node value, GuestModule type) {
    GuestModule exact = exactType(path, value);
    if (exact != null || value.isNull()) {
      return Node.constant(exact != null && exact.isSubtypeOf(type) ? 1 : 0);
    }
    return graph.pure(path, new Node(Op.INSTANCE_OF, Kinds.NARROW, value).subject(type));
  }

  /** Tells whether two references are the same object, or returns null if that is not known. */
  @Nullable Boolean areSame(Path path, Node one, Node other) {
    if (Node.same(one, other)) {
      return true;
    }
    if (one.isNull()) {
      return areSame(path, other, one);
    }
    if (other.isNull() && isNonNull(path, one)) {
      return false;
    }
    Field constant = one.constantStatic();
    if (constant == null || path.isRare()) {
      return null;
    }
    if (other.isNull()) {
      return facts.dependOnClass(constant) == null;
    }
    Field otherConstant = other.constantStatic();
    return otherConstant == null ? null : facts.dependOnIdentity(constant, otherConstant);
  }

  private static Node nullCheck(Node value) {
    return new Node(Op.CHECK_NULL, Kinds.VOID, value);
  }
}
