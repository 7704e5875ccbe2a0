package org.blindrelay.client;

import static java.util.stream.Collectors.toList;

import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/**
 * The organization's devices with their statuses, in order of name. A filter keeps each device that
 * is not revoked and that no status rules out, so an empty result is proof.
 *
 * @param gaps why a newer status, revocation or erasure may be missing. Show them with the list.
 */
public record FleetList(List<FleetDevice> devices, List<String> gaps) {
  /** Those that have all of these. With none, it keeps revoked devices too. */
  public FleetList only(Collection<FleetDevice.Trait> traits) {
    return keep(device -> device.traits().containsAll(traits));
  }

  /** Those with no status from that time or later. */
  public FleetList silentSince(Instant time) {
    return unlessRuledOut(status -> status.asOf().isBefore(time));
  }

  /** Those that may run a version before one such as "0.6". */
  public FleetList before(String version) {
    return unlessRuledOut(status -> status.isBefore(version));
  }

  private FleetList unlessRuledOut(Predicate<FleetDevice.Status> holds) {
    return keep(
        device -> {
          FleetDevice.Status status = device.status();
          return !device.revoked() && (status == null || holds.test(status));
        });
  }

  private FleetList keep(Predicate<FleetDevice> wanted) {
    return new FleetList(devices.stream().filter(wanted).collect(toList()), gaps);
  }
}
