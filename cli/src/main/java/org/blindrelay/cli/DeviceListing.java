package org.blindrelay.cli;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.blindrelay.client.Device;
import org.blindrelay.client.FleetDevice;
import org.blindrelay.client.FleetDevice.Heard;
import org.blindrelay.client.FleetDevice.Trait;
import org.blindrelay.client.FleetList;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options and the table of {@code device list}. */
final class DeviceListing {
  @Option(
      names = "--only",
      paramLabel = "TRAIT",
      split = ",",
      description =
          "List those that have all of these: known, unknown, old-version, unsent-work,"
              + " lacks-revocation, lacks-erasure. An unknown device has the last four.")
  List<String> only = new ArrayList<>();

  @Option(
      names = "--silent-since",
      paramLabel = "WHEN",
      description = "List those with no status since 2027-01-31 (UTC), an instant, or 14d ago.")
  @Nullable String silentSince;

  @Option(names = "--offline", description = "Neither sync nor ask for statuses.")
  boolean offline;

  void print(Home home, Report report) {
    List<Trait> traits = only.stream().map(Trait::parse).toList();
    Instant since = silentSince == null ? null : moment(silentSince);
    FleetList all = home.get(this::read);
    FleetList picked = (since == null ? all : all.silentSince(since)).only(traits);
    Table table = new Table("DEVICE", "ID", "STANDING", "PERSON", "AS OF", "VERSION", "STATUS");
    for (FleetDevice each : report.json ? List.<FleetDevice>of() : picked.devices()) {
      String standing = each.administrator() ? "administrator" : "enrolled";
      FleetDevice.Status status = each.status();
      table.row(
          Names.shown(each.name()),
          each.id().brief(),
          each.revoked() ? "revoked" : each.shutOut() ? "shut out" : standing,
          Names.shown(Objects.toString(each.person(), "")),
          status == null ? "" : status.asOf().truncatedTo(ChronoUnit.SECONDS),
          status == null ? "" : status.version(),
          status == null ? "unknown" : inWords(status));
    }
    report.print(picked.devices(), table.lines());
    all.gaps().forEach(Output::warn);
  }

  private FleetList read(Device device) {
    return offline ? device.organization().fleetOffline() : device.organization().fleet();
  }

  private static Instant moment(String text) {
    try {
      if (text.matches("\\d{1,5}d")) {
        return Instant.now().minus(Duration.parse("P" + text));
      }
      return text.contains("T")
          ? Instant.parse(text)
          : LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
    } catch (DateTimeParseException e) {
      throw new BlindrelayException(
          "--silent-since takes 2027-01-31, 2027-01-31T08:00:00Z or 14d, not '" + text + "'.", e);
    }
  }

  private static String inWords(FleetDevice.Status status) {
    List<String> words = new ArrayList<>(List.of(status.synced() ? "synced" : "sync unfinished"));
    if (status.unsentChanges() + status.unsentItems() > 0) {
      words.add(
          ("unsent: " + Output.count(status.unsentChanges(), "change"))
              + (", " + Output.count(status.unsentItems(), "item")));
    }
    if (status.revocations() != Heard.ALL) {
      words.add(lacks(status.revocations()) + " a revocation");
    }
    if (status.erasures() != Heard.ALL) {
      List<String> spaces = status.erasuresLackedIn().stream().map(Names::shown).toList();
      words.add(
          (lacks(status.erasures()) + " an erasure")
              + (spaces.isEmpty() ? "" : " in " + String.join(", ", spaces)));
    }
    if (status.fromCopy()) {
      words.add("runs from a copy of its folder");
    }
    return String.join("; ", words);
  }

  private static String lacks(Heard heard) {
    return heard == Heard.NOT_ALL ? "lacks" : "may lack";
  }
}
