import fleetwarm.protocol.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.IntFunction;

/** Sends the first node many requests that a key allows, and counts the answers. */
public final class Floods extends Clients {
  Floods(String group, String addresses) {
    super(group, addresses);
  }

  public static void main(String[] args) throws Exception {
    serve(args, Floods::new);
  }

  @Override
  Object obey(String command, String[] w) throws Exception {
    switch (command) {
      case "holds" -> { // BUILD COUNT CALLERS: retires that get no further than their first step
        Hash build = hash(w[0]);
        long cluster = ((NodeStatus) ask(new Request.Status())).member().cluster();
        long first = System.nanoTime();
        return flood(
            w,
            i ->
                new Request.Retire(
                    Request.Retire.Step.HOLD, build, cluster, 0, first + i, List.of(), false));
      }
      case "chaff-body" -> { // BUILD: in hex, a publish of nothing but empty chunks
        var chunks = Collections.nCopies(Limits.MESSAGE_CHUNKS, Chunk.of(new byte[0]));
        var publish = new Request.Publish(hash(w[0]), 0, List.of(), chunks);
        return HexFormat.of().formatHex(new Outgoing(new Sealer(key), 0, publish).body());
      }
      default -> {
        return super.obey(command, w);
      }
    }
  }

  Answer ask(Request request) {
    return post(addresses.get(0), request, 30_000, new ArrayList<>());
  }

  long flood(String[] w, IntFunction<Request> requests) throws Exception {
    List<Callable<Answer>> jobs = new ArrayList<>();
    for (int i = 0; i < number(w[1]); i++) {
      Request request = requests.apply(i);
      jobs.add(() -> ask(request));
    }
    try (var callers = Executors.newFixedThreadPool(number(w[2]))) {
      return callers.invokeAll(jobs).stream().filter(job -> job.resultNow() != null).count();
    }
  }
}
