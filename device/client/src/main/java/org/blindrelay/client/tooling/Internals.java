package org.blindrelay.client.tooling;

import java.lang.reflect.Field;
import org.blindrelay.client.Device;
import org.blindrelay.client.runtime.Core;

/** A device's insides, for this project's own tools and tests. They may change in any release. */
public final class Internals {
  private Internals() {}

  /** It uses reflection, so that the public API need not name the result. */
  public static Core core(Device device) {
    try {
      Field core = Device.class.getDeclaredField("core");
      core.setAccessible(true);
      return (Core) core.get(device);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the library has been shrunk or obfuscated", e);
    }
  }
}
