/** Signs a long chain on a thread of its own, whose stack has the usual size or a given one. */
public class Worker {
  public static void main(String[] args) throws Exception {
    Chain.Link few = Chain.chainOf(10);
    Chain.Link many = Chain.chainOf(Integer.parseInt(args[1]));
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      Chain.walk(few);
    }
    System.in.read();
    Runnable signing =
        () -> {
          try {
            System.out.println("signed " + Chain.walk(many));
          } catch (StackOverflowError e) {
            System.out.println("the stack overflowed");
          }
        };
    Thread worker = new Thread(null, signing, "worker", Long.parseLong(args[2]));
    worker.start();
    worker.join();
  }
}
