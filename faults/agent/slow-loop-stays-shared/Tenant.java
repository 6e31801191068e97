import java.nio.file.*;

/**
 * Prices with one or three kinds of rule, in one call of serve that lasts as long as it is told.
 */
public class Tenant {
  interface Rule {
    long on(long cents);
  }

  record Fee(int cents) implements Rule {
    public long on(long price) {
      return price + cents;
    }
  }

  record Rebate(int cents) implements Rule {
    public long on(long price) {
      return price - cents;
    }
  }

  record Floor(int cents) implements Rule {
    public long on(long price) {
      return price ^ cents;
    }
  }

  static volatile long rounds;

  static long serve(Rule[] rules) {
    long wrong = 0, first = 0;
    for (long round = 0; round < rounds; round++) {
      long total = 0;
      for (Rule rule : rules) total += rule.on(7);
      first = round == 0 ? total : first;
      wrong |= total ^ first;
    }
    return wrong == 0 ? first : -1;
  }

  public static void main(String[] args) throws Exception {
    Rule[] rules = new Rule[24];
    Rule[] kinds = {new Fee(1), new Rebate(2), new Floor(3)};
    for (int i = 0; i < rules.length; i++) rules[i] = kinds[i % Integer.parseInt(args[0])];
    rounds = 3;
    for (int i = Integer.parseInt(args[1]); i > 0; i--) serve(rules);
    System.in.read();
    if (args.length > 2) {
      rounds = Long.MAX_VALUE;
      new Thread(() -> awaitFile(Path.of(args[2]))).start();
    }
    System.out.println(serve(rules));
  }

  static void awaitFile(Path file) {
    do java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
    while (!Files.exists(file));
    rounds = 1;
  }
}
