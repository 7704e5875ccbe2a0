package org.blindrelay.cli;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.format.FormatException.check;

import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.blindrelay.cli.RosterFile.Row;
import org.blindrelay.client.Device;
import org.blindrelay.client.OrganizationView;
import org.blindrelay.client.Roster;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;

/** The enrolment requests that a roster names, their fingerprints, and the invites that answer. */
final class RosterRequests {
  static final String INVITES_HELP = "Where to write NAME.json for each device with a request.";

  /** Each request's text, by its device's name. */
  final Map<String, String> byDevice = new LinkedHashMap<>();

  private final Path roster;
  private final Map<String, String> fingerprints = new HashMap<>();

  /** The rows with the fingerprint of a device that has no request. */
  private final List<Row> ofEnrolled = new ArrayList<>();

  RosterRequests(Path roster) {
    this.roster = roster;
  }

  /** A spreadsheet may have the fingerprint on any of the device's rows. */
  void read(List<Row> rows) {
    for (Row row : rows) {
      if (!row.request().isEmpty() && !row.request().equals(Roster.BY_INVITATION)) {
        String request = readRequest(row);
        if (!byDevice.computeIfAbsent(row.device(), name -> request).equals(request)) {
          throw row.problem("an earlier row has another request for " + row.device() + ".");
        }
      }
    }
    for (Row row : rows) {
      String actual = fingerprints.get(row.device());
      if (!row.fingerprint().isEmpty() && actual == null) {
        ofEnrolled.add(row);
      } else if (!row.fingerprint().isEmpty()) {
        compare(row, () -> requireNonNull(actual));
      }
    }
  }

  private String readRequest(Row row) {
    try {
      String json = Input.text(roster.resolveSibling(row.request().replace('\\', '/')));
      OrganizationView.Request request = OrganizationView.readRequest(json);
      check(request.name().equals(row.device()), "its request is from " + request.name() + ".");
      fingerprints.put(row.device(), request.fingerprint());
      return json;
    } catch (IOException e) {
      throw row.problem(Exit.reason(e));
    } catch (BlindrelayException | InvalidPathException e) {
      throw row.problem(String.valueOf(e.getMessage()));
    }
  }

  /** Compares the other fingerprints with those in the directory. A revoked device's are moot. */
  void checkEnrolled(Device administrator) {
    Set<String> revoked =
        ofEnrolled.isEmpty() ? Set.of() : RosterGuard.revoked(administrator, ofEnrolled, Map.of());
    for (Row row : ofEnrolled) {
      if (!revoked.contains(row.device())) {
        compare(row, () -> administrator.organization().fingerprintOf(row.device()));
      }
    }
  }

  private static void compare(Row row, Supplier<String> actual) {
    try {
      FingerprintCheck.require(row.fingerprint(), actual.get());
    } catch (BlindrelayException e) {
      throw row.problem(String.valueOf(e.getMessage()));
    }
  }

  String fingerprintOf(String device) {
    return fingerprints.getOrDefault(device, "");
  }

  void requireFolder(@Nullable Path invites) {
    if (invites == null && !byDevice.isEmpty()) {
      throw new Exit.UsageException("the roster has requests. Name a folder with --invites DIR.");
    }
  }

  @Nullable InviteFolder openFolder(@Nullable Path invites) throws IOException {
    return invites == null || byDevice.isEmpty()
        ? null
        : new InviteFolder(invites, byDevice.keySet());
  }

  /** Writes invites, given by their devices' names, and prints the fingerprints to compare. */
  void write(Map<String, String> invites, @Nullable InviteFolder folder) throws IOException {
    if (folder == null) {
      return;
    }
    Table table = new Table("DEVICE", "REQUEST'S FINGERPRINT", "INVITE'S FINGERPRINT");
    for (Map.Entry<String, String> invite : invites.entrySet()) {
      folder.write(invite.getKey(), invite.getValue());
      table.row(
          invite.getKey(),
          requireNonNull(fingerprints.get(invite.getKey())),
          OrganizationView.fingerprintOfInvite(invite.getValue()));
    }
    Output.print(table.lines());
    Output.note(
        "Each device must show the same fingerprints, at 'device request' and 'device join'.");
  }
}
