import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Random;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Keeps its species in a static final, as the Vector API's manual says, and reports once hot. */
public class Scores {
  static final VectorSpecies<Float> SPECIES = FloatVector.SPECIES_256;

  public static void main(String[] args) {
    float[] in = new float[256];
    float[] out = new float[in.length];
    Random random = new Random(1);
    for (int i = 0; i < in.length; i++) in[i] = random.nextFloat();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (int i = 0; i < 50_000_000; i++) width();
    boolean boxes = true;
    long calls = 0;
    for (int second = 0; second < 6 || (boxes && second < 90); second++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      long end = System.nanoTime() + 1_000_000_000;
      for (calls = 0; System.nanoTime() < end; calls++) score(in, out);
      boxes = threads.getCurrentThreadAllocatedBytes() - before > calls;
    }
    System.out.println("scores " + Arrays.hashCode(out));
    System.out.println(boxes ? "each vector is an object" : "vectors stay in registers");
    System.err.println(calls + " calls a second");
  }

  /** It has the species, but no vector. */
  static int width() {
    return SPECIES.length();
  }

  static void score(float[] in, float[] out) {
    for (int i = 0; i < in.length; i += SPECIES.length()) {
      FloatVector.fromArray(SPECIES, in, i).lanewise(VectorOperators.EXP).intoArray(out, i);
    }
  }
}
