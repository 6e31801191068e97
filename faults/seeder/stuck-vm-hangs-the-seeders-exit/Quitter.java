/** Ends in the given way, after another thread has died of an exception. */
public class Quitter {
  public static void main(String[] args) throws InterruptedException {
    Thread.ofPlatform().start(() -> Integer.parseInt("no number")).join();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> System.out.println("hooked")));
    switch (args[0]) {
      case "exit" -> System.exit(3);
      case "throw" -> throw new IllegalStateException();
      default -> {}
    }
  }
}
