public final class Order implements Host.Rush {}
