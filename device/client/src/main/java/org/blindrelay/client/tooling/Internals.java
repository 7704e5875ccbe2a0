package org.blindrelay.client.tooling;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Path;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.auth.identity.RecoveryKit.Keeper;
import org.blindrelay.client.runtime.Core;

/** A device's insides, for this project's own tools and tests. They may change in any release. */
public final class Internals {
  private Internals() {}

  /**
   * An organization to be thrown away. Its founder holds the recovery key, as one from 0.1.0 does.
   */
  public static Device createOrganization(
      Path home, Unlock unlock, String name, DeviceOptions options) {
    try {
      Method found =
          Device.class.getDeclaredMethod(
              "found", Path.class, Unlock.class, String.class, Keeper.class, DeviceOptions.class);
      found.setAccessible(true);
      return (Device) found.invoke(null, home, unlock, name, Keeper.ON_DEVICE, options);
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof RuntimeException refusal) {
        throw refusal;
      }
      throw shrunk(e);
    }
  }

  /** It uses reflection, so that the public API need not name the result. */
  public static Core core(Device device) {
    try {
      Field core = Device.class.getDeclaredField("core");
      core.setAccessible(true);
      return (Core) core.get(device);
    } catch (ReflectiveOperationException e) {
      throw shrunk(e);
    }
  }

  private static LinkageError shrunk(ReflectiveOperationException cause) {
    return new LinkageError("the library has been shrunk or obfuscated", cause);
  }
}
