import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Random;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Keeps its species and operator in a constant record, which C2 folds, and reports once hot. */
public class Scores {
  record Layer(VectorSpecies<Float> species, VectorOperators.Unary activation, int width) {}

  static final Layer LAYER = new Layer(FloatVector.SPECIES_256, VectorOperators.EXP, 256);

  public static void main(String[] args) {
    float[] in = new float[256];
    float[] out = new float[in.length];
    Random random = new Random(1);
    for (int i = 0; i < in.length; i++) in[i] = random.nextFloat();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (int i = Integer.parseInt(args[0]); i > 0; i--) width();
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

  /** It has the record, but nothing of the Vector API. */
  static int width() {
    return LAYER.width();
  }

  static void score(float[] in, float[] out) {
    for (int i = 0; i < in.length; i += LAYER.species().length()) {
      FloatVector.fromArray(LAYER.species(), in, i).lanewise(LAYER.activation()).intoArray(out, i);
    }
  }
}
