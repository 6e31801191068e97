import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.function.IntUnaryOperator;

/** Drops one plugin, and has G1 run concurrent cycles while another is replaced twice a second. */
public class Redeployer {
  static void redeploy(int calls) {
    try {
      ClassLoader loader = new URLClassLoader(new URL[] {Path.of("plugin").toUri().toURL()});
      IntUnaryOperator rule =
          (IntUnaryOperator) loader.loadClass("Rule").getConstructor().newInstance();
      for (int i = 0; i < calls; i++) {
        rule.applyAsInt(i);
      }
      Thread.sleep(500);
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  public static void main(String[] args) throws Exception {
    int calls = Integer.parseInt(args[0]);
    Host.run("Price", calls);
    redeploy(calls);
    System.in.read();
    if (args.length > 1) {
      Host.fill(14_000_000);
      Thread replacing =
          new Thread(
              () -> {
                while (true) redeploy(calls);
              });
      replacing.setDaemon(true);
      if (args[1].equals("replacing")) replacing.start();
      System.gc();
      WeakReference<ClassLoader> plugin = new WeakReference<>(Host.deployed);
      Host.deployed = null;
      for (int cycles = 0; cycles < 6 && !plugin.refersTo(null); cycles++) {
        System.gc();
      }
      System.out.println(plugin.refersTo(null) ? "it is unloaded" : "it is loaded after 6 cycles");
    }
  }
}
