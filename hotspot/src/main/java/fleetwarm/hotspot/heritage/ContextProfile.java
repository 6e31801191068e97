package fleetwarm.hotspot.heritage;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.contexts.Context;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link Context} as it travels. Methods and classes go by their numbers in the {@link Heritage}.
 *
 * @param parent the number of an earlier one in its list, or {@link #ROOT}
 * @param others the calls that had none of the receivers
 * @param receivers pairs of a class and its count
 */
@SuppressWarnings("ArrayRecordComponent")
record ContextProfile(int parent, int method, int bci, int others, int[] receivers) {
  static final int ROOT = -1;

  static void write(ByteWriter out, List<ContextProfile> contexts) {
    out.unsigned(contexts.size());
    for (ContextProfile context : contexts) {
      out.unsigned(context.parent + 1L).unsigned(context.method).unsigned(context.bci);
      Counts.write(out, context.others);
      Counts.writePairs(out, context.receivers);
    }
  }

  static List<ContextProfile> readAll(ByteReader in, int classes, int methods) {
    List<ContextProfile> contexts = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      contexts.add(
          new ContextProfile(
              in.below(contexts.size() + 1) - 1,
              in.below(methods),
              in.below(Site.MOST_BCIS),
              Counts.read(in),
              Counts.readPairs(in, classes)));
    }
    return contexts;
  }
}
