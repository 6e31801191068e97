/** It no longer has the interface. */
class Lost {
  public int sides() {
    return 30;
  }
}
