package org.blindrelay.cli;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.app.api.QrCode;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.Device;
import org.blindrelay.client.Invitation;
import org.blindrelay.client.Invitations;
import org.blindrelay.client.Invitations.Made;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** One-time invitations for the devices that the roster awaits. */
@Command(
    name = "invitation",
    description = "Let the roster's new devices join by a link or QR code.",
    addMethodSubcommands = false)
@Verbs
final class InvitationCommand {
  private final Home home;

  InvitationCommand(Home home) {
    this.home = home;
  }

  @Command(
      description = {
        "Invite devices that the roster lists with the request 'invitation', and print the links as CSV.",
        "Whoever has a link can join with it, once. It cannot be shown again."
      })
  void make(
      @Parameters(
              paramLabel = "DEVICE",
              description = "Replaces their earlier invitations. Default: all that have none.")
          @Nullable List<String> devices,
      @Option(
              names = "--days",
              paramLabel = "N",
              defaultValue = "" + Invitations.USUAL_DAYS,
              description = "How long they last. Default: ${DEFAULT-VALUE}.")
          int days,
      @Option(names = "--qr", paramLabel = "DIR", description = "A new folder, for NAME.svg.")
          @Nullable Path pictures,
      @Mixin SyncFirst.Patiently sync,
      @Mixin Report report)
      throws IOException {
    if (pictures != null && Files.exists(pictures)) {
      throw new BlindrelayException(pictures + " exists. Name a new folder. Nothing was changed.");
    }
    try (Device device = home.open()) {
      warnUnless(sync.trySync(device));
      Invitations invitations = device.invitations();
      List<Made> made =
          invitations.make(
              devices == null ? invitations.uninvited() : devices, Duration.ofDays(days));
      List<String> lines = new ArrayList<>(List.of("device,person,expires,link"));
      made.forEach(
          each ->
              lines.add(
                  String.join(
                      ",",
                      cell(each.device()),
                      cell(each.person()),
                      each.expires().toString(),
                      each.link())));
      report.print(made, lines);
      Output.note(
          made.isEmpty()
              ? "No device needs an invitation, unless 'status' names it."
              : ("Made " + Output.count(made.size(), "invitation") + "." + sync.syncAgain(device))
                  + " Keep 'app' or 'invitation answer --watch' running to let them in.");
      if (pictures != null && !made.isEmpty()) {
        draw(made, pictures);
      }
    }
  }

  /** A spreadsheet runs a cell that starts like a formula. */
  private static String cell(String name) {
    String inert = name.replaceFirst("^[=+@-]", "'$0");
    return inert.matches("[^\",]*") ? inert : '"' + inert.replace("\"", "\"\"") + '"';
  }

  private static void draw(List<Made> made, Path folder) throws IOException {
    Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    for (Made each : made) {
      Path file = folder.resolve(InviteFolder.stemOf(each.device()) + ".svg");
      Files.writeString(file, QrCode.of(each.link()).toSvg(), StandardOpenOption.CREATE_NEW);
    }
  }

  @Command(description = "List the invitations, and who has used them, as of the last sync.")
  void list(@Mixin Report report) {
    print(home.get(device -> device.invitations().list()), report);
  }

  private static void print(List<Invitation> invitations, Report report) {
    Table table = new Table("DEVICE", "PERSON", "STATE", "EXPIRES", "FURTHER USES");
    invitations.forEach(
        each ->
            table.row(
                Names.shown(each.device()),
                Names.shown(each.person()),
                Output.word(each.state()),
                each.expires(),
                each.furtherUses()));
    report.print(invitations, table.lines());
  }

  @Command(description = "Withdraw devices' invitations. One that has joined stays.")
  void withdraw(
      @Parameters(paramLabel = "DEVICE", arity = "1..*", description = "The devices' names.")
          List<String> devices,
      @Mixin SyncFirst sync,
      @Mixin Report report) {
    try (Device device = home.open()) {
      warnUnless(sync.trySync(device));
      device.invitations().withdraw(devices);
      String next = sync.syncAgain(device);
      Set<String> names = devices.stream().map(Names::normalized).collect(toSet());
      List<Invitation> theirs =
          device.invitations().list().stream()
              .filter(each -> names.contains(each.device()))
              .toList();
      print(theirs, report);
      Output.note("Withdrawn." + next);
      device.organization().devices().stream()
          .filter(each -> !each.revoked() && names.contains(each.name()))
          .forEach(
              each ->
                  Output.warn(
                      Names.shown(each.name())
                          + " has already joined. Only 'org revoke' shuts it out."));
    }
  }

  @Command(
      description =
          "Let in, or refuse, the devices that are asking. A running 'app' does this too.")
  void answer(
      @Option(names = "--watch", description = "Go on until stopped.") boolean watch,
      @Option(
              names = "--timeout",
              paramLabel = "SECONDS",
              converter = Converters.Seconds.class,
              defaultValue = "300",
              description = "How long to go on at most, without --watch. Default: 300.")
          Duration timeout)
      throws InterruptedException {
    try (Device device = home.open()) {
      if (watch) {
        watch(device);
      }
      List<Invitations.Answered> answered =
          device.invitations().answerWaiting(timeout, Output::warn);
      answered.forEach(
          each -> Output.print(Names.shown(each.device()) + ": " + Output.word(each.state())));
      Output.note("Answered " + Output.count(answered.size(), "request") + ".");
    }
  }

  /** Prints each invitation that changes, whichever administrator has answered. */
  private static void watch(Device device) throws InterruptedException {
    Set<Invitation> seen = new HashSet<>(device.invitations().list());
    SyncListener warnings =
        new SyncListener() {
          @Override
          public void warning(String text) {
            Output.warn(text);
          }
        };
    try (BackgroundSync sync =
        device.syncInBackground(BackgroundOptions.defaults().withListener(warnings))) {
      Output.note("Answering. Stop with Ctrl-C.");
      for (List<String> told = List.of(); ; Thread.sleep(1000)) {
        List<String> problems = sync.state().problems();
        if (!problems.isEmpty() && !problems.equals(told)) {
          problems.forEach(Output::warn);
          told = problems;
        }
        for (Invitation each : device.invitations().list()) {
          if (seen.add(each)) {
            Output.print(
                (Names.shown(each.device()) + ": " + Output.word(each.state()))
                    + (each.furtherUses() > 0 ? ", and tried by another device" : ""));
          }
        }
      }
    }
  }

  private static void warnUnless(boolean synced) {
    if (!synced) {
      Output.warn(
          "this device has not just synced, and may not know of other administrators' work.");
    }
  }
}
