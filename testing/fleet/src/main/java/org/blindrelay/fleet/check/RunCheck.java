package org.blindrelay.fleet.check;

import static org.blindrelay.fleet.record.Violation.Kind.INCOMPLETE_RUN;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.fleet.history.HistoryPlan;
import org.blindrelay.fleet.record.DeviceRecord;
import org.blindrelay.fleet.record.DeviceRecord.Purpose;
import org.blindrelay.fleet.record.WorkerRecord;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Fleet.Role;
import org.blindrelay.fleet.workload.Workload;

/** Runs every check on all the records of a run. */
public final class RunCheck {
  private RunCheck() {}

  /** The allowance is for the difference between machines' clocks, and 0 on one machine. */
  public static Violations check(Fleet fleet, List<WorkerRecord> records, long allowanceNanos) {
    Violations violations = new Violations();
    SyncCheck syncs = new SyncCheck(violations, allowanceNanos);
    Map<Integer, DeviceRecord> devices = new HashMap<>();
    for (WorkerRecord worker : records) {
      worker.violations().forEach(violations::add);
      for (DeviceRecord device : worker.devices()) {
        if (devices.put(device.device(), device) != null) {
          violations.add(INCOMPLETE_RUN, "two records describe device " + device.device());
        }
        syncs.checkCompletion(device);
        syncs.checkLosses(device);
      }
    }
    int faults = records.stream().mapToInt(worker -> worker.faults().size()).sum();
    if (faults != fleet.workload().faults().size()) {
      violations.add(
          INCOMPLETE_RUN, faults + " faults happened, of " + fleet.workload().faults().size());
    }
    int servers = records.stream().mapToInt(worker -> worker.servers().size()).sum();
    if (servers != fleet.workload().servers()) {
      violations.add(
          INCOMPLETE_RUN,
          "the records describe " + servers + " servers, of " + fleet.workload().servers());
    }
    HistoryPlan plan = new HistoryPlan(fleet, fleet::isRead);
    SpaceLedger.forEach(
        records,
        ledger -> {
          syncs.check(ledger);
          new ReadCheck(fleet, ledger, Preloaded.of(plan, ledger.space()), violations).check();
        });
    long deadline = Workload.nanos(fleet.workload().deadlineSeconds());
    devices.values().forEach(device -> syncs.checkDeadlines(device, deadline));
    checkComplete(fleet, devices, violations);
    return violations;
  }

  /** A device that is missing from the records must not pass for one that did nothing wrong. */
  private static void checkComplete(
      Fleet fleet, Map<Integer, DeviceRecord> devices, Violations violations) {
    for (int number = 0; number < fleet.devices(); number++) {
      DeviceRecord device = devices.get(number);
      if (device == null) {
        if (fleet.role(number) != Role.IDLE) {
          violations.add(INCOMPLETE_RUN, "no record describes device " + number);
        }
        continue;
      }
      List<Purpose> done = device.syncs().stream().map(DeviceRecord.Sync::purpose).toList();
      boolean arrived = done.contains(Purpose.SECOND) && device.readsDone() != 0;
      if ((fleet.arrives(number) && !arrived)
          || (fleet.backsOff(number) && !done.contains(Purpose.FIRST))
          || (fleet.isSampled(number) && !done.contains(Purpose.FINAL))) {
        violations.add(INCOMPLETE_RUN, "device " + number + " did not finish its syncs and reads");
      }
    }
  }
}
