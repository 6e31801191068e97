package fleetwarm.hotspot.heritage;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.vm.Bytecode;
import fleetwarm.hotspot.vm.VmMethod;
import java.util.List;

/**
 * What a seeder knew of one method.
 *
 * @param holder the number of its class
 * @param key see {@link VmMethod#key}
 * @param meaning see {@link Bytecode#meaning}
 * @param codeBytes the size of its code, if that is to keep it from being inlined; or 0
 * @param inlined for a hot method, the numbers of those that its code held
 * @param traps pairs of a reason and its count
 */
@SuppressWarnings("ArrayRecordComponent")
record MethodProfile(
    int holder,
    int key,
    int meaning,
    int calls,
    int turns,
    int codeBytes,
    int[] inlined,
    int[] traps,
    List<Site> sites,
    List<Site> handlers) {

  byte[] encode() {
    ByteWriter out = new ByteWriter().unsigned(holder).unsigned(inlined.length);
    for (int method : inlined) {
      out.unsigned(method);
    }
    out.signed(key).signed(meaning).unsigned(codeBytes);
    Counts.write(out, calls);
    Counts.write(out, turns);
    Counts.writePairs(out, traps);
    Site.write(out, sites);
    Site.write(out, handlers);
    return out.toByteArray();
  }

  static MethodProfile decode(ByteReader in, int classes, int methods) {
    int holder = in.below(classes);
    int[] inlined = readInlined(in, methods);
    int key = (int) in.signed();
    int meaning = (int) in.signed();
    int codeBytes = in.below(Integer.MAX_VALUE);
    return new MethodProfile(
        holder,
        key,
        meaning,
        Counts.read(in),
        Counts.read(in),
        codeBytes,
        inlined,
        Counts.readPairs(in, Integer.MAX_VALUE),
        Site.readAll(in, classes),
        Site.readAll(in, classes));
  }

  /** From just after the holder, which comes first. */
  static int[] readInlined(ByteReader in, int methods) {
    int[] inlined = new int[in.count()];
    for (int i = 0; i < inlined.length; i++) {
      inlined[i] = in.below(methods);
    }
    return inlined;
  }
}
