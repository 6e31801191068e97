import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Answers one request on each connection, on a new thread or in a pool. */
public class Server {
  static int price(String line) {
    int sum = 0;
    for (int i = 0; i < 20_000; i++) sum = step(sum, line.charAt(i % line.length()));
    return sum;
  }

  static int step(int sum, char letter) {
    return sum * 31 + letter;
  }

  static void answer(Socket socket) {
    try (socket) {
      String line = new BufferedReader(new InputStreamReader(socket.getInputStream())).readLine();
      socket.getOutputStream().write((price(line) + "\n").getBytes());
    } catch (IOException gone) {
      // The client has hung up.
    }
  }

  public static void main(String[] args) throws IOException {
    Executor threads =
        args[0].equals("pool") ? Executors.newCachedThreadPool() : job -> new Thread(job).start();
    ServerSocket door =
        new ServerSocket(Integer.parseInt(args[1]), 50, InetAddress.getLoopbackAddress());
    while (true) {
      Socket socket = door.accept();
      threads.execute(() -> answer(socket));
    }
  }
}
