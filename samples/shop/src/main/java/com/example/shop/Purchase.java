package com.example.shop;

import jakarta.persistence.CascadeType;
import jakarta.persistence.Entity;
import jakarta.persistence.EnumType;
import jakarta.persistence.Enumerated;
import jakarta.persistence.FetchType;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.Id;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.OneToMany;
import jakarta.persistence.OrderBy;
import jakarta.persistence.Table;
import jakarta.persistence.UniqueConstraint;
import jakarta.persistence.Version;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.springframework.http.HttpStatus;
import org.springframework.web.server.ResponseStatusException;

/** An order. That word is taken in SQL. */
@Entity
@Table(uniqueConstraints = @UniqueConstraint(columnNames = {"store", "reference"}))
public class Purchase {
  public enum Status {
    PLACED,
    PAID,
    SHIPPED,
    CANCELLED
  }

  public record View(
      String store,
      String reference,
      String customer,
      LocalDate placed,
      Status status,
      BigDecimal total,
      List<PurchaseLine.View> lines) {}

  @Id @GeneratedValue private Long id;
  @Version private int version;
  private String store;
  private String reference;

  @ManyToOne(fetch = FetchType.LAZY, optional = false)
  private Customer customer;

  private LocalDate placed;

  @Enumerated(EnumType.STRING)
  private Status status = Status.PLACED;

  private BigDecimal total;

  @OneToMany(mappedBy = "purchase", cascade = CascadeType.ALL, orphanRemoval = true)
  @OrderBy("place")
  private List<PurchaseLine> lines = new ArrayList<>();

  protected Purchase() {}

  Purchase(String store, String reference, Customer customer, LocalDate placed) {
    this.store = store;
    this.reference = reference;
    this.customer = customer;
    this.placed = placed;
  }

  public void add(Product product, int quantity) {
    lines.add(new PurchaseLine(this, lines.size(), product, quantity));
  }

  public void price(Terms terms) {
    BigDecimal goods =
        lines.stream().map(line -> line.view().amount()).reduce(BigDecimal.ZERO, BigDecimal::add);
    BigDecimal shipping =
        goods.compareTo(terms.freeShippingFrom()) >= 0 ? BigDecimal.ZERO : new BigDecimal("4.90");
    total =
        goods
            .add(goods.multiply(terms.taxPercent()).movePointLeft(2))
            .add(shipping)
            .setScale(2, RoundingMode.HALF_UP);
    if (terms.loyalty()) {
      customer.earn(total.intValue() / 10);
    }
  }

  public void moveTo(Status next) {
    boolean allowed =
        switch (status) {
          case PLACED -> next == Status.PAID || next == Status.CANCELLED;
          case PAID -> next == Status.SHIPPED || next == Status.CANCELLED;
          case SHIPPED, CANCELLED -> false;
        };
    if (!allowed) {
      throw new ResponseStatusException(
          HttpStatus.CONFLICT, "order " + reference + " is " + status);
    }
    status = next;
  }

  public View view() {
    return new View(
        store,
        reference,
        customer.view().login(),
        placed,
        status,
        total,
        lines.stream().map(PurchaseLine::view).toList());
  }
}
