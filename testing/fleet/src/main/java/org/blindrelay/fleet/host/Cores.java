package org.blindrelay.fleet.host;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.blindrelay.format.BlindrelayException;

/**
 * Divides a machine's cores between its servers and its devices. If there are too few for the
 * workload, nothing is confined, and the description says so.
 */
public final class Cores {
  private final List<Integer> allowed;
  private final int servers;
  private final int coresEach;
  private final int needed;
  private final boolean withDevices;
  private final String hardware = Proc.hardware();

  Cores(List<Integer> allowed, int servers, int coresEach, boolean withDevices) {
    this.allowed = allowed;
    this.servers = servers;
    this.coresEach = coresEach;
    this.withDevices = withDevices;
    this.needed = servers * coresEach + (withDevices ? 1 : 0);
  }

  /** For the given number of servers on this machine, and perhaps devices beside them. */
  public static Cores divide(int servers, int coresEach, boolean withDevices) {
    return new Cores(Proc.allowedCores(), servers, coresEach, withDevices);
  }

  public boolean isAsWritten() {
    return !isAskedFor() || confines();
  }

  /** The cores of this machine's nth server. Empty if it is not confined. */
  public List<Integer> ofServer(int nth) {
    int first = allowed.size() - (servers - nth) * coresEach;
    return confines() ? allowed.subList(first, first + coresEach) : List.of();
  }

  public String description() {
    if (confines()) {
      String devices = withDevices ? ", devices on " + ofDevices().size() + " others" : "";
      return "each server on " + coresEach + " cores of its own" + devices;
    }
    return isAskedFor()
        ? "not confined: that takes "
            + needed
            + " cores, and "
            + allowed.size()
            + " can be assigned"
        : "not confined";
  }

  /** Keeps this process off the servers' cores until {@link #release}. */
  public void confineDevices() {
    if (confines() && withDevices) {
      setAffinity(ofDevices());
    }
  }

  public void release() {
    if (confines() && withDevices) {
      setAffinity(allowed);
    }
  }

  String hardware() {
    return hardware;
  }

  List<Integer> all() {
    return allowed;
  }

  List<Integer> ofDevices() {
    return confines() ? allowed.subList(0, allowed.size() - servers * coresEach) : allowed;
  }

  private boolean isAskedFor() {
    return servers * coresEach > 0;
  }

  private boolean confines() {
    return isAskedFor() && needed <= allowed.size();
  }

  /** Tries again if a thread ends under taskset's hands, which makes it fail. */
  private static void setAffinity(List<Integer> cores) {
    String list = cores.stream().map(String::valueOf).collect(joining(","));
    ProcessBuilder taskset =
        new ProcessBuilder("taskset", "-a", "-p", "-c", list, "" + ProcessHandle.current().pid())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    String advice = "; install util-linux, or set server_cores to 0";
    try {
      for (int attempt = 0; attempt < 100; attempt++) {
        if (taskset.start().waitFor() == 0) {
          return;
        }
        Thread.sleep(100); // When many devices disconnect, threads go on ending for a while.
      }
      throw new BlindrelayException(
          "taskset cannot confine the devices to cores " + list + "; set server_cores to 0");
    } catch (IOException e) {
      throw new BlindrelayException("cannot run taskset (" + e.getMessage() + ")" + advice, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }
}
