package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;

/** The command behind {@code testing/simulation/run}. It exits with 1 if any seed fails. */
public final class Main {
  private static final String USAGE =
      """
      usage: testing/simulation/run seeds FIRST COUNT [THREADS [MAX_FAILURES]]
             testing/simulation/run trace SEED
             testing/simulation/run leases
      """;

  private Main() {}

  public static void main(String[] args) {
    String command = args.length == 0 ? "" : args[0];
    boolean numeric = Arrays.stream(args).skip(1).allMatch(arg -> arg.matches("[0-9]{1,11}"));
    long[] numbers =
        numeric ? Arrays.stream(args).skip(1).mapToLong(Long::parseLong).toArray() : new long[0];
    if (command.equals("seeds") && numbers.length >= 2 && numbers.length <= 4) {
      System.exit(sweep(numbers) ? 0 : 1);
    } else if (command.equals("trace") && numbers.length == 1) {
      System.exit(trace(numbers[0]) ? 0 : 1);
    } else if (command.equals("leases") && args.length == 1) {
      LeaseCost.table().forEach(System.out::println);
    } else {
      System.err.print(USAGE);
      System.exit(2);
    }
  }

  private static boolean sweep(long[] numbers) {
    int threads =
        numbers.length > 2
            ? Math.toIntExact(numbers[2])
            : Runtime.getRuntime().availableProcessors();
    Sweep sweep =
        new Sweep(
            numbers.length > 3 ? Math.toIntExact(numbers[3]) : Integer.MAX_VALUE,
            failed -> System.err.println(describe(failed)));
    long start = System.nanoTime();
    sweep.run(numbers[0], numbers[1], threads);
    sweep.counts().forEach((what, count) -> System.out.printf("%,12d  %s%n", count, what));
    double seconds = (System.nanoTime() - start) / 1e9;
    System.out.printf(
        "%,d seeds in %.0f s on %d threads: %d failed%n",
        sweep.seeds(), seconds, threads, sweep.failures().size());
    sweep.failures().stream().limit(1).forEach(f -> System.out.println("first: " + describe(f)));
    return sweep.seeds() > 0 && sweep.failures().isEmpty();
  }

  private static boolean trace(long seed) {
    Simulation.Outcome outcome = Simulation.run(seed, System.out::println);
    if (outcome.violation() != null) {
      outcome.violation().printStackTrace(System.out);
    }
    return outcome.violation() == null;
  }

  private static String describe(Simulation.Outcome failed) {
    return "seed " + failed.seed() + ": " + requireNonNull(failed.violation()).getMessage();
  }
}
