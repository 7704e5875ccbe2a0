package org.blindrelay.cli;

import java.nio.file.Path;
import java.util.List;
import org.blindrelay.format.PublicKey;
import org.blindrelay.membership.Trouble;
import org.blindrelay.server.Backups;
import org.blindrelay.server.Backups.Backup;
import org.blindrelay.server.NodeDirectory;
import org.blindrelay.server.restore.Confirmation;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One node's backups, on the host of that node. */
@Command(name = "backup", description = "Back up a node, and restore it.")
final class BackupCommand {
  private static final String NODE_HELP = "The node's own folder.";
  private static final String BACKUPS_HELP = "The folder of this node's backups.";

  @Command(description = "Copy what is new since the last backup. The node may be running.")
  void create(
      @Option(names = "--dir", required = true, paramLabel = "D", description = NODE_HELP) Path dir,
      @Option(names = "--to", required = true, paramLabel = "B", description = BACKUPS_HELP)
          Path to,
      @Option(
              names = "--keep",
              paramLabel = "N",
              defaultValue = "7",
              converter = Converters.Positive.class,
              description = "Delete all but the newest N. Default: ${DEFAULT-VALUE}.")
          int keep,
      @Option(
              names = "--mib-per-second",
              paramLabel = "N",
              defaultValue = "64",
              converter = Converters.Positive.class,
              description = "Copy no faster than this. Default: ${DEFAULT-VALUE}.")
          int pace,
      @Mixin Report report) {
    Backups backups = new Backups(to);
    Backup made = backups.create(new NodeDirectory(dir), keep, (long) pace << 20);
    warnOfDamage(backups);
    report.print(made, "Made " + describe(made) + ".");
  }

  @Command(description = "List the backups, oldest first.")
  void list(
      @Option(names = "--from", required = true, paramLabel = "B", description = BACKUPS_HELP)
          Path from,
      @Mixin Report report) {
    Backups backups = new Backups(from);
    List<Backup> all = backups.list();
    warnOfDamage(backups);
    Table table = new Table("ID", "TIME", "BYTES", "OF");
    all.forEach(each -> table.row(each.id(), each.time(), each.bytes(), each.of()));
    report.print(all, table.lines());
  }

  @Command(
      description = {
        "Give a stopped node that has no data/ the store of a backup, checking every file.",
        "An empty folder gets the node's keys and settings too."
      })
  void restore(
      @Option(names = "--dir", required = true, paramLabel = "D", description = NODE_HELP) Path dir,
      @Option(names = "--from", required = true, paramLabel = "B", description = BACKUPS_HELP)
          Path from,
      @Option(names = "--id", paramLabel = "N", description = "Default: the newest.")
          @Nullable Integer id,
      @Mixin Report report) {
    Backup restored = new Backups(from).restore(new NodeDirectory(dir), id);
    report.print(
        restored,
        ("Restored " + describe(restored) + ". Start the node to catch up. If other nodes")
            + " have lost their stores too, 'cluster status' may ask for 'backup confirm'.");
  }

  @Command(
      description = {
        "Have a stopped node give up its restored store for the newer one that you put in its place.",
        "If the restored store's disk is only late, mount that instead."
      })
  void adopt(
      @Option(names = "--dir", required = true, paramLabel = "D", description = NODE_HELP)
          Path dir) {
    new NodeDirectory(dir).adoptStore();
    Output.note(
        "The store counts as restored. Start the node. If 'cluster status' asks for 'backup"
            + " confirm', run that, even if you have before.");
  }

  @Command(
      description = {
        "Accept that acked changes may be lost, and go on from the stores that the nodes have now, under new keys.",
        "Run it for any one node, after the last restore, and once every node that is left runs."
      })
  void confirm(
      @Option(names = "--dir", required = true, paramLabel = "D", description = NODE_HELP) Path dir,
      @Option(
              names = "--operator-key",
              paramLabel = "FILE",
              description = "Endorses the new keys. Default: D/../operator.key.")
          @Nullable Path key,
      @Option(
              names = "--without",
              paramLabel = "I",
              split = ",",
              description = "Give up these nodes for good, and whatever only they hold.")
          @Nullable List<Integer> without,
      @Option(
              names = "--administrator",
              paramLabel = "ID",
              converter = Converters.DeviceId.class,
              description =
                  "Needed if the nodes' folders were lost: the one device that may bring back the revocations. ID is the device_id in its 'status --json'.")
          @Nullable PublicKey administrator) {
    Confirmation confirmation =
        new Confirmation(new NodeDirectory(dir))
            .naming(administrator)
            .without(without == null ? List.of() : without);
    Output.note(
        switch (confirmation.give(key)) {
          case NEEDLESS ->
              "No running node waits for that. Start any others, and see 'cluster status'.";
          case FOUNDED ->
              "The nodes have new keys, and serve once they all run. Back them up again then.";
        });
    if (!confirmation.storeless().isEmpty()) {
      Output.warn(
          "no store of its own was in place at "
              + Trouble.name(confirmation.storeless())
              + ". A restored one is waited for; any other node goes on with what is there. But "
              + Trouble.ADOPT);
    }
    if (!confirmation.forgotten().isEmpty()) {
      Output.warn(
          ("the cluster goes on without " + Trouble.name(confirmation.forgotten()))
              + ". For each that has a backup, "
              + Confirmation.HAND_OVER);
    }
    if (confirmation.lacksAdministrator()) {
      Output.warn(
          "this node has lost its list of revocations. If others have too, no device is served until you run this with --administrator ID");
    }
  }

  private static void warnOfDamage(Backups backups) {
    for (Backup each : backups.flawed()) {
      Output.warn(describe(each) + " lacks something that was damaged on the node");
    }
    for (int id : backups.damaged()) {
      Output.warn("backup " + id + " is damaged or incomplete, and cannot be restored as it is");
    }
  }

  private static String describe(Backup backup) {
    return "backup %d of %s, as of %s (%s)"
        .formatted(backup.id(), backup.of(), backup.time(), Output.count(backup.bytes(), "byte"));
  }
}
