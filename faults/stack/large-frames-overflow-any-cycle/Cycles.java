/** Four recursions with large frames. */
public class Cycles {
  interface Link {
    long walk();
  }

  /** It is no Link, but method references make one of it. Their frames allow it a larger one. */
  static final class FinalStep {
    Link next;

    long walk() {
      return Tall.outer(Tall.first, 1) + (next == null ? 0 : next.walk());
    }
  }

  /** It gives its subclasses the method, but does not name the interface. */
  static class Step {
    Link next;

    public long walk() {
      return Worker.sign(Worker.state, 1) + (next == null ? 0 : next.walk());
    }
  }

  static class Payment extends Step implements Link {}

  static long direct(int left) {
    return left == 0 ? 0 : Worker.sign(Worker.state, left) + direct(left - 1);
  }

  /** Neither this nor back is ever inlined. */
  static long forth(int left) {
    return left <= 0 ? 0 : Worker.sign(Worker.state, left) + back(left - 1);
  }

  static long back(int left) {
    return Worker.sign(Worker.state, left) + forth(left - 1);
  }

  static Link chainOf(String kind, int length) {
    if (kind.equals("direct")) return () -> direct(length);
    if (kind.equals("unseen")) return () -> forth(length);
    Link chain = null;
    for (int i = 0; i < length; i++) {
      if (kind.equals("final")) {
        FinalStep step = new FinalStep();
        step.next = chain;
        chain = step::walk;
      } else {
        Payment payment = new Payment();
        payment.next = chain;
        chain = payment;
      }
    }
    return chain;
  }

  public static void main(String[] args) throws Exception {
    Link few = chainOf(args[0], 10);
    for (int i = 0, calls = Integer.parseInt(args[1]); i < calls; i++) few.walk();
    System.in.read();
    try {
      System.out.println("signed " + chainOf(args[0], Integer.parseInt(args[2])).walk());
    } catch (StackOverflowError e) {
      System.out.println("the stack overflowed");
    }
  }
}
