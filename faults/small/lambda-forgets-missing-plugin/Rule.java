public interface Rule {
  int fee(int cents);
}
