package fleetwarm.hotspot.forge;

import fleetwarm.hotspot.vm.Unsigned5;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One of C2's dependencies, in the bytes that HotSpot reads. The kind has HotSpot's name. */
record Dependency(String kind, byte[] bytes) {
  private static final List<String> KINDS =
      List.of(
          "end_marker",
          "evol_method",
          "leaf_type",
          "abstract_with_unique_concrete_subtype",
          "unique_concrete_method_2",
          "unique_concrete_method_4",
          "unique_implementor",
          "no_finalizable_subclasses",
          "call_site_target_value");
  private static final int[] ARGUMENTS = {0, 1, 1, 2, 2, 4, 2, 1, 2};
  private static final int LEAVES_OUT_CONTEXT = 0x10;

  static List<Dependency> readAll(byte[] body, int start) {
    List<Dependency> all = new ArrayList<>();
    Unsigned5 in = new Unsigned5(body, start);
    for (int at = start, head; (head = in.nextByte()) != 0; at = in.position()) {
      int kind = head & ~LEAVES_OUT_CONTEXT;
      for (int i = head == kind ? 0 : 1; i < ARGUMENTS[kind]; i++) {
        in.next();
      }
      all.add(new Dependency(KINDS.get(kind), Arrays.copyOfRange(body, at, in.position())));
    }
    return all;
  }
}
