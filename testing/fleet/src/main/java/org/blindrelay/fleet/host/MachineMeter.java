package org.blindrelay.fleet.host;

import org.blindrelay.fleet.record.WorkerRecord.Machine;

/** Measures a machine's CPU use from the moment that it is made. */
public final class MachineMeter {
  private final Cores cores;
  private final long began = Clock.now();
  private final long ownCpu = ownCpuMillis();
  private final long deviceCoresBusy;
  private final long allCoresBusy;

  public MachineMeter(Cores cores) {
    this.cores = cores;
    this.deviceCoresBusy = Proc.busyMillis(cores.ofDevices());
    this.allCoresBusy = Proc.busyMillis(cores.all());
  }

  /** Takes what this machine's servers used meanwhile, to tell the run's load from any other. */
  public Machine read(long serverCpuMillis) {
    double millis = (Clock.now() - began) / 1e6;
    long own = ownCpuMillis() - ownCpu;
    long onDeviceCores = Proc.busyMillis(cores.ofDevices()) - deviceCoresBusy;
    long others = Proc.busyMillis(cores.all()) - allCoresBusy - own - serverCpuMillis;
    return new Machine(
        cores.hardware(),
        cores.description(),
        cores.isAsWritten(),
        onDeviceCores / millis / Math.max(1, cores.ofDevices().size()),
        own,
        Math.max(0, others) / millis);
  }

  private static long ownCpuMillis() {
    return Proc.cpuMillis(ProcessHandle.current().pid());
  }
}
