package fleetwarm.lab.services.lanternpay;

import java.util.List;

/** A kind of policy, and the ways in which a flow applies one to its payment. */
enum Family {
  FEES("FeeSchedule", "rate", "Features.holidayPricing"),
  NETWORK("NetworkRules", "interchange", ""),
  COUNTRY("CountryRules", "levy", ""),
  LIMITS("Limits", "ceiling", ""),
  FRAUD("FraudScreen", "weight", "Features.strictScreening"),
  LOYALTY("Loyalty", "reward", "Features.doublePoints"),
  /** Consulted only for the rare very large payment, so a young process has few initialized. */
  REVIEW("ManualReview", "weight", "");

  static final List<Family> HOT = List.of(FEES, NETWORK, COUNTRY, LIMITS, FRAUD, LOYALTY);

  final String classPrefix;
  final String method;

  /** The flag that the family's first policy obeys, or an empty string. */
  final String feature;

  Family(String classPrefix, String method, String feature) {
    this.classPrefix = classPrefix;
    this.method = method;
    this.feature = feature;
  }

  String call(int policy) {
    return classPrefix + policy + "." + method + "()";
  }

  /** Statements in which @ stands for a call of the policy, and # for an agreed figure. */
  List<String> uses() {
    return switch (this) {
      case FEES ->
          List.of(
              "fee += amount * @;",
              "fee += Money.above(amount, #) * @;",
              "fee += Money.lesser(amount, #) * @;",
              "fee += items * @ * #;");
      case NETWORK ->
          List.of(
              "fee += (amount + #) * @;",
              "fee += @ * #;",
              "fee += amount * (online ? @ : #);",
              "fee += amount * @ / 2;");
      case COUNTRY ->
          List.of("tax += amount * @;", "tax += fee / 4096 * @;", "tax += items * @ * #;");
      case LIMITS ->
          List.of(
              "exposure += amount * 64 / @;",
              "exposure += Money.above(amount, @);",
              "exposure += (amount + #) / @;");
      case FRAUD ->
          List.of("risk += velocity * @;", "risk += items * @ / 2;", "risk += foreign ? @ : 0;");
      case LOYALTY ->
          List.of("points += amount * @;", "points += items * @ * #;", "points += @ * #;");
      case REVIEW -> List.of("risk += 64 * @;");
    };
  }
}
