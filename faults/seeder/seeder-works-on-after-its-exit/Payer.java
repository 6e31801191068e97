/**
 * Makes a payment every 2 s while it holds a lease, and stops the process when it has lost that.
 */
public class Payer {
  public static void main(String[] args) throws InterruptedException {
    new Thread(Payer::pay).start();
    Thread.sleep(3_000);
    System.out.println("lost the lease");
    System.exit(3);
  }

  private static void pay() {
    try {
      for (int i = 1; true; i++) {
        System.out.println("paid " + i);
        Thread.sleep(2_000);
      }
    } catch (InterruptedException e) {
      System.out.println("interrupted");
    }
  }
}
