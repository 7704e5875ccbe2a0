package org.blindrelay.cli;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IFactory;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point, and the list of commands. */
@Command(
    name = "blindrelay",
    description = "An end-to-end encrypted, offline-first document database.",
    versionProvider = Main.Version.class,
    footer = {
      "",
      "A device's keys are locked with BLINDRELAY_PASSPHRASE, asked for when unset.",
      "Exit status: 0 success, 1 refused or failed, 2 wrong usage, 75 not up to date.",
      "Start with: blindrelay demo"
    })
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  private Main() {}

  public static void main(String[] args) {
    CompletableFuture<Void> tls = FastTls.loadFor(commandWord(args));
    int status = run(args);
    tls.join();
    System.exit(status);
  }

  /** Runs one command, and returns its exit status. */
  static int run(String... args) {
    return Exit.execute(parser(args), args);
  }

  /** Describing a group to the parser takes time, so leaves out those that cannot be meant. */
  static CommandLine parser(String... args) {
    Home home = new Home();
    CommandLine root = new CommandLine(new Main(), new Factory(home));
    root.addMixin("home", home);
    String word = commandWord(args);
    List<Object> all = args.length == 1 && word.equals("--version") ? List.of() : commands(home);
    List<Object> named =
        all.stream()
            .filter(command -> command.getClass().getAnnotation(Command.class).name().equals(word))
            .toList();
    (named.isEmpty() ? all : named).forEach(root::addSubcommand);
    root.setExpandAtFiles(false).setCaseInsensitiveEnumValuesAllowed(true);
    return root.setOut(Output.writer()).setErr(Output.ERRORS);
  }

  private static String commandWord(String[] args) {
    int at = args.length > 0 && args[0].equals("--home") ? 2 : 0;
    return at < args.length ? args[at] : "";
  }

  /** In the order of the help. */
  private static List<Object> commands(Home home) {
    return List.of(
        new DemoCommand(),
        new OrgCommand(home),
        new DeviceCommand(home),
        new SpaceCommand(home),
        new RosterCommand(home),
        new RecoveryCommand(home),
        new DocCommand(home),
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
        new StatusCommand(home),
        new ClusterCommand(),
        new ServerCommand(),
        new BackupCommand(),
        new ChaosCommand(),
        new FleetCommand(),
        new BenchCommand(),
        new CompletionCommand());
  }

  /** Makes the classes that a group lists as {@code subcommands}, with the home if they take it. */
  private record Factory(Home home) implements IFactory {
    @Override
    public <T> T create(Class<T> type) throws Exception {
      try {
        return type.getDeclaredConstructor(Home.class).newInstance(home);
      } catch (NoSuchMethodException e) {
        return CommandLine.defaultFactory().create(type);
      }
    }
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"blindrelay " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
