package org.blindrelay.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.HostLosses;
import org.blindrelay.client.Hosting;
import org.blindrelay.client.OrganizationView;
import org.blindrelay.client.RecoveryCode;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Founds an organization and ties it to a cluster. */
@Command(
    name = "org",
    description = "Found an organization, and connect it to a cluster.",
    addMethodSubcommands = false)
@Verbs
final class OrgCommand {
  private final Home home;

  OrgCommand(Home home) {
    this.home = home;
  }

  @Command(
      description = {
        "Make this device the first administrator of a new organization.",
        "Prints the organization's public description, for the host.",
        "Shows the code that locks the recovery file, once, on standard error."
      })
  void create(
      @Parameters(paramLabel = "NAME", description = "Its name.") String name,
      @Option(
              names = "--recovery",
              paramLabel = "FILE",
              description =
                  "A new file for the recovery key, best on a stick. Default: beside the device's folder.")
          @Nullable Path recovery,
      @Option(
              names = "--level",
              paramLabel = "LEVEL",
              converter = Converters.Level.class,
              description =
                  "Its format level: 0.6 if devices or nodes still run 0.6.0. Default: the newest.")
          @Nullable FormatLevel level) {
    DeviceOptions options =
        level == null ? home.options() : home.options().withFoundingLevel(level);
    Path file = recovery != null ? recovery : RecoveryCommand.newFileBeside(home.dir());
    RecoveryCode code = RecoveryCode.generate();
    try (Device device =
        Device.createOrganization(home.dir(), home.newLock(), name, file, code, options)) {
      RecoveryCommand.show(code, file);
      Output.print(device.organizationJson());
    }
  }

  @Command(
      description =
          "Print the organization's public file, for those who verify its reports. Sync first.")
  void show() {
    Output.print(
        home.get(
                device ->
                    device.publicFile(
                        gap ->
                            Output.warn(
                                "true reports of revoked devices may not verify with this file: "
                                    + gap)))
            .toJson());
  }

  @Command(description = "Pin the host's cluster. Devices enrolled afterwards inherit it.")
  void connect(@Parameters(paramLabel = "FILE", description = "The host's cluster.json.") Path file)
      throws IOException {
    String cluster = Input.text(file);
    home.run(device -> device.connect(cluster));
    Output.note("Pinned the cluster in " + file + ".");
  }

  /** The recovery file, without which the organization cannot be moved. */
  static final class RecoveryOption {
    @Option(
        names = "--recovery",
        required = true,
        paramLabel = "FILE",
        description = "The recovery file. Its key is not kept.")
    Path file = Path.of("");

    Hosting open(Device device) throws IOException {
      return Input.parse(
          file,
          json ->
              device
                  .organization()
                  .hosting(json, Unlock.passphrase(Passphrase.ofRecoveryFile(file, json))));
    }
  }

  @Command(
      description = {
        "Sign a notice of moving, which sends every device that hears of it to another cluster.",
        "A later notice undoes it."
      })
  void move(
      @Parameters(paramLabel = "FILE", description = "The new host's cluster.json.") Path file,
      @Option(
              names = "--former-is-gone",
              description = "If the former host does not take the notice now, do not try again.")
          boolean isGone,
      @Mixin RecoveryOption recovery)
      throws IOException {
    String cluster = Input.text(file);
    try (Device device = home.open()) {
      Hosting hosting = recovery.open(device);
      List<String> left = hosting.moveTo(cluster);
      if (isGone) {
        hosting.giveUpFormerHosts();
      } else {
        left.forEach(Output::warn);
      }
      Output.note("Moved to the cluster in " + file + ". Run 'sync' to bring it all that is here.");
      Output.note(
          "Keep the former host until 'mirror moved' says that it can go. With no mirror, the new"
              + " cluster lacks all that it was not founded with, until a device brings it.");
    }
  }

  @Command(description = "Name the addresses at which devices ask for a notice of moving.")
  void seeds(
      @Parameters(
              paramLabel = "HOST:PORT",
              arity = "0..*",
              description = "Names that you control, and that lead to your cluster. None ends it.")
          @Nullable List<String> addresses,
      @Mixin RecoveryOption recovery)
      throws IOException {
    List<String> seeds = addresses == null ? List.of() : addresses;
    try (Device device = home.open()) {
      recovery.open(device).setSeeds(seeds);
      Output.note("Named " + Output.count(seeds.size(), "seed") + "." + SpaceCommand.SYNC_NEXT);
    }
  }

  @Command(
      description = {
        "Print this device's proofs that the host lacked work which it had signed for, one a line.",
        "What each shows goes to standard error."
      })
  void losses(
      @Option(
              names = "--check",
              paramLabel = "FILE",
              description = "Check another device's proofs.")
          @Nullable Path file,
      @Option(names = "--forget", description = "Delete this device's, once they are printed.")
          boolean forget)
      throws IOException {
    if (file != null && forget) {
      throw new Exit.UsageException("--forget does not go with --check.");
    }
    List<String> given =
        file == null ? null : Input.text(file).lines().filter(line -> !line.isBlank()).toList();
    try (Device device = home.open()) {
      HostLosses losses = device.organization().losses();
      List<HostLosses.Case> cases =
          given == null ? losses.list() : given.stream().map(losses::check).toList();
      for (HostLosses.Case one : cases) {
        Output.note(describe(one));
        if (given == null) {
          Output.print(one.proof());
        }
      }
      if (cases.isEmpty()) {
        Output.note("There is no proof of a loss.");
      } else if (forget) {
        losses.forget();
      }
    }
  }

