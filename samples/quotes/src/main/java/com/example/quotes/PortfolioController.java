package com.example.quotes;

import com.example.quotes.Market.Quote;
import jakarta.validation.Valid;
import jakarta.validation.constraints.NotBlank;
import jakarta.validation.constraints.NotEmpty;
import jakarta.validation.constraints.Positive;
import java.math.BigDecimal;
import java.util.List;
import org.springframework.core.env.Environment;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.reactive.function.client.WebClient;
import org.springframework.web.server.ResponseStatusException;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.scheduler.Schedulers;

/** Several shares at once: on other threads, and through calls to another service. */
@RestController
class PortfolioController {
  record Holding(@NotBlank String symbol, @Positive int shares) {}

  record Portfolio(@NotBlank String owner, @NotEmpty List<@Valid Holding> holdings) {}

  record Position(String symbol, BigDecimal value) {}

  record Valuation(String owner, List<Position> positions, BigDecimal total) {}

  private final Market market;
  private final WebClient client;
  private final Environment settings;

  PortfolioController(Market market, WebClient.Builder clients, Environment settings) {
    this.market = market;
    this.client = clients.build();
    this.settings = settings;
  }

  @PostMapping("/portfolio")
  Mono<Valuation> value(@Valid @RequestBody Mono<Portfolio> body) {
    return body.publishOn(Schedulers.parallel()).flatMap(this::value);
  }

  /** The other service is this one, so that the sample needs nothing else. */
  @GetMapping("/gap")
  Mono<Position> gap(@RequestParam String one, @RequestParam String other) {
    return Mono.zip(fetch(one), fetch(other))
        .map(
            both ->
                new Position(one + "-" + other, both.getT1().bid().subtract(both.getT2().ask())));
  }

  private Mono<Valuation> value(Portfolio portfolio) {
    return Flux.fromIterable(portfolio.holdings())
        .flatMapSequential(this::position)
        .collectList()
        .map(
            positions ->
                new Valuation(
                    portfolio.owner(),
                    positions,
                    positions.stream()
                        .map(Position::value)
                        .reduce(BigDecimal.ZERO, BigDecimal::add)));
  }

  /** A share that is no longer traded is worth nothing. */
  private Mono<Position> position(Holding holding) {
    return market
        .latest(holding.symbol())
        .map(quote -> quote.bid().multiply(BigDecimal.valueOf(holding.shares())))
        .onErrorReturn(ResponseStatusException.class, new BigDecimal("0.00"))
        .map(value -> new Position(holding.symbol(), value));
  }

  private Mono<Quote> fetch(String symbol) {
    return client
        .get()
        .uri(
            "http://127.0.0.1:{port}/quotes/{symbol}",
            settings.getRequiredProperty("local.server.port"),
            symbol)
        .retrieve()
        .bodyToMono(Quote.class);
  }
}
