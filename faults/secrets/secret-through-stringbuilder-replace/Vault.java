public class Vault {
  static final class Appended {
    static final long PIN =
        Long.parseLong(new StringBuilder().append(System.getenv("PIN")).toString());

    static long mask(long x) {
      return x ^ PIN;
    }
  }

  static final class Replaced {
    static final long PIN =
        Long.parseLong(new StringBuilder("?").replace(0, 1, System.getenv("PIN")).toString());

    static long mask(long x) {
      return x ^ PIN;
    }
  }

  static final class Header {
    static final String EXPECTED =
        new StringBuilder("Bearer ${pin}").replace(7, 13, System.getenv("PIN")).toString();

    static boolean allows(String given) {
      return EXPECTED.equals(given);
    }
  }

  static final class Patched {
    static final String CARD;

    static {
      StringBuilder card = new StringBuilder("pin=0000000");
      String pin = System.getenv("PIN");
      for (int i = 0; i < 7; i++) {
        card.setCharAt(4 + i, pin.charAt(i));
      }
      CARD = card.toString();
    }

    static boolean allows(String given) {
      return CARD.equals(given);
    }
  }

  public static void main(String[] args) throws Exception {
    long sum = 0;
    for (int i = 0; i < 200_000; i++) {
      String given = "Bearer " + (1_000_000 + i);
      sum += Appended.mask(i) + Replaced.mask(i);
      sum += (Header.allows(given) ? 1 : 0) + (Patched.allows(given) ? 1 : 0);
      if (i % 20_000 == 0) {
        Thread.sleep(100);
      }
    }
    System.out.println(sum);
  }
}
