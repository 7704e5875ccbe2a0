package org.blindrelay.cli;

/**
 * Loads the classes that everyday commands use. The launcher runs this once after each build, and
 * the JVM archives those classes so that later commands start sooner.
 */
final class StartupTraining {
  private StartupTraining() {}

  public static void main(String[] args) {
    System.exit(Main.run("--help"));
  }
}
