package org.blindrelay.cli;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.IFactory;

/** The commands that the running jar holds. {@link JarPart} says which jar holds what. */
final class Commands {
  static final boolean HAS_SERVER = has("ServerCommand");
  static final boolean HAS_DEVICE = has("DeviceCommand");
  static final boolean HAS_TOOLING = has("DemoCommand");

  private Commands() {}

  /** In the order of the help. */
  static List<Object> all(HomeOption option) {
    List<Object> all = new ArrayList<>();
    if (HAS_TOOLING) {
      all.add(new DemoCommand());
    }
    if (HAS_DEVICE) {
      Home home = new Home(option);
      Collections.addAll(
          all,
          new OrgCommand(home),
          new DeviceCommand(home),
          new SpaceCommand(home),
          new PeopleCommand(home),
          new InvitationCommand(home),
          new RosterCommand(home),
          new RecoveryCommand(home),
          new DocCommand(home),
          new ErasureCommand(home),
          new ApproverCommand(home),
          new FormCommand(home),
          new CsvCommand(home),
          new IndexCommand(home),
          new QueryCommands.Find(home),
          new QueryCommands.Search(home),
          new QueryCommands.Feed(home),
          new LinesCommands.Import(home),
          new LinesCommands.Export(home),
          new AppCommand(home),
          new SyncCommand(home),
          new PeerCommand(home),
          new FileCommand(home),
          new AttachmentsCommand(home),
          new StatusCommand(home));
    }
    if (HAS_SERVER) {
      Collections.addAll(
          all, new ClusterCommand(), new ServerCommand(), new BackupCommand(), new MirrorCommand());
    }
    if (HAS_TOOLING) {
      Collections.addAll(
          all, new ChaosCommand(), new FleetCommand(), new BenchCommand(), new CompletionCommand());
    }
    return all;
  }

  /** Makes the classes that a group of commands lists. */
  static IFactory factory(HomeOption option) {
    if (HAS_DEVICE) {
      return new Home(option);
    }
    return CommandLine.defaultFactory();
  }

  private static boolean has(String command) {
    return Class.forName(Commands.class.getModule(), "org.blindrelay.cli." + command) != null;
  }
}
