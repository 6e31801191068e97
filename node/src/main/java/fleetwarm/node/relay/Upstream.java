package fleetwarm.node.relay;

import fleetwarm.client.Address;
import fleetwarm.protocol.Relaying;
import fleetwarm.protocol.Sealer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Downloads segments, from no other addresses than the relay was given. */
final class Upstream {
  /** No instance waits longer. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final List<String> nodes;
  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .connectTimeout(TIMEOUT)
          .build();

  Upstream(List<Address> nodes) {
    this.nodes = nodes.stream().map(Address::toString).toList();
    this.nodes.forEach(node -> URI.create("http://" + node));
  }

  /** Asks the named node. If the instance has another name for that, it asks each in turn. */
  CompletableFuture<byte[]> download(byte[] nonce, String named) {
    return firstOf(nodes.contains(named) ? List.of(named) : nodes, nonce);
  }

  private CompletableFuture<byte[]> firstOf(List<String> left, byte[] nonce) {
    CompletableFuture<byte[]> first = get(left.get(0), nonce);
    return left.size() == 1
        ? first
        : first.exceptionallyCompose(failure -> firstOf(left.subList(1, left.size()), nonce));
  }

  private CompletableFuture<byte[]> get(String node, byte[] nonce) {
    URI uri = URI.create("http://" + node + Relaying.PATH + Relaying.hex(nonce));
    return http.sendAsync(
            HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(),
            HttpResponse.BodyHandlers.ofByteArray())
        .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(
            response ->
                response.statusCode() == 200 && isFrame(response.body(), nonce)
                    ? CompletableFuture.completedFuture(response.body())
                    : CompletableFuture.failedFuture(
                        new IOException(node + " has no such segment")));
  }

  private static boolean isFrame(byte[] body, byte[] nonce) {
    return body.length >= Sealer.LENGTH_BYTES
        && Sealer.frameLength(body) == body.length
        && Arrays.equals(Sealer.nonce(body), nonce);
  }
}
