public final class Order {}
