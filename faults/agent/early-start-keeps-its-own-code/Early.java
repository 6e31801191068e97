import java.io.*;

/**
 * For each line "WAVE CALLS" it calls that wave, and for "s CALLS" it adds up short lists. For "l
 * AMOUNT" it adds up a long one.
 */
public class Early {
  record Item(int amount, Item next) {}

  static int total(Item item) {
    if (item == null) return 0;
    int amount = item.amount;
    if (amount < 0) amount *= 2;
    return amount + total(item.next);
  }

  static Item list(int length, int amount) {
    Item head = null;
    for (int i = 0; i < length; i++) head = new Item(amount, head);
    return head;
  }

  public static void main(String[] args) throws Exception {
    var input = new BufferedReader(new InputStreamReader(System.in));
    Item small = list(20, 1);
    for (String line; (line = input.readLine()) != null; ) {
      int number = Integer.parseInt(line.substring(2)), x = 1;
      char kind = line.charAt(0);
      if (kind == 'l') x = total(list(14_000, number));
      for (int calls = kind == 'l' ? 0 : number; calls > 0; calls--) {
        x =
            calls
                + switch (kind) {
                  case 's' -> x + total(small);
                  case '1' -> Waves.wave1(x);
                  case '2' -> Waves.wave2(x);
                  default -> Waves.wave0(x);
                };
      }
      System.out.println(x);
    }
  }
}
