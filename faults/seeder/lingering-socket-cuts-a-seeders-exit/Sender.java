import java.net.*;

/** Sends one answer at that port, with so many seconds of SO_LINGER or none, and waits. */
public class Sender {
  static ServerSocket listener;
  static Socket caller;

  public static void main(String[] args) throws Exception {
    listener = new ServerSocket(Integer.parseInt(args[0]), 9, InetAddress.getByName("127.0.0.1"));
    System.out.println("ready");
    caller = listener.accept();
    int seconds = Integer.parseInt(args[1]);
    caller.setSoLinger(seconds > 0, seconds);
    caller.setSendBufferSize(1 << 20);
    caller.getOutputStream().write(new byte[100_000]);
    System.out.println("sent");
    System.in.read();
  }
}
