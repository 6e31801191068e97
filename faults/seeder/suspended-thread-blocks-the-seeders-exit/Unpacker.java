import java.util.zip.Inflater;

/** Its workers open and close inflaters. With "stop" they end before the program does. */
public class Unpacker {
  static volatile boolean stop;

  public static void main(String[] args) throws InterruptedException {
    Thread[] workers = new Thread[12];
    for (int i = 0; i < workers.length; i++) {
      workers[i] = Thread.ofPlatform().daemon().start(Unpacker::work);
    }
    Thread.sleep(700);
    stop = args[0].equals("stop");
    for (int i = 0; stop && i < workers.length; i++) workers[i].join();
    System.out.println("done");
  }

  static void work() {
    while (!stop) unpack();
  }

  static void unpack() {
    new Inflater().end();
  }
}
