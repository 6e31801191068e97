import subprocess
import time

from rig import BIN, FW, cluster, local, main, must, need, spawn, tool, within

SERVICE = """public class Shop {
  static volatile long sum;

  static long price(long h) {
    for (int i = 0; i < 20; i++) h = h * 31 + i;
    return h;
  }

  static void serve(int seconds) {
    for (int i = 0; i < seconds; i++) {
      sum = price(sum);
      java.util.concurrent.locks.LockSupport.parkNanos(1_000_000_000L);
    }
  }

  public static void main(String[] args) {
    if (args.length > 0) {
      for (int i = 0; i < 30_000_000; i++) sum = price(sum);
      return;
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> serve(60)));
    serve(60);
  }
}"""


def case():
    cache = local(0)
    cluster(cache)
    with open("Shop.java", "w") as out:
        out.write(SERVICE)
    need(subprocess.call([BIN + "javac", "-d", "shop", "Shop.java"]) == 0, "javac failed")

    def has_code(shop):
        """Its few calls would never make C2 compile the method."""
        listed = subprocess.check_output([BIN + "jcmd", str(shop.pid), "Compiler.codelist"], text=True)
        return " 4 0 Shop.price(" in listed

    def is_right(title, drains):
        name = f"shop-{int(drains)}"
        service = "--", f"-XX:MaxInlineLevel={15 + drains}", "-Xmx256m", "-XX:+UseSerialGC", "-cp", "shop", "Shop"
        must("java", "--cache", cache, "--seed", "--name", name, *service, "seed")
        shop = spawn([FW, "java", "--cache", cache, "--name", name, *service], "shop.log")
        time.sleep(3)
        need(within(20, lambda: has_code(shop)), "the instance took no code")
        if drains:
            shop.terminate()
        time.sleep(3)
        status, said = tool("revoke", "--expect", "1", "--timeout", "20s", "--cache", cache, name)
        time.sleep(2)
        keeps = has_code(shop)
        print(f"== {title}\nexpected: no code, and status 0\ngot:      code: {keeps}, status {status}; {said}")
        shop.kill()
        return status == 0 and not keeps

    need(is_right("control", drains=False), "the control failed")
    return is_right("it drains after SIGTERM", drains=True)


main(case)
