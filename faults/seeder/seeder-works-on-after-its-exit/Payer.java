/** Stops the process when it has lost its lease, a second before its next payment is due. */
public class Payer {
  private static volatile boolean isLost;

  public static void main(String[] args) throws InterruptedException {
    new Thread(Payer::pay).start();
    Thread.sleep(3_000);
    System.out.println("lost the lease");
    isLost = true;
    System.exit(3);
  }

  /** It counts that second in naps, so a stall of the machine takes only one of them. */
  private static void pay() {
    try {
      for (int naps = 0; naps < 100; naps += isLost ? 1 : 0) {
        Thread.sleep(10);
      }
      System.out.println("paid");
    } catch (InterruptedException e) {
      System.out.println("interrupted");
    }
  }
}
