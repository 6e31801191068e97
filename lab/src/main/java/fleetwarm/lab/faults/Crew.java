package fleetwarm.lab.faults;

import java.util.ArrayList;
import java.util.List;

/** Threads that work until they are told to stop. A thread that fails is recorded as trouble. */
final class Crew {
  interface Job {
    void run() throws Exception;
  }

  private final Recorder recorder;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean stopping;

  Crew(Recorder recorder) {
    this.recorder = recorder;
  }

  boolean isStopping() {
    return stopping;
  }

  void start(String name, Job job) {
    Thread thread = new Thread(() -> run(name, job), name);
    thread.setDaemon(true);
    threads.add(thread);
    thread.start();
  }

  void repeat(String name, long pauseMs, Job round) {
    start(name, () -> loop(pauseMs, round));
  }

  /** Runs rounds on the calling thread until the crew stops. */
  void loop(long pauseMs, Job round) throws Exception {
    while (!stopping) {
      round.run();
      Thread.sleep(pauseMs);
    }
  }

  void stop() throws InterruptedException {
    stopping = true;
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private void run(String name, Job job) {
    try {
      job.run();
    } catch (Exception e) {
      recorder.add(new Event.Trouble(recorder.nowUs(), name + " failed: " + e));
    }
  }
}
