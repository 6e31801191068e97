package com.example.payments;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jdbi.v3.sqlobject.config.RegisterConstructorMapper;
import org.jdbi.v3.sqlobject.customizer.BindMethods;
import org.jdbi.v3.sqlobject.statement.SqlQuery;
import org.jdbi.v3.sqlobject.statement.SqlScript;
import org.jdbi.v3.sqlobject.statement.SqlUpdate;

/** The database. */
@RegisterConstructorMapper(Books.Merchant.class)
@RegisterConstructorMapper(Books.Payment.class)
@RegisterConstructorMapper(Books.Takings.class)
public interface Books {
  record Merchant(int id, String name, String currency) {}

  record Payment(
      String id,
      int merchant,
      String payer,
      String method,
      Instant made,
      BigDecimal amount,
      BigDecimal fee,
      BigDecimal refunded) {}

  record Takings(String method, int payments, BigDecimal net) {}

  @SqlScript("create table merchant (id int primary key, name varchar(60), currency char(3))")
  @SqlScript(
      """
      create table payment (id varchar(40) primary key, merchant int references merchant,
        payer varchar(80), method varchar(60), made timestamp with time zone,
        amount decimal(14, 2), fee decimal(14, 2), refunded decimal(14, 2))
      """)
  @SqlScript("create index on payment (payer)")
  void createTables();

  @SqlUpdate("merge into merchant values (:id, :name, :currency)")
  void save(@BindMethods Merchant merchant);

  @SqlQuery("select * from merchant where id = :id")
  Optional<Merchant> merchant(int id);

  @SqlUpdate(
      "insert into payment values (:id, :merchant, :payer, :method, :made, :amount, :fee, :refunded)")
  void add(@BindMethods Payment payment);

  @SqlQuery("select * from payment where id = :id")
  Optional<Payment> payment(String id);

  @SqlQuery("select count(*) from payment where payer = :payer and made > :since")
  int paymentsSince(String payer, Instant since);

  @SqlUpdate("update payment set refunded = refunded + :amount where id = :id")
  void refund(String id, BigDecimal amount);

  @SqlQuery("select * from payment where merchant = :merchant order by made desc, id limit :limit")
  List<Payment> latest(int merchant, int limit);

  @SqlQuery(
      """
      select left(method, locate(' ', method) - 1) as method, count(*) as payments,
        sum(amount - fee - refunded) as net
      from payment where merchant = :merchant group by left(method, locate(' ', method) - 1) order by 1
      """)
  List<Takings> takings(int merchant);

  @SqlUpdate("delete from payment where merchant = :merchant")
  int forgetPayments(int merchant);
}
