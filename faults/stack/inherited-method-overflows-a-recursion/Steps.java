/** Signs a chain of records by recursion. The work of a step is in Chain's methods. */
public class Steps {
  interface Link {
    long walk();
  }

  /** It gives its subclasses the method, but does not name the interface. */
  static class Step {
    long amount;
    Link next;

    public long walk() {
      return Chain.sign(Chain.STATE, amount) + (next == null ? 0 : next.walk());
    }
  }

  static class Payment extends Step implements Link {
    Payment(long amount, Link next) {
      this.amount = amount;
      this.next = next;
    }
  }

  static Link chainOf(int length) {
    Link chain = null;
    for (int i = 0; i < length; i++) {
      chain = new Payment(i, chain);
    }
    return chain;
  }

  public static void main(String[] args) throws Exception {
    Link few = chainOf(10);
    Link many = chainOf(Integer.parseInt(args[1]));
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      few.walk();
    }
    System.in.read();
    try {
      System.out.println("signed " + many.walk());
    } catch (StackOverflowError e) {
      System.out.println("the stack overflowed");
    }
  }
}
