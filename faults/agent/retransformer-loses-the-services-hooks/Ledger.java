/** Writes its orders out in a shutdown hook. */
public class Ledger {
  static void flush() {
    try {
      Thread.sleep(1000);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    System.out.println("the orders are written");
  }

  public static void main(String[] args) throws Exception {
    Runtime.getRuntime().addShutdownHook(new Thread(Ledger::flush));
    System.in.read();
    Weaver.turnOn(args[0].equals("loaded"));
    System.out.println("the orders are taken");
  }
}
