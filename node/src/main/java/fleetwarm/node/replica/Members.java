package fleetwarm.node.replica;

import fleetwarm.codec.ByteWriter;
import fleetwarm.protocol.Hash;
import java.util.List;

/**
 * The members of a cluster, and which of them this node is.
 *
 * @param names their addresses, sorted, so that every node numbers them alike
 */
public record Members(List<String> names, int self) {
  public static final int MAX_COUNT = 7;

  /** Takes the names in any order. */
  public static Members of(List<String> names, String self) {
    List<String> sorted = names.stream().distinct().sorted().toList();
    if (sorted.size() != names.size()) {
      throw new IllegalArgumentException("a member is listed twice in " + names);
    }
    checkCount(sorted.size());
    if (!sorted.contains(self)) {
      throw new IllegalArgumentException(
          self + " is not among the members " + sorted + "; name this node with --advertise");
    }
    return new Members(sorted, sorted.indexOf(self));
  }

  /** An even count would survive no more failures than the odd one below it. */
  public static void checkCount(int count) {
    if (count < 1 || count % 2 == 0 || count > MAX_COUNT) {
      throw new IllegalArgumentException("a cluster has 1, 3, 5 or 7 members, not " + count);
    }
  }

  public int count() {
    return names.size();
  }

  public int majority() {
    return count() / 2 + 1;
  }

  public String selfName() {
    return names.get(self);
  }

  /** Equal for nodes that were given the same members. */
  long digest() {
    ByteWriter out = new ByteWriter();
    names.forEach(out::string);
    return Hash.of(out.toByteArray()).prefix();
  }
}
