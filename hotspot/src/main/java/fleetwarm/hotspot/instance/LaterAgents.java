package fleetwarm.hotspot.instance;

import fleetwarm.hotspot.machine.UnsupportedJvm;

/**
 * The rest of our start, which {@code start.so} runs once all other agents have had their {@code
 * premain}. Their transformers would never see the JDK's classes that we loaded sooner.
 */
final class LaterAgents implements Runnable {
  private final Instance instance;

  LaterAgents(Instance instance) {
    this.instance = instance;
  }

  @Override
  public void run() {
    try {
      instance.begin();
    } catch (RuntimeException | LinkageError e) {
      instance.runPlain(
          new UnsupportedJvm(
              "jvm-options",
              "its agent failed beside another, with ".concat(e.getClass().getName()),
              "Have that agent skip the package fleetwarm"));
    }
  }
}
