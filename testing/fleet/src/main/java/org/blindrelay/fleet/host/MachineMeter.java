package org.blindrelay.fleet.host;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.blindrelay.fleet.record.CoreTimes;
import org.blindrelay.fleet.record.WorkerRecord.Machine;

/** Measures a machine's CPU use from the moment that it is made. */
public final class MachineMeter {
  private final Cores cores;
  private final long ownCpu = ownCpuMillis();
  private final CoreTimes deviceCores;
  private final CoreTimes allCores;
  private final List<CoreTimes> readings = new CopyOnWriteArrayList<>();

  public MachineMeter(Cores cores) {
    this.cores = cores;
    this.deviceCores = Proc.coreTimes(cores.ofDevices());
    this.allCores = Proc.coreTimes(cores.all());
  }

  /** Notes what the cores have done so far. */
  public void sample() {
    readings.add(Proc.coreTimes(cores.all()));
  }

  /** Takes what this machine's servers used meanwhile, to tell the run's load from any other. */
  public Machine read(String worker, long serverCpuMillis) {
    double millis = (Clock.now() - allCores.at()) / 1e6;
    long own = ownCpuMillis() - ownCpu;
    long onDeviceCores = Proc.coreTimes(cores.ofDevices()).since(deviceCores).busy();
    long others = Proc.coreTimes(cores.all()).since(allCores).busy() - own - serverCpuMillis;
    return new Machine(
        worker,
        cores.hardware(),
        cores.description(),
        cores.isAsWritten(),
        onDeviceCores / millis / Math.max(1, cores.ofDevices().size()),
        own,
        Math.max(0, others) / millis,
        List.copyOf(readings));
  }

  private static long ownCpuMillis() {
    return Proc.cpuMillis(ProcessHandle.current().pid());
  }
}
