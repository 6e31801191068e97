package kernels;

/**
 * Plain loops and calls, with nothing for an optimizer to fold. Runs the kernel named by {@code
 * -Dkernel} for {@code -Dmillis}, and prints its result and its fastest batch in nanoseconds.
 */
public final class Kernels {
  private static final int CALLS_IN_A_BATCH = 200;

  private Kernels() {}

  public static void main(String[] arguments) {
    String kernel = System.getProperty("kernel");
    long endNs = System.nanoTime() + Long.getLong("millis") * 1_000_000;
    long fastestNs = Long.MAX_VALUE;
    long result;
    do {
      long startNs = System.nanoTime();
      result = 0;
      for (int i = 0; i < CALLS_IN_A_BATCH; i++) {
        result = 31 * result + run(kernel, i);
      }
      fastestNs = Math.min(fastestNs, System.nanoTime() - startNs);
    } while (System.nanoTime() < endNs);
    System.out.println(result + " " + fastestNs);
  }

  private static long run(String kernel, int seed) {
    return switch (kernel) {
      case "sieve" -> sieve(2_000 + seed);
      case "matrix" -> matrix(12, seed);
      case "sort" -> sort(100, seed);
      case "recursion" -> fibonacci(15 + seed % 2);
      case "interfaces" -> interfaces(1_500, seed);
      case "lists" -> lists(1_000, seed);
      default -> throw new IllegalArgumentException(kernel);
    };
  }

  private static int sieve(int limit) {
    boolean[] composite = new boolean[limit];
    int primes = 0;
    for (int n = 2; n < limit; n++) {
      if (!composite[n]) {
        primes++;
        for (int multiple = 2 * n; multiple < limit; multiple += n) {
          composite[multiple] = true;
        }
      }
    }
    return primes;
  }

  private static long matrix(int size, int seed) {
    double[][] cells = new double[size][size];
    for (int row = 0; row < size; row++) {
      for (int column = 0; column < size; column++) {
        cells[row][column] = (row + seed) / (column + 1.0);
      }
    }
    double total = 0;
    for (int row = 0; row < size; row++) {
      for (int column = 0; column < size; column++) {
        for (int k = 0; k < size; k++) {
          total += cells[row][k] * cells[k][column];
        }
      }
    }
    return (long) total;
  }

  private static int sort(int length, int seed) {
    int[] sorted = new int[length];
    int value = seed;
    for (int filled = 0; filled < length; filled++) {
      value = value * 1_103_515_245 + 12_345;
      int place = filled;
      for (; place > 0 && sorted[place - 1] > value; place--) {
        sorted[place] = sorted[place - 1];
      }
      sorted[place] = value;
    }
    return sorted[length / 2];
  }

  private static int fibonacci(int n) {
    return n < 2 ? n : fibonacci(n - 1) + fibonacci(n - 2);
  }

  private interface Shape {
    int area();
  }

  private record Square(int side) implements Shape {
    @Override
    public int area() {
      return side * side;
    }
  }

  private record Triangle(int base, int height) implements Shape {
    @Override
    public int area() {
      return base * height / 2;
    }
  }

  private static long interfaces(int calls, int seed) {
    Shape[] shapes = {new Square(seed), new Triangle(seed, 3), new Square(7), new Triangle(2, 9)};
    long total = 0;
    for (int i = 0; i < calls; i++) {
      total += shapes[i & 3].area();
    }
    return total;
  }

  private record Link(int value, Link next) {}

  private static long lists(int length, int seed) {
    Link head = null;
    for (int i = 0; i < length; i++) {
      head = new Link(i ^ seed, head);
    }
    long total = 0;
    for (Link link = head; link != null; link = link.next()) {
      total += link.value();
    }
    return total;
  }
}
