package com.example.shop;

import jakarta.persistence.Embeddable;
import jakarta.persistence.Embedded;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import jakarta.persistence.UniqueConstraint;
import jakarta.persistence.Version;
import jakarta.validation.Valid;
import jakarta.validation.constraints.Email;
import jakarta.validation.constraints.NotBlank;
import jakarta.validation.constraints.NotNull;
import jakarta.validation.constraints.Pattern;

@Entity
@Table(uniqueConstraints = @UniqueConstraint(columnNames = {"store", "login"}))
public class Customer {
  @Embeddable
  public record Address(
      @NotBlank String street,
      @NotBlank String city,
      @Pattern(regexp = "[A-Z]{2}") String country) {}

  public record Details(
      @NotBlank String name, @NotNull @Email String email, @NotNull @Valid Address address) {}

  public record View(String store, String login, Details details, int points) {}

  @Id @GeneratedValue private Long id;
  @Version private int version;
  private String store;
  private String login;
  private String name;
  private String email;
  @Embedded private Address address;
  private int points;

  protected Customer() {}

  Customer(String store, String login) {
    this.store = store;
    this.login = login;
  }

  public void update(Details details) {
    name = details.name();
    email = details.email();
    address = details.address();
  }

  public void earn(int earned) {
    points += earned;
  }

  public View view() {
    return new View(store, login, new Details(name, email, address), points);
  }
}
