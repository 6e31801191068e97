package fleetwarm.node.savings;

import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Measurement;
import fleetwarm.protocol.Measurement.Group;
import fleetwarm.protocol.Savings;
import fleetwarm.protocol.Savings.Estimate;
import java.util.List;

/** Turns a build's {@link Verdict} into cores, over the lives of the instances that run now. */
final class Balance {
  private final List<Report> reports;
  private final List<Measurement> all;
  private final int warm;
  private final int controls;
  private final int seeders;

  Balance(List<Report> reports) {
    this.reports = reports;
    all = reports.stream().map(Report::measurement).toList();
    warm = count(Group.WARM);
    controls = count(Group.CONTROL);
    seeders = count(Group.SEEDER);
  }

  Savings.Build of(Hash build) {
    return new Savings.Build(
        build,
        warm,
        count(Group.HANDING_OVER),
        controls,
        seeders,
        Verdict.of(reports).map(this::figures).orElse(null));
  }

  private Savings.Figures figures(Verdict verdict) {
    double ageS = Math.max(1, Sample.of(all, Group.WARM, each -> each.ageMs() / 1e3).mean());
    double warmCores = warm * Sample.of(all, Group.WARM, Balance::cores).mean();
    double seederS = Sample.of(all, Group.SEEDER, each -> each.lostMs() / 1e3).median();
    double plainS = Sample.of(all, Group.CONTROL, each -> each.lostMs() / 1e3).mean();
    double seederCores = seeders * Math.max(0, seederS - plainS) / ageS;
    Estimate speed = verdict.speed();
    Estimate start = verdict.startSeconds();
    return new Savings.Figures(
        verdict.isSlow(),
        speed,
        start,
        (warm + controls) * start.value() / ageS,
        warmCores * (speed.value() - 1),
        seederCores,
        controls * start.value() / ageS,
        new Estimate(
            warm * start.value() / ageS + warmCores * (speed.value() - 1) - seederCores,
            warm * start.low() / ageS + warmCores * (speed.low() - 1) - seederCores,
            warm * start.high() / ageS + warmCores * (speed.high() - 1) - seederCores));
  }

  private int count(Group group) {
    return (int) all.stream().filter(each -> each.countsAs(group)).count();
  }

  static double cores(Measurement instance) {
    return (double) instance.window().cpuMs() / Math.max(1, instance.window().lengthMs());
  }
}
