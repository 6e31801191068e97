/** Classes that the service loads afterwards. */
class Later {
  static class C0 {
    static int a = 0;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c0";
    }
  }

  static class C1 {
    static int a = 1;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c1";
    }
  }

  static class C2 {
    static int a = 2;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c2";
    }
  }

  static class C3 {
    static int a = 3;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c3";
    }
  }

  static class C4 {
    static int a = 4;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c4";
    }
  }

  static class C5 {
    static int a = 5;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c5";
    }
  }

  static class C6 {
    static int a = 6;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c6";
    }
  }

  static class C7 {
    static int a = 7;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c7";
    }
  }

  static class C8 {
    static int a = 8;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c8";
    }
  }

  static class C9 {
    static int a = 9;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c9";
    }
  }

  static class C10 {
    static int a = 10;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c10";
    }
  }

  static class C11 {
    static int a = 11;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c11";
    }
  }

  static class C12 {
    static int a = 12;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c12";
    }
  }

  static class C13 {
    static int a = 13;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c13";
    }
  }

  static class C14 {
    static int a = 14;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c14";
    }
  }

  static class C15 {
    static int a = 15;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c15";
    }
  }

  static class C16 {
    static int a = 16;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c16";
    }
  }

  static class C17 {
    static int a = 17;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c17";
    }
  }

  static class C18 {
    static int a = 18;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c18";
    }
  }

  static class C19 {
    static int a = 19;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c19";
    }
  }

  static class C20 {
    static int a = 20;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c20";
    }
  }

  static class C21 {
    static int a = 21;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c21";
    }
  }

  static class C22 {
    static int a = 22;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c22";
    }
  }

  static class C23 {
    static int a = 23;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c23";
    }
  }

  static class C24 {
    static int a = 24;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c24";
    }
  }

  static class C25 {
    static int a = 25;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c25";
    }
  }

  static class C26 {
    static int a = 26;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c26";
    }
  }

  static class C27 {
    static int a = 27;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c27";
    }
  }

  static class C28 {
    static int a = 28;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c28";
    }
  }

  static class C29 {
    static int a = 29;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c29";
    }
  }

  static class C30 {
    static int a = 30;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c30";
    }
  }

  static class C31 {
    static int a = 31;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c31";
    }
  }

  static class C32 {
    static int a = 32;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c32";
    }
  }

  static class C33 {
    static int a = 33;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c33";
    }
  }

  static class C34 {
    static int a = 34;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c34";
    }
  }

  static class C35 {
    static int a = 35;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c35";
    }
  }

  static class C36 {
    static int a = 36;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c36";
    }
  }

  static class C37 {
    static int a = 37;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c37";
    }
  }

  static class C38 {
    static int a = 38;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c38";
    }
  }

  static class C39 {
    static int a = 39;

    int f(int x) {
      return x * a;
    }

    String g() {
      return "c39";
    }
  }
}
