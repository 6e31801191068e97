/**
 * Signs short chains for some seconds, and then a long one. The JVM's own compilers fold the keys.
 * A seeder has C2 load them, and they then take room in the frame of walk.
 */
public class Signer {
  record Link(long amount, Link next) {}

  static final long K0 = key(0), K1 = key(1), K2 = key(2), K3 = key(3);
  static final long K4 = key(4), K5 = key(5), K6 = key(6), K7 = key(7);
  static final long K8 = key(8), K9 = key(9), K10 = key(10), K11 = key(11);
  static final long K12 = key(12), K13 = key(13), K14 = key(14), K15 = key(15);
  static final long K16 = key(16), K17 = key(17), K18 = key(18), K19 = key(19);
  static final long K20 = key(20), K21 = key(21), K22 = key(22), K23 = key(23);
  static final long K24 = key(24), K25 = key(25), K26 = key(26), K27 = key(27);
  static final long K28 = key(28), K29 = key(29), K30 = key(30), K31 = key(31);
  static final long K32 = key(32), K33 = key(33), K34 = key(34), K35 = key(35);
  static final long K36 = key(36), K37 = key(37), K38 = key(38), K39 = key(39);
  static final long K40 = key(40), K41 = key(41), K42 = key(42), K43 = key(43);
  static final long K44 = key(44), K45 = key(45), K46 = key(46), K47 = key(47);

  static long key(int number) {
    return Long.getLong("key" + number, number * 7 + 1);
  }

  /** It is never inlined. */
  static long far(long v) {
    return v * 31 + 7;
  }

  static long sign(long v) {
    return (K0
        + (K1
            ^ (K2
                + (K3
                    ^ (K4
                        + (K5
                            ^ (K6
                                + (K7
                                    ^ (K8
                                        + (K9
                                            ^ (K10
                                                + (K11
                                                    ^ (K12
                                                        + (K13
                                                            ^ (K14
                                                                + (K15
                                                                    ^ (K16
                                                                        + (K17
                                                                            ^ (K18
                                                                                + (K19
                                                                                    ^ (K20
                                                                                        + (K21
                                                                                            ^ (K22
                                                                                                + (K23
                                                                                                    ^ (K24
                                                                                                        + (K25
                                                                                                            ^ (K26
                                                                                                                + (K27
                                                                                                                    ^ (K28
                                                                                                                        + (K29
                                                                                                                            ^ (K30
                                                                                                                                + (K31
                                                                                                                                    ^ (K32
                                                                                                                                        + (K33
                                                                                                                                            ^ (K34
                                                                                                                                                + (K35
                                                                                                                                                    ^ (K36
                                                                                                                                                        + (K37
                                                                                                                                                            ^ (K38
                                                                                                                                                                + (K39
                                                                                                                                                                    ^ (K40
                                                                                                                                                                        + (K41
                                                                                                                                                                            ^ (K42
                                                                                                                                                                                + (K43
                                                                                                                                                                                    ^ (K44
                                                                                                                                                                                        + (K45
                                                                                                                                                                                            ^ (K46
                                                                                                                                                                                                + (K47
                                                                                                                                                                                                    ^ far(
                                                                                                                                                                                                        v)))))))))))))))))))))))))))))))))))))))))))))))));
  }

  // COPIES

  static long walk(Link link) {
    if (link == null) return 0;
    long v = link.amount;
    return sign(v) /* CALLS */ + walk(link.next);
  }

  static Link chainOf(int length) {
    Link chain = null;
    for (int i = 0; i < length; i++) chain = new Link(i, chain);
    return chain;
  }

  public static void main(String[] args) {
    Link few = chainOf(10);
    Link many = chainOf(Integer.parseInt(args[1]));
    long end = System.nanoTime() + Long.parseLong(args[0]) * 1_000_000_000;
    while (System.nanoTime() - end < 0) walk(few);
    try {
      System.out.println("signed " + walk(many));
    } catch (StackOverflowError e) {
      System.out.println("the stack overflowed");
    }
  }
}
