package fleetwarm.app;

import fleetwarm.app.requests.Handler;
import fleetwarm.app.tiering.Tiering;
import fleetwarm.runtime.Service;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Puts a guest service and its tiering, if it has any, behind a request loop. */
final class GuestHandler implements Handler {
  private final Service service;
  private final @Nullable Tiering tiering;

  GuestHandler(Service service, @Nullable Tiering tiering) {
    this.service = service;
    this.tiering = tiering;
  }

  @Override
  public String handle(String request) {
    return service.handle(request);
  }

  @Override
  public boolean work() {
    return tiering != null && tiering.work();
  }

  @Override
  public Map<String, ? extends Number> statistics() {
    return tiering == null ? Map.of() : tiering.statistics();
  }

  @Override
  public byte[] explain(byte[] sealedQuestion) throws Refusal {
    throw new Refusal("this instance has no fleet key");
  }
}
