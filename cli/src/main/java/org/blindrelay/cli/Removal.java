package org.blindrelay.cli;

import picocli.CommandLine.Option;

/** The options and first step that removing a device from a space or the organization share. */
final class Removal extends SyncFirst {
  @Option(names = "--erase", description = "Ask the device to erase its copy when it next syncs.")
  boolean erase;
}
