public class Hashes {
  public static void main(String[] args) {
    System.out.println(new Object().hashCode());
  }
}
