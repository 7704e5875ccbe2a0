package org.blindrelay.chaos.cases;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Year;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Document;

/** A device in a process of its own, for tests that kill it or change its clock. */
final class Errand {
  private Errand() {}

  /** Takes the device's directory, its space, and "count" or else a status to write. */
  public static void main(String[] args) {
    try (Device device = Device.open(Path.of(args[0]), Harbour.UNLOCK, DeviceOptions.defaults())) {
      Document report = device.space(args[1]).document(Vessel.REPORT);
      for (long saved = 1; args[2].equals("count") && !System.out.checkError(); saved++) {
        report.edit(tx -> tx.increment("/count", 1));
        System.out.println(saved);
      }
      Vessel.sync(device);
      report.edit(tx -> tx.set("/status", args[2]));
      Vessel.sync(device);
      System.out.println(Year.now(ZoneOffset.UTC));
    }
  }

  /** Runs a main class from this class path, under a wrapper program if one is given. */
  static ProcessBuilder java(List<String> wrapper, Class<?> main, String... args) {
    List<String> command = new ArrayList<>(wrapper);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    command.addAll(List.of(args));
    return new ProcessBuilder(command).redirectErrorStream(true);
  }

  /** Whether this machine can run a command. */
  static boolean works(String... command) throws InterruptedException {
    try {
      return new ProcessBuilder(command).start().waitFor() == 0;
    } catch (IOException e) {
      return false;
    }
  }
}
