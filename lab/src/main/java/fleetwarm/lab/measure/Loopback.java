package fleetwarm.lab.measure;

import fleetwarm.lab.net.HttpCaller;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Addresses on this machine for the servers that the lab starts. */
public final class Loopback {
  // Below the ports that the kernel gives to clients, so that a restarted node finds its own free.
  // On some machines those begin at 16,384.
  private static final int LOWEST_PORT = 9_000;
  private static final int HIGHEST_PORT = 16_384;
  private static final int PROBE_TIMEOUT_MS = 1_000;

  private static final int MOST_RESERVED = 512;

  /**
   * A port stays free until its server has started, and again while that is down. So the lab holds
   * the UDP port of the same number, which keeps any other lab process from choosing it too.
   */
  private static final Queue<DatagramSocket> reserved = new ArrayDeque<>();

  private Loopback() {}

  public static List<String> freeAddresses(int count) {
    List<String> addresses = new ArrayList<>();
    while (addresses.size() < count) {
      int port = ThreadLocalRandom.current().nextInt(LOWEST_PORT, HIGHEST_PORT);
      if (reserve(port) && isFree(port)) {
        addresses.add("127.0.0.1:" + port);
      }
    }
    return addresses;
  }

  /** Whether the server says 200 to {@code GET /ready}. */
  public static boolean isReady(String address) {
    return says200(address, "/ready");
  }

  public static boolean isLive(String address) {
    return says200(address, "/live");
  }

  public static boolean says200(String address, String path) {
    return HttpCaller.connect(address)
        .thenCompose(
            caller ->
                caller
                    .download(path)
                    .orTimeout(PROBE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .whenComplete((bytes, failure) -> caller.close()))
        .orTimeout(2 * PROBE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .handle((bytes, failure) -> failure == null)
        .join();
  }

  private static synchronized boolean reserve(int port) {
    try {
      reserved.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
    } catch (IOException taken) {
      return false;
    }
    if (reserved.size() > MOST_RESERVED) {
      reserved.remove().close();
    }
    return true;
  }

  private static boolean isFree(int port) {
    try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
