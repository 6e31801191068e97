/** Takes how often to call each of four groups of methods. It waits for input after the first. */
public class Mix {
  public static void main(String[] args) throws Exception {
    long x = 0;
    for (int i = Integer.parseInt(args[0]); i > 0; i--) x = First.all(x);
    System.in.read();
    for (int i = Integer.parseInt(args[1]); i > 0; i--) x = Lukewarm.all(x);
    for (int i = Integer.parseInt(args[2]); i > 0; i--) x = Hot.all(x);
    for (int i = Integer.parseInt(args[3]); i > 0; i--) x = Last.all(x);
    System.out.println("ready " + x);
    System.in.read();
  }
}
