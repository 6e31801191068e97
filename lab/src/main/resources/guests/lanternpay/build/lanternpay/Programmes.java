package lanternpay;

/** Finds programmes by number, and loads each when its first payment arrives. */
final class Programmes {
  private final Programme[] loaded = new Programme[1024];

  Programme get(int number) {
    if (number < 0 || number >= loaded.length) {
      throw new BadRequest("unknown programme " + number);
    }
    Programme programme = loaded[number];
    return programme != null ? programme : load(number);
  }

  private Programme load(int number) {
    loaded[number] = (Programme) Modules.create("lanternpay.programmes.Programme" + number);
    return loaded[number];
  }
}
