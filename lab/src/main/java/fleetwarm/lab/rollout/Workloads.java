package fleetwarm.lab.rollout;

import static java.util.Objects.requireNonNull;

import fleetwarm.lab.services.Guest;
import fleetwarm.lab.services.Sample;
import fleetwarm.lab.services.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The requests and right responses for each member. Members of one variant share their bytes. */
final class Workloads {
  private final Map<Member.Variant, Workload> byVariant;

  Workloads(Sample sample, List<Member> members) {
    byVariant =
        members.stream().map(Member::variant).distinct().toList().parallelStream()
            .collect(Collectors.toMap(variant -> variant, variant -> prepare(sample, variant)));
  }

  Workload of(Member member) {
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
