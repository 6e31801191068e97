import java.lang.ref.WeakReference;

/** Drops a loader that has only passed a request on, and has G1 run cycles until it is gone. */
public class Delegator {
  static int tally(int count) {
    return count * 31 + 7;
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      tally(i);
    }
    System.in.read();
    if (args.length > 1) {
      Host.deployed = new ClassLoader() {};
      if (args[1].equals("used")) {
        Class.forName("Delegator", false, Host.deployed);
      }
      Host.fill(14_000_000);
      System.gc();
      WeakReference<ClassLoader> loader = new WeakReference<>(Host.deployed);
      Host.deployed = null;
      for (int cycles = 0; cycles < 6 && !loader.refersTo(null); cycles++) {
        System.gc();
      }
      System.out.println(loader.refersTo(null) ? "it is gone" : "it is alive after 6 cycles");
    }
  }
}
