package fleetwarm.hotspot.code;

import fleetwarm.hotspot.jdk.Description.Unpublished;
import fleetwarm.hotspot.vm.Unsigned5;
import java.util.ArrayList;
import java.util.List;

/**
 * One of C2's bets, which the VM checks and watches.
 *
 * @param kind HotSpot's number for it
 * @param arguments indexes in the code's table of classes and methods, from 1; for a call site, in
 *     that of objects. The first is 0 if it is the class of the second.
 */
public record Dependency(int kind, List<Integer> arguments) {
  /** How many each kind has. */
  private static final int[] ARGUMENTS = {0, 1, 1, 2, 2, 4, 2, 1, 2};

  private static final int KIND_BITS = Unpublished.DEPENDENCY_KIND_BITS;
  private static final int LEAVES_OUT_CONTEXT = Unpublished.DEPENDENCY_LEAVES_OUT_CONTEXT;

  /** They stand at the start of {@link Image#SCOPES}. */
  public static List<Dependency> readAll(byte[] bytes, int start) {
    List<Dependency> all = new ArrayList<>();
    Unsigned5 in = new Unsigned5(bytes, start);
    for (int head; (head = in.nextByte()) != 0; ) {
      List<Integer> arguments = new ArrayList<>();
      for (int i = 0; i < ARGUMENTS[head & KIND_BITS]; i++) {
        arguments.add(i == 0 && (head & LEAVES_OUT_CONTEXT) != 0 ? 0 : in.next());
      }
      all.add(new Dependency(head & KIND_BITS, arguments));
    }
    return all;
  }
}
