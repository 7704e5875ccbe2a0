package org.blindrelay.merge;

/** Runs one seed of {@link NoEditIsLostTest}, and prints what its judge objects to, if anything. */
final class HeldRedo {
  private HeldRedo() {}

  public static void main(String[] args) {
    try {
      new NoEditIsLostTest().amongAllOfThem(Integer.parseInt(args[0]));
    } catch (AssertionError e) {
      System.out.println(e.getMessage());
    }
  }
}
