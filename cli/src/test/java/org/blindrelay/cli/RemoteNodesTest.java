package org.blindrelay.cli;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RemoteNodesTest {
  @Test
  void nodesThatWereMovedToTheirHostsAreNotSaidToBeStopped(@TempDir Path dir) {
    Shell shell = new Shell(dir);
    shell.ok(
        """
        blindrelay --home admin org create Tidewater > org.json
        blindrelay cluster init --dir c --org org.json \\
          --host a.invalid:7400 --host b.invalid:7400 --host c.invalid:7400
        rm -r c/node-*
        """);
    for (String verb : new String[] {"down", "stop --node 1", "start --node 1"}) {
      shell.fails(Exit.FAILED, "blindrelay cluster " + verb + " --dir c", "do that on its host");
    }
  }
}
