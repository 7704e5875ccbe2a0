package org.blindrelay.cli;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.format.FormatException.check;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.blindrelay.access.Role;
import org.blindrelay.cli.RosterFile.Row;
import org.blindrelay.client.Device;
import org.blindrelay.client.Space;
import org.blindrelay.client.names.Names;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Enrols and grants from a spreadsheet. Every row is checked before anything is changed. */
@Command(
    name = "roster",
    description = {
      "Enrol devices and give them roles, from a CSV file in UTF-8.",
      "Columns: device; space and role; request (a file, relative to the roster) and fingerprint."
          + " A device may have several rows. Nobody is removed. A row that would undo a removal, promotion or demotion is skipped, so running it again is harmless."
    })
final class RosterCommand implements Callable<Integer> {
  private static final String OWN_ROLE = "a device cannot change its own role.";

  @Parameters(paramLabel = "FILE", description = "The roster.")
  Path file;

  @Option(names = "--invites", paramLabel = "DIR", description = RosterRequests.INVITES_HELP)
  @Nullable Path invites;

  @Option(names = "--create-spaces", description = "Make the spaces that do not exist yet.")
  boolean createSpaces;

  @Option(
      names = "--override",
      description = "Also apply rows that undo a removal, promotion or demotion.")
  boolean override;

  @Option(names = "--dry-run", description = "Print the rows as they are read, and change nothing.")
  boolean dryRun;

  private final Home home;

  /** By space, then by device name. */
  private final Map<String, Map<String, Role>> roles = new LinkedHashMap<>();

  RosterCommand(Home home) {
    this.home = home;
  }

  @Override
  public Integer call() throws IOException {
    List<Row> rows = Input.parse(file, RosterFile::parse);
    RosterRequests requests = new RosterRequests(file);
    requests.read(rows);
    rows.forEach(this::collect);
    if (dryRun) {
      Table table = new Table("DEVICE", "SPACE", "ROLE", "REQUEST", "FINGERPRINT");
      rows.forEach(
          r ->
              table.row(
                  Names.shown(r.device()),
                  Names.shown(r.space()),
                  Objects.toString(r.role(), ""),
                  Names.shown(r.request()),
                  requests.fingerprintOf(r.device())));
      Output.print(table.lines());
      return Exit.OK;
    }
    requests.requireFolder(invites);
    try (Device device = home.open()) {
      Map<String, Space> spaces = new HashMap<>();
      device.spaces().forEach(space -> spaces.put(space.name(), space));
      checkAgainst(device, spaces, skipRevoked(device, rows, requests.byDevice), requests.byDevice);
      requests.checkEnrolled(device);
      InviteFolder folder = requests.openFolder(invites);
      requests.write(
          Internals.core(device).transact(() -> apply(device, spaces, rows, requests.byDevice)),
          folder);
    }
    Output.note(
        ("Enrolled " + Output.count(requests.byDevice.size(), "device") + ", and set ")
            + Output.count(roles.values().stream().mapToLong(Map::size).sum(), "role")
            + (" in " + Output.count(roles.size(), "space") + "." + SpaceCommand.SYNC_NEXT));
    return Exit.OK;
  }

  private void collect(Row row) {
    Role role = row.role();
    if (role != null) {
      Map<String, Role> members = roles.computeIfAbsent(row.space(), name -> new HashMap<>());
      if (members.computeIfAbsent(row.device(), name -> role) != role) {
        throw row.problem("an earlier row gives " + row.device() + " another role there.");
      }
    }
  }

  /** Returns the rows that are left. */
  private List<Row> skipRevoked(Device device, List<Row> rows, Map<String, String> requests) {
    Set<String> revoked = RosterGuard.revoked(device, rows, requests);
    requests.keySet().removeAll(revoked);
    roles.values().forEach(members -> members.keySet().removeAll(revoked));
    roles.values().removeIf(Map::isEmpty);
    List<Row> left = new ArrayList<>();
    for (Row row : rows) {
      if (revoked.contains(row.device())) {
        Output.warn(
            ("line " + row.line() + ": " + row.device() + " was revoked, so the row was skipped.")
                + " Delete it, or give it a replacement's request.");
      } else {
        left.add(row);
      }
    }
    return left;
  }

  private void skipOvertakenRows(Device device, Map<String, Space> spaces, List<Row> rows) {
    for (Row row : rows) {
      Map<String, Role> members = roles.get(row.space());
      if (members != null && members.containsKey(row.device())) {
        RosterGuard.undoes(device, requireNonNull(spaces.get(row.space())), row)
            .ifPresent(
                decision -> {
                  members.remove(row.device());
                  Output.warn(
                      ("line " + row.line() + ": " + row.device() + " " + decision)
                          + ", so the row was skipped. Correct it, or apply it with --override.");
                });
      }
    }
  }

  private void checkAgainst(
      Device device, Map<String, Space> spaces, List<Row> rows, Map<String, String> requests) {
    Map<String, PublicKey> ids = new HashMap<>();
    requests.forEach((name, request) -> ids.put(name, RosterGuard.requester(request)));
    Map<Map.Entry<String, PublicKey>, Role> given = new HashMap<>();
    Set<String> checkedSpaces = new HashSet<>();
    for (Row row : rows) {
      try {
        check(!row.device().equals(device.name()), OWN_ROLE);
        PublicKey id =
            ids.computeIfAbsent(row.device(), name -> device.organization().device(name).id());
        check(!id.equals(device.id()), OWN_ROLE);
        Role role = row.role();
        check(
            role == null || given.computeIfAbsent(Map.entry(row.space(), id), key -> role) == role,
            "an earlier row gives the same device another role there.");
        if (!row.space().isEmpty() && checkedSpaces.add(row.space())) {
          checkSpace(row.space(), spaces.get(row.space()));
        }
      } catch (BlindrelayException e) {
        throw row.problem(e.getMessage() + " Nothing was changed.");
      }
    }
  }

  private void checkSpace(String name, @Nullable Space space) {
    if (space == null) {
      check(createSpaces, "no space is called " + name + ". Fix it, or use --create-spaces.");
      Names.checked("space", name);
    } else {
      check(space.role() == Role.ADMIN, "this device does not administer " + name + ".");
    }
  }

  /** Returns the invites. It is one transaction, so a refusal takes all of it back. */
  private Map<String, String> apply(
      Device device, Map<String, Space> spaces, List<Row> rows, Map<String, String> requests) {
    Iterator<String> inOrder =
        device.organization().enroll(List.copyOf(requests.values())).iterator();
    Map<String, String> made = new LinkedHashMap<>();
    requests.keySet().forEach(name -> made.put(name, inOrder.next()));
    roles.keySet().forEach(name -> spaces.computeIfAbsent(name, device::createSpace));
    if (!override) {
      skipOvertakenRows(device, spaces, rows);
    }
    roles.forEach(
        (name, members) -> {
          try {
            requireNonNull(spaces.get(name)).addMissing(members);
          } catch (BlindrelayException e) {
            Row first =
                rows.stream().filter(row -> row.space().equals(name)).findFirst().orElseThrow();
            throw first.problem("in " + name + ": " + e.getMessage() + " Nothing was changed.");
          }
        });
    return made;
  }
}