  private static String describe(HostLosses.Case one) {
    return ("The host signed for item " + one.item().brief() + " of space " + one.space().brief())
        + (one.signedAt() == null ? "" : " at " + one.signedAt())
        + (one.denied()
            ? ", and later signed that it lacked it"
            : ", and by the device's word alone later lacked it")
        + (one.restore() == 0
            ? ". No restore explains that."
            : ", after the restore of generation " + one.restore() + ".");
  }

  @Command(
      description = {
        "Print the organization's format level, or raise it.",
        "Devices write nothing that a release as old as the level cannot read."
      })
  void level(
      @Parameters(
              paramLabel = "LEVEL",
              arity = "0..1",
              converter = Converters.Level.class,
              description = "The level to raise it to, such as 0.7.")
          @Nullable FormatLevel level,
      @Option(names = "--yes", description = "Raise it. Without this, only say what would stop.")
          boolean yes,
      @Option(names = "--force", description = "Go on though some nodes cannot be asked.")
          boolean force) {
    if (level != null) {
      home.run(device -> OrgLevelCommand.raise(device, level, yes, force));
    } else if (yes || force) {
      throw new Exit.UsageException(
          "name the level to raise it to, such as " + FormatLevel.NEWEST + ".");
    } else {
      Output.print(home.get(device -> device.organization().level()).toString());
    }
  }

  @Command(description = "Make an enrolled device an administrator, of every space too.")
  void promote(@Parameters(paramLabel = "DEVICE", description = "Its name.") String name) {
    try (Device device = home.open()) {
      int spaces = device.organization().promote(name);
      Output.note(
          (name + " administers the organization and " + Output.count(spaces, "space") + ".")
              + SpaceCommand.SYNC_NEXT);
      device.organization().spacesOutOfReach().forEach(Output::warn);
    }
  }

  @Command(description = "Shut a lost device out of the organization, and of every space.")
  void revoke(
      @Parameters(paramLabel = "DEVICE", description = "Its name.") String name,
      @Mixin Removal removal,
      @Option(
              names = "--force",
              description = "With --erase: erase unsent work too. Only the recovery key can.")
          boolean force) {
    if (force && !removal.erase) {
      throw new BlindrelayException("--force goes with --erase.");
    }
    Erase erase = force ? Erase.ALWAYS : removal.erase ? Erase.UNLESS_UNSENT : Erase.NO;
    try (Device device = home.open()) {
      OrganizationView organization = device.organization();
      if (!removal.trySync(device)
          && organization.devices().stream()
              .anyMatch(each -> each.administrator() && each.name().equals(Names.base(name)))) {
        Output.warn(
            "this device has not just synced. Devices and spaces that it does not know "
                + (name + " to have set up are shut out too."));
      }
      Output.print(organization.revoke(name, erase));
      Output.note("Revoked " + name + "." + SpaceCommand.SYNC_NEXT);
      organization.risksOfRevoked(name).forEach(Output::warn);
    }
  }

  @Command(description = "Undo a revocation. Only the recovery key can.")
  void reinstate(
      @Parameters(paramLabel = "DEVICE", arity = "1..*", description = "Their names.")
          List<String> names) {
    home.run(device -> names.forEach(device.organization()::reinstate));
    Output.note(
        ("Reinstated " + Output.count(names.size(), "device") + ".")
            + (" Promote each, or add it to its spaces, again." + SpaceCommand.SYNC_NEXT));
  }

  /** The parameter that names a mirror. */
  static final class MirrorKey {
    @Parameters(paramLabel = "KEY", description = "What 'mirror init' printed.")
    String hex;

    PublicKey parse() {
      if (!hex.matches("[0-9a-f]{64}")) {
        throw new Exit.UsageException("a mirror's key is the 64 digits that 'mirror init' prints.");
      }
      return PublicKey.fromHex(hex);
    }
  }

  @Command(
      name = "admit-mirror",
      description = "Let a mirror copy the cluster's ciphertext, and print its admission.")
  void admitMirror(@Mixin MirrorKey key) {
    String admission = home.get(device -> device.organization().admitMirror(key.parse()));
    Output.print(admission);
    Output.note(
        "Save that as admission.json in the mirror's folder. Keep the key, to withdraw it.");
  }

  @Command(name = "withdraw-mirror", description = "Shut a mirror out for good.")
  void withdrawMirror(@Mixin MirrorKey key) {
    home.run(device -> device.organization().withdrawMirror(key.parse()));
    Output.note("Withdrew the mirror." + SpaceCommand.SYNC_NEXT);
  }

  /** What an administrator vouches for. */
  static final class Vouched {
    @Option(
        names = "--space",
        paramLabel = "SPACE",
        description = "A space that a revoked administrator founded, by name or id.")
    @Nullable String space;

    @Option(
        names = "--device",
        paramLabel = "DEVICE",
        description = "A device that a revoked administrator tried to revoke.")
    @Nullable String device;

    @Option(names = "--all-devices", description = "Every such device.")
    boolean allDevices;
  }

  @Command(description = "Clear a space or a device that a revocation has left in doubt.")
  void vouch(@ArgGroup(multiplicity = "1") Vouched vouched) {
    try (Device device = home.open()) {
      if (vouched.allDevices) {
        device.organization().vouchForAllDevices();
      } else if (vouched.space == null) {
        device.organization().vouchForDevice(requireNonNull(vouched.device));
      } else {
        boolean isId = vouched.space.matches("[0-9a-f]{64}");
        Hash id = isId ? Hash.fromHex(vouched.space) : device.space(vouched.space).id();
        device.organization().vouchForSpace(id);
      }
      Output.note("Vouched for it." + SpaceCommand.SYNC_NEXT);
    }
  }
}
