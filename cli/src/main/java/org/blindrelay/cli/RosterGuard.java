package org.blindrelay.cli;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Role;
import org.blindrelay.cli.RosterFile.Row;
import org.blindrelay.client.Device;
import org.blindrelay.client.EnrolledDevice;
import org.blindrelay.client.Space;
import org.blindrelay.client.auth.identity.EnrolmentRequest;
import org.blindrelay.client.names.Names;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/** Spots the rows of a roster that someone's later decision has overtaken. */
final class RosterGuard {
  private RosterGuard() {}

  /** The rows' names that mean a revoked device, and not a replacement that has its name. */
  static Set<String> revoked(Device administrator, List<Row> rows, Map<String, String> requests) {
    Map<String, List<EnrolledDevice>> byName =
        administrator.organization().devices().stream().collect(groupingBy(EnrolledDevice::name));
    Set<String> revoked = new HashSet<>();
    for (Row row : rows) {
      String request = requests.get(row.device());
      List<EnrolledDevice> meant =
          new ArrayList<>(byName.getOrDefault(Names.base(row.device()), List.of()));
      meant.removeIf(
          device ->
              request == null
                  ? !Names.fits(row.device(), device.id())
                  : !device.id().equals(requester(request)));
      if (!meant.isEmpty() && meant.stream().allMatch(EnrolledDevice::revoked)) {
        revoked.add(row.device());
      }
    }
    return revoked;
  }

  static PublicKey requester(String request) {
    return EnrolmentRequest.fromJson(request).keys().id();
  }

  /** The decision that giving the row's role would undo, if any. */
  static Optional<String> undoes(Device administrator, Space space, Row row) {
    EnrolledDevice device = administrator.organization().device(row.device());
    Core core = Internals.core(administrator);
    return core.transact(
        () -> {
          Rights rights = core.verifiedStore().access(space.id()).rights();
          return Optional.ofNullable(
              undoes(rights, device, requireNonNull(row.role()), space.name()));
        });
  }

  private static @Nullable String undoes(
      Rights rights, EnrolledDevice device, Role wanted, String space) {
    Role now = rights.role(device.id());
    if (now == wanted || rights.allGrants(device.id()).isEmpty()) {
      return null;
    } else if (now == null) {
      return "was removed from " + space;
    } else if (now == Role.ADMIN && device.administrator()) {
      return "administers the organization, and so " + space;
    }
    for (AccessRecord grant : rights.allGrants(device.id())) {
      Role had = grant.grants().get(grant.indexOf(device.id())).role();
      if (had == wanted || (had.includes(wanted) && wanted.includes(now))) {
        return "has since been made " + now + " in " + space;
      }
    }
    return null;
  }
}
