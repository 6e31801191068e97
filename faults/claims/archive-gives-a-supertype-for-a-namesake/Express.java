public class Express extends Host.Base {
  @Override
  public int price(int weight) {
    return weight + Rates.SURCHARGE;
  }

  @Override
  public int weigh(int parcels) {
    return parcels * 3 + 1;
  }
}
