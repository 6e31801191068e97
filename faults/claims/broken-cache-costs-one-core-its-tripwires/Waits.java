/** Runs until its input ends. */
public class Waits {
  public static void main(String[] args) throws Exception {
    System.in.read();
  }
}
