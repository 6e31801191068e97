/** Signs a chain of records by recursion. The work of a step is in Chain's methods. */
public class Steps {
  interface Link {
    long walk();
  }

  /** It is no Link, but method references make one of it. */
  static final class Step {
    long amount;
    Link next;

    public long walk() {
      return Chain.sign(Chain.STATE, amount) + (next == null ? 0 : next.walk());
    }
  }

  static Link chainOf(int length) {
    Link chain = null;
    for (int i = 0; i < length; i++) {
      Step step = new Step();
      step.amount = i;
      step.next = chain;
      chain =
          switch (i % 3) {
            case 0 -> step::walk;
            case 1 -> step::walk;
            default -> step::walk;
          };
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
