package programs;

import static support.Check.*;

/** Runs the whole corpus several times, which makes it hot, and leaves through System.exit. */
public class Everything {
  public static void main(String[] args) throws Exception {
    for (int round = Integer.getInteger("rounds", 2); round > 0; round--) {
      Calculator.main(args);
      Control.main(args);
      Failures.main(args);
      Initializers.main(args);
      Lambdas.main(args);
      Numbers.main(args);
      Reflection.main(args);
      Texts.main(args);
      Types.main(args);
      Warehouse.main(args);
    }
    try {
      System.err.print("leaving ");
      System.err.println(3);
      System.err.flush();
      System.exit(3);
    } finally {
      say("never");
    }
  }
}
