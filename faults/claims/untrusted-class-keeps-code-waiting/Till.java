/** Only with an argument does it load {@link Auditor} and {@link Voucher}. */
public class Till {
  interface Auditor {}

  interface Item {
    int cents();
  }

  static final class Book implements Item {
    @Override
    public int cents() {
      return 1200;
    }
  }

  static final class Voucher implements Item {
    @Override
    public int cents() {
      return -500;
    }
  }

  static final Book BOOK = new Book();

  /** Its profile has both kinds of item. */
  static int price(Item item, int count) {
    return item.cents() * count;
  }

  static int books(Book book, int count) {
    return price(book, count) + 1;
  }

  static int audited(int cents, Auditor auditor) {
    return auditor == null ? cents : 0;
  }

  public static void main(String[] args) throws Exception {
    int sales = Integer.parseInt(args[0]);
    Item other = BOOK;
    if (args.length > 1) {
      Class.forName("Till$Auditor");
      other = (Item) Class.forName("Till$Voucher").getDeclaredConstructor().newInstance();
    }
    long sum = 0;
    for (int i = 0; i < sales; i++) {
      sum += audited(books(BOOK, i % 7) + price(other, i % 3), null);
    }
    System.in.read();
    System.out.println(sum);
    // The interface comes only after the code.
    Object auditor = Class.forName("Till$Inspector").getDeclaredConstructor().newInstance();
    System.out.println(audited(books(BOOK, 1), (Auditor) auditor));
  }

  static final class Inspector implements Auditor {}
}
