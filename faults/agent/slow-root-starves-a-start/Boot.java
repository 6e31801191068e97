import java.io.FileInputStream;

/** Takes CALLS. After its first input, it has 1,500 methods report once from the interpreter. */
public class Boot {
  static int mix(int x) {
    return (x * 31 + 7) ^ (x >>> 3);
  }

  /** How often this thread has left its core while it could have run on. */
  static int switches() throws Exception {
    try (var status = new FileInputStream("/proc/thread-self/status")) {
      String text = new String(status.readAllBytes());
      return Integer.parseInt(text.split("nonvoluntary_ctxt_switches:")[1].split("\n")[0].trim());
    }
  }

  public static void main(String[] args) throws Exception {
    int x = Steps.all(0);
    for (int i = Integer.parseInt(args[0]); i > 0; i--) x = mix(x);
    System.in.read();
    int before = switches();
    for (int i = 0; i < 190; i++) x = Steps.all(x);
    int switches = switches() - before;
    System.err.println("it left its core " + switches + " times");
    System.out.println(switches < 750 ? "it kept its share of the core" : "it gave its core away");
    System.in.read();
  }
}
