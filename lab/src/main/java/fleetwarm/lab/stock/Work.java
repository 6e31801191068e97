package fleetwarm.lab.stock;

import fleetwarm.lab.measure.Answers;
import fleetwarm.lab.measure.Load;
import java.util.List;
import java.util.function.Function;

/** A job, and how an instance of it gets its requests. */
public interface Work {
  Job job();

  /** For one run. A service on pipes ignores the address. */
  Load load(String address);

  /** A job, and what makes its load for an address. */
  static Work of(Job job, Function<String, Load> loads) {
    return new Work() {
      @Override
      public Job job() {
        return job;
      }

      @Override
      public Load load(String address) {
        return loads.apply(address);
      }
    };
  }

  /** A job that always has requests waiting, and whose answers go to these. */
  record Busy(Job job, List<? extends Answers> answers) implements Work {
    @Override
    public Load load(String address) {
      return job.isServer()
          ? Load.overHttp(address, job.requests(), answers)
          : Load.overPipes(job.requests().get(0), answers.get(0));
    }
  }
}
