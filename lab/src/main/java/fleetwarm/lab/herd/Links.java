package fleetwarm.lab.herd;

import fleetwarm.client.Address;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * A process with a {@link Throttle} before each node, apart from the clients, which would starve
 * it. It prints their addresses, and for each byte of input the bytes sent since the last.
 */
@Command(name = "links", hidden = true)
final class Links implements Callable<Integer> {
  @Parameters(index = "0")
  String addresses = "";

  @Parameters(index = "1")
  int megabitsPerSecond;

  @Override
  public Integer call() throws IOException {
    EventLoopGroup loops = Caller.newLoops();
    List<Throttle> throttles = new ArrayList<>();
    for (Address node : Address.parseList(addresses)) {
      throttles.add(new Throttle(node, megabitsPerSecond));
    }
    System.out.println(
        throttles.stream()
            .map(link -> link.listen(loops).toString())
            .collect(Collectors.joining(",")));
    while (System.in.read() >= 0) {
      System.out.println(throttles.stream().mapToLong(Throttle::takeBytesSent).sum());
    }
    return 0;
  }
}
