package org.blindrelay.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeLibrariesTest {
  private static final byte[] LIBRARY = {1, 2, 3, 4};

  @TempDir Path cache;
  private int unpacked;

  private Path library() {
    return NativeLibraries.folder(
            cache,
            "engine-1",
            "lib.so",
            () -> {
              unpacked++;
              return new ByteArrayInputStream(LIBRARY);
            })
        .orElseThrow()
        .resolve("lib.so");
  }

  @Test
  void onlyACopyThatIsCutOrAlteredIsUnpackedAgain() throws IOException {
    Files.write(library(), new byte[] {1, 2});
    assertThat(library()).hasBinaryContent(LIBRARY);
    Files.write(library(), new byte[] {1, 2, 3, 5});
    assertThat(library()).hasBinaryContent(LIBRARY);
    assertThat(unpacked).isEqualTo(3);
  }
}
