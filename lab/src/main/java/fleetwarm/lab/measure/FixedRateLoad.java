package fleetwarm.lab.measure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.services.Workload;
import fleetwarm.lab.support.LabException;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.Socket;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends a workload to {@code serve} on a timetable, whether or not earlier requests have been
 * answered, and times each from when it was due. So a pause counts against every request that it
 * holds up. One pipelined connection keeps the requests in order, so that all can be checked.
 */
public final class FixedRateLoad {
  private static final String LENGTH_HEADER = "Content-Length: ";
  private static final int SILENCE_TIMEOUT_MS = 60_000;

  private final Workload workload;
  private final double requestsASecond;
  private final int count;

  public FixedRateLoad(Workload workload, double requestsASecond, double seconds) {
    this.workload = workload;
    this.requestsASecond = requestsASecond;
    this.count = (int) (requestsASecond * seconds);
  }

  /** Returns each request's latency in milliseconds. */
  public double[] run(String address) throws IOException {
    String[] hostAndPort = address.split(":");
    try (Socket socket = new Socket(hostAndPort[0], Integer.parseInt(hostAndPort[1]))) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(SILENCE_TIMEOUT_MS);
      OutputStream out = new BufferedOutputStream(socket.getOutputStream());
      long startNs = System.nanoTime();
      // If sending fails, so does receiving, which reports it.
      new Thread(new FutureTask<>(() -> send(out, startNs)), "load").start();
      return receive(
          new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1)), startNs);
    }
  }

  private int send(OutputStream out, long startNs) throws IOException {
    Iterator<String> lines = workload.requests().lines();
    for (int i = 0; i < count; i++) {
      byte[] line = lines.next().getBytes(UTF_8);
      while (System.nanoTime() < dueNs(startNs, i)) {
        out.flush();
        LockSupport.parkNanos(dueNs(startNs, i) - System.nanoTime());
      }
      String head = "POST /handle HTTP/1.1\r\nHost: lab\r\n" + LENGTH_HEADER + line.length;
      out.write((head + "\r\n\r\n").getBytes(ISO_8859_1));
      out.write(line);
    }
    out.flush();
    return count;
  }

  private double[] receive(BufferedReader in, long startNs) throws IOException {
    AnswerCheck check = AnswerCheck.of(workload);
    double[] latenciesMs = new double[count];
    for (int i = 0; i < count; i++) {
      byte[] answer = readBodyAsLine(in);
      latenciesMs[i] = (System.nanoTime() - dueNs(startNs, i)) / 1e6;
      Optional<String> wrong = check.findWrong(answer, answer.length);
      if (wrong.isPresent()) {
        throw new LabException(wrong.get());
      }
    }
    return latenciesMs;
  }

  private static byte[] readBodyAsLine(BufferedReader in) throws IOException {
    int length = 0;
    for (String line = in.readLine(); !"".equals(line); line = in.readLine()) {
      if (line == null) {
        throw new EOFException("the instance closed the connection");
      }
      if (line.startsWith(LENGTH_HEADER)) {
        length = Integer.parseInt(line.substring(LENGTH_HEADER.length()));
      }
    }
    byte[] body = new byte[length + 1];
    for (int i = 0; i < length; i++) {
      body[i] = (byte) in.read();
    }
    body[length] = '\n';
    return body;
  }

  private long dueNs(long startNs, int request) {
    return startNs + (long) (request * 1e9 / requestsASecond);
  }
}
