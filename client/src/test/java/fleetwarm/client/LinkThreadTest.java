package fleetwarm.client;

import fleetwarm.protocol.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class LinkThreadTest extends Fixture {
  @Test
  void submit_anotherClientsLinkHasFallenIdle_takesItsThread() throws Exception {
    List<Address> node = addresses(cluster(1));

    eventually(() -> threadOfANewClientsCall(node).equals(threadOfANewClientsCall(node)));
  }

  private Thread threadOfANewClientsCall(List<Address> node) {
    Network network = new Network(node, key, Approach.ANY, new Resolver(), new Meters(), 100);
    List<Link> links = network.newLinks();
    CompletableFuture<Thread> ran = new CompletableFuture<>();
    var events =
        new LinkedBlockingQueue<Call>() {
          private static final long serialVersionUID = 1;

          @Override
          public boolean add(Call ended) {
            return ran.complete(Thread.currentThread());
          }
        };
    Link link = links.get(0);
    link.submit(
        new Call(link, Request.Members.ask(), Clock.after(PATIENCE_MS), Call.UNRACED, events));
    Thread thread = ran.join();
    network.discard(links);
    Threads.sleep(5); // Else it is seldom idle yet.
    return thread;
  }
}
