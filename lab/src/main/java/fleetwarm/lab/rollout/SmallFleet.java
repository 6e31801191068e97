package fleetwarm.lab.rollout;

import static java.util.Objects.requireNonNull;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Cores;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.measure.Patience;
import fleetwarm.lab.report.Results;
import fleetwarm.lab.services.Guest;
import fleetwarm.lab.services.Sample;
import fleetwarm.lab.services.Workload;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A fleet on the small runtime. Members of one variant share their requests and right responses.
 */
final class SmallFleet implements Fleet {
  private final Scratch scratch;
  private final Map<Member.Variant, Workload> byVariant;

  SmallFleet(Sample sample, List<Member> members) {
    scratch = sample.workspace().scratch();
    byVariant =
        members.stream().map(Member::variant).distinct().toList().parallelStream()
            .collect(Collectors.toMap(variant -> variant, variant -> prepare(sample, variant)));
  }

  @Override
  public Instance cached(Member member, Cores core, Cache cache) throws IOException {
    return new Launcher(scratch, core).cached(0, workload(member), cache);
  }

  @Override
  public Instance cacheFree(Member member, Cores core) throws IOException {
    return new Launcher(scratch, core).cacheFree(0, workload(member));
  }

  @Override
  public List<Outcome> seed(
      List<Member> members,
      List<Cores> cores,
      Cache cache,
      Patience patience,
      Consumer<Instance> watcher)
      throws IOException, InterruptedException {
    List<Instance> canaries = new ArrayList<>();
    for (int i = 0; i < members.size(); i++) {
      canaries.add(cached(members.get(i), cores.get(i), cache));
      watcher.accept(canaries.get(i));
    }
    return patience.untilSeeded(canaries, cache);
  }

  /** {@code lab faults} checks the small runtime's publishes. */
  @Override
  public Results.Audit audit(Cache cache, List<Run> runs, Clock clock) {
    return Results.Audit.NONE;
  }

  private Workload workload(Member member) {
    return requireNonNull(byVariant.get(member.variant())).onShard(member.shard());
  }

  private static Workload prepare(Sample sample, Member.Variant variant) {
    Guest guest = sample.ordinary().withBuild(variant.build()).withOddity(variant.oddity());
    try {
      return sample.workload(guest, variant.traffic());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
