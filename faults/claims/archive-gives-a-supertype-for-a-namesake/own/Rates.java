public interface Rates {
  int SURCHARGE = Integer.getInteger("surcharge", 50);
}
