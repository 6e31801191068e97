/** The case takes "public" off this method. */
class Legacy implements Main.Fee {
  @Override
  public final synchronized int of(int amount) {
    return 2;
  }
}
