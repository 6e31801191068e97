/** Calls all steps, and then works on until its heap has shrunk, for so many seconds at most. */
public class Steps {
  public static void main(String[] args) throws Exception {
    long initial = Runtime.getRuntime().totalMemory(), sum = 0;
    for (int i = Integer.parseInt(args[0]); i > 0; i--) sum = Generated.all(i);
    System.in.read();
    long end = System.nanoTime() + Long.parseLong(args[1]) * 1_000_000_000;
    while (Runtime.getRuntime().totalMemory() >= initial && System.nanoTime() < end)
      for (int i = 0; i < 1000; i++) Generated.step1(i);
    System.out.println(sum);
    System.err.println(Runtime.getRuntime().totalMemory() < initial ? "shrunk" : "kept");
  }
}
