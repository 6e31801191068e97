package com.example.quotes;

import com.example.quotes.Market.Quote;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import org.springframework.http.MediaType;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;

/** One share's prices. */
@RestController
@RequestMapping("/quotes/{symbol}")
class QuotesController {
  private static final int MOST_DAYS = 365;

  record Candle(LocalDate until, BigDecimal low, BigDecimal high, long volume) {
    static Candle of(List<Quote> week) {
      return new Candle(
          week.get(0).day(),
          week.stream().map(Quote::bid).min(Comparator.naturalOrder()).orElseThrow(),
          week.stream().map(Quote::ask).max(Comparator.naturalOrder()).orElseThrow(),
          week.stream().mapToLong(Quote::volume).sum());
    }
  }

  private final Market market;

  QuotesController(Market market) {
    this.market = market;
  }

  @GetMapping
  Mono<Quote> latest(@PathVariable String symbol) {
    return market.latest(symbol);
  }

  @GetMapping("/weeks")
  Flux<Candle> weeks(@PathVariable String symbol, @RequestParam int days) {
    return market.history(symbol, Math.min(days, MOST_DAYS)).buffer(7).map(Candle::of);
  }

  @GetMapping(path = "/ticker", produces = MediaType.APPLICATION_NDJSON_VALUE)
  Flux<Quote> ticker(@PathVariable String symbol, @RequestParam long above) {
    return market.history(symbol, 30).filter(quote -> quote.volume() > above).take(5);
  }
}
