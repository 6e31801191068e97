package com.example.shop;

import jakarta.validation.Valid;
import jakarta.validation.constraints.Max;
import jakarta.validation.constraints.Min;
import jakarta.validation.constraints.NotBlank;
import jakarta.validation.constraints.NotEmpty;
import jakarta.validation.constraints.NotNull;
import java.time.LocalDate;
import java.util.List;
import org.springframework.data.domain.PageRequest;
import org.springframework.http.HttpStatus;
import org.springframework.stereotype.Service;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.server.ResponseStatusException;

/** The business rules. Each method is a transaction. */
@Service
@Transactional
public class Orders {
  public record Item(@NotBlank String sku, @Min(1) @Max(20) int quantity) {}

  public record Basket(
      @NotBlank String reference,
      @NotBlank String customer,
      @NotNull LocalDate placed,
      @NotEmpty List<@Valid Item> items) {}

  public record Account(
      Customer.View customer, List<Purchases.Sales> sales, List<Purchase.View> latest) {}

  private final Products products;
  private final Customers customers;
  private final Purchases purchases;
  private final Terms terms;

  Orders(Products products, Customers customers, Purchases purchases, Terms terms) {
    this.products = products;
    this.customers = customers;
    this.purchases = purchases;
    this.terms = terms;
  }

  public Customer.View register(String store, String login, Customer.Details details) {
    Customer customer =
        customers.findByStoreAndLogin(store, login).orElseGet(() -> new Customer(store, login));
    customer.update(details);
    return customers.save(customer).view();
  }

  @Transactional(readOnly = true)
  public Account account(String store, String login, int latest) {
    Customer customer = customer(store, login);
    return new Account(
        customer.view(),
        purchases.salesTo(customer),
        purchases.findByCustomerOrderByReferenceDesc(customer, PageRequest.ofSize(latest)).stream()
            .map(Purchase::view)
            .toList());
  }

  /** Deletes a customer, and returns how many orders went too. */
  public long forget(String store, String login) {
    Customer customer = customer(store, login);
    long orders = purchases.deleteByCustomer(customer);
    customers.delete(customer);
    return orders;
  }

  public Purchase.View place(String store, Basket basket) {
    if (purchases.existsByStoreAndReference(store, basket.reference())) {
      throw new ResponseStatusException(
          HttpStatus.CONFLICT, "order " + basket.reference() + " exists");
    }
    var purchase =
        new Purchase(
            store, basket.reference(), customer(store, basket.customer()), basket.placed());
    for (Item item : basket.items()) {
      purchase.add(
          products.findById(item.sku()).orElseThrow(() -> missing("product " + item.sku())),
          item.quantity());
    }
    purchase.price(terms);
    return purchases.save(purchase).view();
  }

  @Transactional(readOnly = true)
  public Purchase.View find(String store, String reference) {
    return purchase(store, reference).view();
  }

  public Purchase.View move(String store, String reference, Purchase.Status status) {
    Purchase purchase = purchase(store, reference);
    purchase.moveTo(status);
    return purchase.view();
  }

  private Customer customer(String store, String login) {
    return customers
        .findByStoreAndLogin(store, login)
        .orElseThrow(() -> missing("customer " + login));
  }

  private Purchase purchase(String store, String reference) {
    return purchases
        .findByStoreAndReference(store, reference)
        .orElseThrow(() -> missing("order " + reference));
  }

  private static ResponseStatusException missing(String what) {
    return new ResponseStatusException(HttpStatus.NOT_FOUND, "no " + what);
  }
}
