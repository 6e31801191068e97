package com.example.shop;

import jakarta.validation.Valid;
import java.util.Map;
import org.springframework.http.HttpStatus;
import org.springframework.web.bind.annotation.DeleteMapping;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.bind.annotation.RestController;

/** One store's customers and orders. */
@RestController
@RequestMapping("/stores/{store}")
public class StoreController {
  private final Orders orders;

  StoreController(Orders orders) {
    this.orders = orders;
  }

  @PutMapping("/customers/{login}")
  Customer.View register(
      @PathVariable String store,
      @PathVariable String login,
      @RequestBody @Valid Customer.Details details) {
    return orders.register(store, login, details);
  }

  @GetMapping("/customers/{login}")
  Orders.Account account(
      @PathVariable String store,
      @PathVariable String login,
      @RequestParam(defaultValue = "3") int latest) {
    return orders.account(store, login, latest);
  }

  @DeleteMapping("/customers/{login}")
  Map<String, Long> forget(@PathVariable String store, @PathVariable String login) {
    return Map.of("orders", orders.forget(store, login));
  }

  @PostMapping("/orders")
  @ResponseStatus(HttpStatus.CREATED)
  Purchase.View place(@PathVariable String store, @RequestBody @Valid Orders.Basket basket) {
    return orders.place(store, basket);
  }

  @GetMapping("/orders/{reference}")
  Purchase.View order(@PathVariable String store, @PathVariable String reference) {
    return orders.find(store, reference);
  }

  @PostMapping("/orders/{reference}/status/{status}")
  Purchase.View move(
      @PathVariable String store,
      @PathVariable String reference,
      @PathVariable Purchase.Status status) {
    return orders.move(store, reference, status);
  }
}
