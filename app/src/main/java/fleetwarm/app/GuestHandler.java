package fleetwarm.app;

import fleetwarm.app.explain.Exchange;
import fleetwarm.app.requests.Handler;
import fleetwarm.app.tiering.Tiering;
import fleetwarm.protocol.SealException;
import fleetwarm.runtime.Escaped;
import fleetwarm.runtime.Service;
import fleetwarm.sharing.cli.CacheOptions;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Puts a guest service and its tiering, if it has any, behind a request loop. */
final class GuestHandler implements Handler {
  private final Service service;
  private final @Nullable Tiering tiering;
  private final @Nullable Witness witness;
  private final CacheOptions cache;
  private final AtomicLong failures = new AtomicLong();
  private @Nullable Exchange exchange;

  GuestHandler(
      Service service, @Nullable Tiering tiering, @Nullable Witness witness, CacheOptions cache) {
    this.witness = witness;
    this.cache = cache;
    this.service = service;
    this.tiering = tiering;
  }

  @Override
  public String handle(String request) throws Failure {
    try {
      String answer = service.answer(request);
      if (witness != null) {
        witness.answered();
      }
      return answer;
    } catch (Escaped escaped) {
      failures.incrementAndGet();
      throw new Failure(escaped.response(), String.valueOf(escaped.getMessage()));
    }
  }

  @Override
  public void requireHeadroom() {
    service.requireHeadroom();
  }

  @Override
  public boolean work() {
    return tiering != null && tiering.work();
  }

  @Override
  public boolean awaitsPack() {
    return tiering != null && tiering.awaitsPack();
  }

  @Override
  public Map<String, ? extends Number> statistics() {
    Map<String, Number> all =
        new LinkedHashMap<>(tiering == null ? Map.of() : tiering.statistics());
    all.put("requests_failed", failures.get());
    return all;
  }

  @Override
  public String buildName() {
    return cache.name();
  }

  @Override
  public byte[] explain(byte[] sealedQuestion) throws Refusal {
    try {
      if (exchange == null) {
        exchange = new Exchange(cache.key());
      }
      return exchange.answer(sealedQuestion, this::explanation);
    } catch (IOException | SealException e) {
      throw new Refusal("the question is not sealed with a key that this instance has");
    }
  }

  private String explanation(String routine) {
    return tiering == null
        ? "This instance runs with --interpret-only, so every routine is interpreted.\n"
        : tiering.explain(routine);
  }
}
