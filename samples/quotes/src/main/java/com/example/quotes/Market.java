package com.example.quotes;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.http.HttpStatus;
import org.springframework.stereotype.Service;
import org.springframework.web.server.ResponseStatusException;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;

/** Made-up prices, which depend on nothing but the symbol and the day. */
@Service
class Market {
  private static final Pattern SYMBOL = Pattern.compile("[A-Z]{2,5}[0-9]{0,3}");
  private static final LocalDate TODAY = LocalDate.of(2026, 6, 30);

  record Quote(String symbol, LocalDate day, BigDecimal bid, BigDecimal ask, long volume) {}

  private final BigDecimal spread;

  Market(@Value("${quotes.spread-basis-points}") int basisPoints) {
    spread = BigDecimal.valueOf(basisPoints, 4).add(new BigDecimal("1.0000"));
  }

  Mono<Quote> latest(String symbol) {
    return history(symbol, 1).next();
  }

  /** The latest first. */
  Flux<Quote> history(String symbol, int days) {
    if (!SYMBOL.matcher(symbol).matches()) {
      return Flux.error(new ResponseStatusException(HttpStatus.NOT_FOUND, "no share " + symbol));
    }
    return Flux.range(0, days).map(TODAY::minusDays).map(day -> quote(symbol, day));
  }

  private Quote quote(String symbol, LocalDate day) {
    var noise = new SplittableRandom(31L * symbol.hashCode() + day.toEpochDay());
    long cents = 500L + Math.floorMod(symbol.hashCode(), 40_000) + noise.nextInt(400);
    BigDecimal bid = BigDecimal.valueOf(cents, 2);
    BigDecimal ask = bid.multiply(spread).setScale(2, RoundingMode.UP);
    return new Quote(symbol, day, bid, ask, noise.nextLong(2_000_000));
  }
}
