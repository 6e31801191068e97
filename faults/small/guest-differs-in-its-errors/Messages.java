import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;

/** Prints the message of each way in which an instruction fails, after so many sound rounds. */
public class Messages {
  static class Link {
    Link next = this;
    long wide;
    int[] numbers = {0};

    Link follow(String a, long b, Object[] c, StringBuilder d, Integer e) {
      return next;
    }

    long own() {
      return next.wide;
    }
  }

  static Link link;
  static Link chain = new Link();
  static Link[][] grid = {{null}};
  static int[] zeros = {0};
  static Object any;
  static Object[] texts = new String[1];
  static Error error;
  static Comparable<String> order;

  static Link find(int i) {
    return link;
  }

  static long parameter(long first, Link given) {
    return given.wide;
  }

  static long assigned(Link given) {
    for (int i = 0; i < 2; i++) {
      given = given.next;
    }
    return 0;
  }

  static void arrays(int i, Object[] all) {
    switch (i % 9) {
      case 0 -> ((long[]) all[0])[0]++;
      case 1 -> ((double[]) all[1])[0] = 1;
      case 2 -> ((boolean[]) all[2])[0] = true;
      case 3 -> ((byte[]) all[3])[0]++;
      case 4 -> ((char[]) all[4])[0]++;
      case 5 -> ((short[]) all[5])[0] = 1;
      case 6 -> ((float[]) all[6])[0]++;
      case 7 -> ((Object[]) all[7])[0] = "";
      default -> zeros[0] = ((int[]) all[8]).length - 1;
    }
  }

  static Object[] all;

  static final IntConsumer[] WAYS = {
    i -> link.wide++,
    i -> link.wide = i > 1 ? 2 : 3,
    i -> link.follow("a" + i, i > 1 ? 2 : 3, null, null, i),
    i -> chain.follow(null, 0, null, null, null).numbers[0]++,
    i -> chain.own(),
    i -> find(i).next.hashCode(),
    i -> grid[0][zeros[0]].wide++,
    i -> grid[i - i][Math.min(0, i)].wide++,
    i -> new Link[] {link}[0].wide++,
    i -> (i > 1 ? link : chain.next).wide++,
    i -> (link = find(i)).wide++,
    i -> parameter(1, link),
    i -> assigned(chain),
    i -> order.compareTo(""),
    i -> ((ToIntFunction<Link>) Link::hashCode).applyAsInt(link),
    i -> ((int[]) all[8]).clone(),
    i -> {
      Link ring = new Link();
      ring.numbers = (int[]) all[8];
      ring.next.next.next.next.next.next.numbers[0] = 1;
    },
    i -> {
      try {
        throw error;
      } catch (Error expected) {
        return;
      }
    },
    i -> {
      try {
        zeros[1]++;
      } catch (RuntimeException e) {
        Link local = link;
        synchronized (local) {
          return;
        }
      }
    },
    i -> ((String) any).length(),
    i -> texts[0] = any,
    i -> zeros = link == null ? (int[]) (Object) texts : zeros,
    i -> link = link == null ? (Link) (Object) grid : link,
    i -> zeros[link == null ? -1 : 0] = 0,
    i -> any = new int[link == null ? -1 : 0].length > 0 ? null : any,
  };

  static void round() {
    for (int i = 0; i < WAYS.length + 9; i++) {
      try {
        if (i < WAYS.length) {
          WAYS[i].accept(i);
        } else {
          arrays(i, all);
        }
      } catch (RuntimeException e) {
        System.out.println(i + " " + e);
      }
    }
  }

  public static void main(String[] args) {
    link = grid[0][0] = new Link();
    any = order = "";
    error = new Error();
    all =
        new Object[] {
          new long[1],
          new double[1],
          new boolean[1],
          new byte[1],
          new char[1],
          new short[1],
          new float[1],
          texts,
          new int[1]
        };
    for (int i = Integer.parseInt(args[0]); i > 0; i--) {
      round();
    }
    link = grid[0][0] = chain.next = null;
    any = chain;
    order = null;
    error = null;
    all = new Object[9];
    round();
  }
}
