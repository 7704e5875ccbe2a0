package org.blindrelay.cli;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.format.FormatException.check;

import java.io.IOException;
import java.nio.file.InvalidPathException;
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
import org.blindrelay.cli.Roster.Row;
import org.blindrelay.client.Device;
import org.blindrelay.client.OrganizationView;
import org.blindrelay.client.Space;
import org.blindrelay.client.internal.Names;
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

  @Option(
      names = "--invites",
      paramLabel = "DIR",
      description = "Where to write NAME.json for each device with a request.")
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

  /** By device name. */
  private final Map<String, String> requests = new LinkedHashMap<>();

  /** Of those requests. */
  private final Map<String, String> fingerprints = new HashMap<>();

  /** By space, then by device name. */
  private final Map<String, Map<String, Role>> roles = new LinkedHashMap<>();

  RosterCommand(Home home) {
    this.home = home;
  }

  @Override
  public Integer call() throws IOException {
    List<Row> rows = Input.parse(file, Roster::parse);
    rows.forEach(this::collect);
    rows.forEach(this::checkFingerprint);
    if (dryRun) {
      Table table = new Table("DEVICE", "SPACE", "ROLE", "REQUEST", "FINGERPRINT");
      rows.forEach(
          r ->
              table.row(
                  Names.shown(r.device()),
                  Names.shown(r.space()),
                  Objects.toString(r.role(), ""),
                  Names.shown(r.request()),
                  fingerprints.getOrDefault(r.device(), "")));
      Output.print(table.lines());
      return Exit.OK;
    }
    if (invites == null && !requests.isEmpty()) {
      throw new Exit.UsageException("the roster has requests. Name a folder with --invites DIR.");
    }
    try (Device device = home.open()) {
      Map<String, Space> spaces = new HashMap<>();
      device.spaces().forEach(space -> spaces.put(space.name(), space));
      checkAgainst(device, spaces, skipRevoked(device, rows));
      InviteFolder folder =
          invites == null || requests.isEmpty()
              ? null
              : new InviteFolder(invites, requests.keySet());
      List<String> made = device.core().transact(() -> apply(device, spaces, rows));
      if (folder != null) {
        write(made, folder);
      }
    }
    Output.note(
        ("Enrolled " + Output.count(requests.size(), "device") + ", and set ")
            + Output.count(roles.values().stream().mapToLong(Map::size).sum(), "role")
            + (" in " + Output.count(roles.size(), "space") + "." + SpaceCommand.SYNC_NEXT));
    return Exit.OK;
  }

  private void collect(Row row) {
    if (!row.request().isEmpty()) {
      String request = readRequest(row);
      if (!requests.computeIfAbsent(row.device(), name -> request).equals(request)) {
        throw row.problem("an earlier row has another request for " + row.device() + ".");
      }
    }
    Role role = row.role();
    if (role != null) {
      Map<String, Role> members = roles.computeIfAbsent(row.space(), name -> new HashMap<>());
      if (members.computeIfAbsent(row.device(), name -> role) != role) {
        throw row.problem("an earlier row gives " + row.device() + " another role there.");
      }
    }
  }

  private String readRequest(Row row) {
    try {
      String json = Input.text(file.resolveSibling(row.request().replace('\\', '/')));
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

  /** A spreadsheet may have it on any of the device's rows. */
  private void checkFingerprint(Row row) {
    String actual = fingerprints.get(row.device());
    if (actual != null && !row.fingerprint().isEmpty()) {
      try {
        FingerprintCheck.require(row.fingerprint(), actual);
      } catch (BlindrelayException e) {
        throw row.problem(String.valueOf(e.getMessage()));
      }
    }
  }

  /** Returns the rows that are left. */
  private List<Row> skipRevoked(Device device, List<Row> rows) {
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

  private void checkAgainst(Device device, Map<String, Space> spaces, List<Row> rows) {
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
        if (!row.fingerprint().isEmpty() && !requests.containsKey(row.device())) {
          FingerprintCheck.require(
              row.fingerprint(),
              device.core().with(parts -> parts.administration().fingerprint(row.device())));
        }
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
  private List<String> apply(Device device, Map<String, Space> spaces, List<Row> rows) {
    List<String> made = device.organization().enroll(List.copyOf(requests.values()));
    roles.keySet().forEach(name -> spaces.computeIfAbsent(name, device::createSpace));
    if (!override) {
      skipOvertakenRows(device, spaces, rows);
    }
    roles.forEach(
        (name, members) -> {
          try {
            requireNonNull(spaces.get(name)).add(members);
          } catch (BlindrelayException e) {
            Row first =
                rows.stream().filter(row -> row.space().equals(name)).findFirst().orElseThrow();
            throw first.problem("in " + name + ": " + e.getMessage() + " Nothing was changed.");
          }
        });
    return made;
  }

  private void write(List<String> made, InviteFolder folder) throws IOException {
    Table table = new Table("DEVICE", "REQUEST'S FINGERPRINT", "INVITE'S FINGERPRINT");
    Iterator<String> names = requests.keySet().iterator();
    for (String invite : made) {
      String name = names.next();
      folder.write(name, invite);
      table.row(
          name,
          requireNonNull(fingerprints.get(name)),
          OrganizationView.fingerprintOfInvite(invite));
    }
    Output.print(table.lines());
    Output.note(
        "Each device must show the same fingerprints, at 'device request' and 'device join'.");
  }
}
